package pull

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/congestion"
	"driftwood/internal/wire"
)

const (
	// tickEvery is how often a busy reader asks: for some twenty chunks at 100 Mbit/s, which keeps the
	// pulls under 0.5% of the bytes.
	tickEvery = 2 * time.Millisecond
	// tickArrivals brings the next tick forward on a faster link, or while a backlog is being read.
	tickArrivals = MaxBatch
	// sharedLookahead is the 32 MB that all fetches together may run ahead of their callers, though each
	// may have leastLookahead. Both count pieces.
	sharedLookahead, leastLookahead = (32 << 20) / blob.PieceSize, 4
	// pausedAfter without a tick, this process was held up, which is not its sources' fault.
	pausedAfter = 50 * time.Millisecond
	// starvedAfter gives a fetch one tick ahead of the others of its class, so that none waits for ever.
	starvedAfter = 200 * time.Millisecond
	// trickle is the chunks that a repair gets then: 23 KB/s, which keeps it alive.
	trickle = 4
)

// Reader runs all of a node's fetches, which share its downlink.
type Reader struct {
	send       func(to netip.AddrPort, datagram []byte)
	downlink   *congestion.Gauge
	queue      traffic.Queue
	spare      congestion.Pacer // keeps spare copies from filling a link that the machine's user may want
	fetches    []*Fetch         // by when they are due
	streams    map[uint32]*stream
	lastStream uint32
	busy       int // streams with asks outstanding, at the last tick
	tickedAt   peer.Time
	arrivals   int // since the last tick
	received   int64
	scratch    [peer.MaxDatagram]byte
}

// NewReader sends with a function that does not keep the datagram. The limit is in bytes a second, and zero is none.
func NewReader(send func(to netip.AddrPort, datagram []byte), limit int64) *Reader {
	return &Reader{send: send, downlink: newGauge(limit), streams: map[uint32]*stream{}}
}

// BytesReceived counts bodies' bytes, repeats included.
func (r *Reader) BytesReceived() int64 { return r.received }

// Rate is the downlink's pace, in bytes a second.
func (r *Reader) Rate(now peer.Time) int64 { return int64(r.downlink.Rate(now) * ChunkSize) }

// Start begins a fetch of at most blob.MaxChainSize bytes, which Stop must end. The reader calls wake when
// there is a piece to take, or the fetch has stalled.
//
// A class's share of the link goes to its fetch that would end first if each had the link alone. A small blob thus
// overtakes a large one that has far to go, but not one that is nearly done, whose reader has waited longest.
func (r *Reader) Start(now peer.Time, size int64, class traffic.Class, wake func()) *Fetch {
	return r.Resume(now, size, 0, class, wake)
}

// Resume is Start for a caller that had some pieces before.
func (r *Reader) Resume(now peer.Time, size int64, had int, class traffic.Class, wake func()) *Fetch {
	f := &Fetch{assembly: newAssembly(size, had), class: class, patience: ofAClient, wake: wake, began: now, askedAt: now, movedAt: now}
	f.due = now + time.Duration(float64(f.chunks-f.firstChunk(had))/r.downlink.Rate(now)*float64(time.Second))
	if class != traffic.Client {
		f.patience = ofARepair
	}
	r.fetches = append(r.fetches, f)
	slices.SortStableFunc(r.fetches, func(a, b *Fetch) int { return cmp.Compare(a.due, b.due) })
	return f
}

// AddSource reports false for a malformed ticket, one that the fetch has already, or one too many.
func (r *Reader) AddSource(now peer.Time, f *Fetch, source Source) bool {
	t, ok := parseTicket(source.Ticket)
	if !ok || len(f.streams) >= MaxSources || slices.ContainsFunc(f.streams, func(s *stream) bool { return s.name == t.name }) {
		return false
	}
	r.lastStream++
	rate := min(float64(t.rate), r.downlink.Rate(now))
	first := rate
	if f.class != traffic.Client { // on a link that is slower than any gauge measures, most of a larger first window would be lost
		first = 0
	}
	s := &stream{
		Source: source, fetch: f, id: r.lastStream, pieces: t.pieces, aliveAt: now, name: t.name, sealer: newSealer(t.secret),
		window: congestion.NewWindow(first, source.RTT, f.class == traffic.Background),
		gap:    time.Duration(float64(time.Second) / rate),
	}
	r.streams[s.id] = s
	f.streams, f.movedAt, f.behind = append(f.streams, s), now, 0
	return true
}

// Stop forgets a fetch, and tells its sources to.
func (r *Reader) Stop(now peer.Time, f *Fetch) {
	for _, s := range f.streams {
		if s.pulls > 0 && s.fault != Refused {
			r.send(s.Addr, s.pull(now, r.scratch[:], true))
		}
		f.releaseAll(s)
		f.distrust(s)
		delete(r.streams, s.id)
	}
	r.fetches = slices.DeleteFunc(r.fetches, func(other *Fetch) bool { return other == f })
}

// Reject takes back the piece that was taken last, which has proved wrong, and gives its source up.
func (r *Reader) Reject(now peer.Time, f *Fetch, p *Piece) {
	liar := p.from
	f.taken--
	f.slots[f.taken].whole, f.movedAt = p, now
	f.distrust(liar)
	f.drop(liar, Lied)
	r.send(liar.Addr, liar.pull(now, r.scratch[:], true))
	r.Tick(now)
}

// Receive handles a source's datagram, which has waited so long since it reached this machine.
func (r *Reader) Receive(now peer.Time, waited time.Duration, datagram []byte) {
	fields := wire.NewReader(datagram)
	h := readHeader(fields)
	s := r.streams[h.stream]
	if !fields.OK() || s == nil || s.fault != NoFault {
		return
	}
	plain, ok := s.sealer.open(r.scratch[:], datagram, headerSize)
	if !ok {
		return
	}
	s.aliveAt = now
	switch h.kind {
	case kindData:
		if d, ok := parseData(plain); ok && s.fetch.fits(d) {
			r.accept(now, waited, s, h.number, d)
		}
	case kindNote:
		if n, ok := parseNote(plain); ok {
			s.pieces = max(s.pieces, n.pieces)
		}
	case kindRefusal:
		s.fetch.drop(s, Refused)
	}
	if r.arrivals++; r.arrivals >= tickArrivals {
		r.Tick(now)
	}
}

func (r *Reader) accept(now peer.Time, waited time.Duration, s *stream, number uint32, d data) {
	f := s.fetch
	r.received += int64(len(d.bytes))
	ready := f.ready()
	if f.put(s, d) {
		f.movedAt, f.firstByte = now, cmp.Or(f.firstByte, now-f.began)
		f.behind = max(f.behind-f.patience.dripGap, 0)
		if !ready && f.ready() {
			f.wake()
		}
	}
	// A source that answers with another chunk than it was asked for must not settle the ask.
	if i := number - s.firstAsk; i < uint32(len(s.asks)) && s.asks[i].chunk == d.chunk {
		if queue, ok := s.answered(now-waited, number, d.held, waited, max(r.busy, 1)); ok {
			r.downlink.Arrived(now-waited, 1, queue)
		}
	}
}

// Tick finds what was lost, asks for as much as the downlink has room for, and sends the pulls.
func (r *Reader) Tick(now peer.Time) {
	elapsed := now - r.tickedAt
	paused := elapsed > pausedAfter
	r.tickedAt, r.arrivals, r.busy = now, 0, 0
	for _, f := range r.fetches {
		if paused {
			f.excuse(now, elapsed)
		}
		if f.active() {
			r.review(now, f)
		}
	}
	if paused {
		elapsed = 0
	}
	r.share(now, elapsed)
	r.hedge(now)
	for _, f := range r.fetches {
		for _, s := range f.streams {
			if f.active() && s.hasNews(now) {
				r.send(s.Addr, s.pull(now, r.scratch[:], false))
			}
		}
	}
}

func (r *Reader) review(now peer.Time, f *Fetch) {
	for _, s := range f.streams {
		if !s.awaited() {
			s.aliveAt = now
		} else if now-s.aliveAt > s.patience() {
			f.drop(s, Silent)
		}
		lost := s.findLosses(now)
		r.downlink.Lost(lost)
		if lost > 0 && f.class.AtRisk() {
			r.downlink.Contend(now)
		}
		if s.probeIfLate(now); s.outstanding > 0 {
			r.busy++
		}
	}
	f.checkProgress(now)
}

// A turn lets a fetch ask for so many chunks.
type turn struct {
	*Fetch
	left  int
	extra bool // it was starved, and has its usual turn as well
}

// lineUp orders each class's fetches for one tick, the starved ones first.
func (r *Reader) lineUp(now peer.Time) (lines [traffic.Classes][]turn) {
	for _, f := range r.fetches {
		if starved := now-f.askedAt > starvedAfter; starved && f.class == traffic.Client {
			lines[f.class] = append(lines[f.class], turn{f, math.MaxInt, true})
		} else if starved {
			lines[f.class] = append(lines[f.class], turn{f, trickle, true})
		}
	}
	for _, f := range r.fetches {
		lines[f.class] = append(lines[f.class], turn{f, math.MaxInt, false})
	}
	return lines
}

// share deals out what the downlink has room for, a run at a time, to the class whose turn it is.
// A fetch that leaves room unused has its sources charged with the time since the last tick.
func (r *Reader) share(now peer.Time, elapsed time.Duration) {
	lines := r.lineUp(now)
	lookahead := max(sharedLookahead/max(len(r.fetches), 1), leastLookahead)
	for r.downlink.Ready(now) {
		var waiting traffic.Set
		for class, line := range lines {
			waiting[class] = len(line) > 0
		}
		class, found := r.queue.Next(waiting)
		if !found {
			return
		}
		t := &lines[class][0]
		var asked int
		if t.left > 0 && r.mayAsk(now, t.Fetch) {
			asked = r.ask(now, t.next(now, lookahead), t.left)
		}
		if asked > 0 {
			t.left -= asked
			continue
		}
		if !t.extra {
			t.chargeSources(min(elapsed, now-t.began))
		}
		lines[class] = lines[class][1:]
	}
}

// hedge spends what room is left on pieces that are late.
func (r *Reader) hedge(now peer.Time) {
	for _, f := range r.fetches {
		for asked := 1; asked > 0 && r.downlink.Ready(now) && r.mayAsk(now, f); {
			thief := f.next(now, 0)
			if thief == nil {
				thief = f.steal(now)
			}
			asked = r.ask(now, thief, math.MaxInt)
		}
	}
}

func (r *Reader) mayAsk(now peer.Time, f *Fetch) bool {
	return f.active() && (f.class != traffic.Background || r.spare.Ready(now))
}

// ask has a stream, which may be nil, ask for up to most chunks. It returns how many.
func (r *Reader) ask(now peer.Time, s *stream, most int) int {
	if s == nil {
		return 0
	}
	f := s.fetch
	asked := s.askPending(now, min(most, int(math.Ceil(r.downlink.Rate(now)*batchTime.Seconds()))))
	f.askedAt = now
	r.downlink.Take(now, asked)
	r.queue.Charge(f.class, asked)
	if f.class == traffic.Background {
		r.spare.Spend(now, asked, r.downlink.Spare(now))
	}
	return asked
}

// Deadline is when Tick must next be called. Tick should also follow AddSource at once.
func (r *Reader) Deadline() peer.Time {
	if slices.ContainsFunc(r.fetches, (*Fetch).active) {
		return r.tickedAt + tickEvery
	}
	return peer.Never
}
