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
	// mostLookahead is a little over the largest window.
	mostLookahead = (12 << 20) / blob.PieceSize
	// mostUntaken is the 4 MB that may wait for a slow disk before a fetch stops asking.
	mostUntaken = (4 << 20) / blob.PieceSize
	// pausedAfter without a tick, this process was held up, which is not its sources' fault.
	pausedAfter = 50 * time.Millisecond
	// What a source's round trip is taken to be if nothing is known of it.
	campusRTT, distantRTT = 3 * time.Millisecond, 50 * time.Millisecond
	// maxBacklog is what the socket's buffer holds. A reader that is slower than its link would lose more.
	maxBacklog = (4 << 20) / peer.MaxDatagram
	// ipHeader is what IPv4 and UDP add to a datagram.
	ipHeader = 28
)

// Reader runs all of a node's fetches, which share its downlink.
type Reader struct {
	// SendByTCP may be nil. It does not keep the datagram, and reports false if it has no tunnel to that address yet.
	SendByTCP func(to netip.AddrPort, datagram []byte) bool

	carrier          carrier
	send             func(to netip.AddrPort, datagram []byte)
	limit            float64 // the operator's, in datagrams a second, or else infinite
	limited          congestion.Pacer
	wired            bool
	near, far        *congestion.Window
	floors           congestion.Floors
	reordering       reordering
	noise            noise
	queue            traffic.Queue
	spare            spare
	fetches          []*Fetch // by when they are due
	streams          map[uint32]*stream
	lastStream       uint32 // odd ones come from other campuses, which shows even after they have ended
	heardAt          peer.Time
	tickedAt, tickBy peer.Time
	lag              time.Duration // how far behind the socket is being read
	inBurst          bool
	crowding         time.Duration // see noteCrowding
	backlog          int           // datagrams that would pile up in the socket if this process were held up
	arrivals         int           // since the last tick
	asked            int64         // chunks
	crossed          int64
	received         int64
	scratch          [peer.MaxDatagram]byte
}

// NewReader sends with a function that does not keep the datagram. The limit is in bytes a second, and zero is none.
func NewReader(send func(to netip.AddrPort, datagram []byte), limit int64) *Reader {
	r := &Reader{send: send, limit: cmp.Or(float64(limit)/peer.MaxDatagram, math.Inf(1)), streams: map[uint32]*stream{}, floors: congestion.Floors{}}
	r.Locate(false)
	return r
}

// Locate says whether this node is wired, which decides what its link is taken for until that has been measured. Call it first.
func (r *Reader) Locate(wired bool) {
	near, far := firstRates(wired)
	r.wired = wired
	r.near, r.far = congestion.NewWindow(near, true), congestion.NewWindow(far, false)
}

// firstRates are the usual links on a campus, where a wrong guess is found out at once, and what a few new nodes can take from beyond it together.
func firstRates(wired bool) (near, far float64) {
	const mbit = 1e6 / 8.0 / (peer.MaxDatagram + ipHeader)
	if wired {
		return 1000 * mbit, 100 * mbit
	}
	return 100 * mbit, 32 * mbit
}

// BytesReceived counts bodies' bytes, repeats included.
func (r *Reader) BytesReceived() int64 { return r.received }

// BytesCrossed counts the IP bytes that have come from other campuses, wanted or not.
func (r *Reader) BytesCrossed() int64 { return r.crossed }

// Rate is the downlink's pace, in bytes a second.
func (r *Reader) Rate(now peer.Time) int64 {
	return int64(min(max(r.near.Rate(now), r.far.Rate(now)), r.limit) * ChunkSize)
}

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
	f := &Fetch{assembly: newAssembly(size, had), class: class, patience: ofAClient, wake: wake, began: now, movedAt: now}
	f.seat = seat{due: r.asked + int64(f.chunks-f.firstChunk(had)), servedCount: r.asked, servedAt: now}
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
	if !ok || len(f.streams) >= MaxSources || slices.ContainsFunc(f.streams, func(s *stream) bool { return s.name == t.name && !s.retired }) {
		return false
	}
	window, guess := r.far, distantRTT
	if source.Near && !f.Away {
		window, guess = r.near, campusRTT
	}
	offer := congestion.Offer{Source: source.ID, Floor: r.floors.Of(source.Campus), RTT: source.RTT, Guess: guess, Rate: min(float64(t.rate), r.limit), Class: f.class, InOrder: f.order != nil}
	offer.Floor.Suppose(source.UsualRTT)
	r.lastStream += 2 - r.lastStream%2
	if !source.Near {
		r.lastStream++
	}
	s := &stream{
		Source: source, fetch: f, id: r.lastStream, name: t.name, sealer: newSealer(t.secret), pieces: t.pieces, links: t.links, checks: t.checks, noise: &r.noise, wired: r.wired && t.wired && !source.Near,
		window: window, path: window.Open(now, offer), reordering: &r.reordering, aliveAt: now,
		gap: time.Duration(float64(time.Second) / min(offer.Rate, window.Rate(now))),
	}
	r.streams[s.id] = s
	f.streams, f.movedAt, f.behind = append(f.streams, s), now, 0
	return true
}

// Stop forgets a fetch, and tells its sources to.
func (r *Reader) Stop(now peer.Time, f *Fetch) {
	for _, s := range f.streams {
		if s.pulls > 0 && s.fault != Refused {
			r.sendPull(now, s, true)
		}
		f.releaseAll(s)
		f.distrust(s)
		s.close()
		delete(r.streams, s.id)
	}
	r.fetches = slices.DeleteFunc(r.fetches, func(other *Fetch) bool { return other == f })
	r.weigh(now)
}

// Reject takes back a piece that has proved wrong, with all that were taken after it, and gives its source up.
func (r *Reader) Reject(now peer.Time, f *Fetch, p *Piece, later ...*Piece) {
	for _, piece := range slices.Backward(later) {
		f.taken--
		f.slots[f.taken].whole = piece
	}
	liar := p.from
	f.taken--
	f.slots[f.taken].whole, f.movedAt = p, now
	f.distrust(liar)
	f.drop(liar, Lied)
	r.sendPull(now, liar, true)
	r.Tick(now)
}

// Tick finds what was lost, asks for as much as the windows have room for, and sends the pulls.
func (r *Reader) Tick(now peer.Time) {
	elapsed := now - r.tickedAt
	r.noteCrowding(now, elapsed)
	counted := elapsed * bearable / max(r.crowding, bearable) // against the sources
	if elapsed > pausedAfter {
		counted = 0
	}
	if r.arrivals == 0 {
		r.lag /= 2
	}
	r.tickedAt, r.tickBy, r.arrivals, r.backlog = now, now+tickEvery, 0, 0
	open := r.openBytes()
	for _, f := range r.fetches {
		if f.inLine = f.firstByte == 0 && open[f.class]+f.size > mostUnpaid || r.isAheadOfItsTime(now, f); f.inLine {
			f.movedAt, f.behind = now, 0
		}
		if f.excuse(now, elapsed-counted); f.active() {
			r.review(now, f)
		}
	}
	r.chooseWay(now, counted)
	r.weigh(now)
	if r.backlog < maxBacklog-maxBacklog/8 { // so that one pull asks for several pieces
		r.share(now, counted)
		r.hedge(now)
	}
	for _, f := range r.fetches {
		for _, s := range f.streams {
			if f.active() && s.hasNews(now) {
				r.sendPull(now, s, false)
			}
		}
	}
}

// openBytes sums up the bodies that sources have opened for this reader.
func (r *Reader) openBytes() (open [traffic.Classes]int64) {
	for _, f := range r.fetches {
		if f.firstByte > 0 {
			open[f.class] += f.size
		}
	}
	return open
}

func (r *Reader) review(now peer.Time, f *Fetch) {
	queued := queuedTries * max(r.near.Queue(now), r.far.Queue(now))
	for _, s := range f.streams {
		if s.retired && s.fault == NoFault && len(s.claims) == 0 {
			f.drop(s, Refused)
		}
		if !s.awaited() {
			s.aliveAt = now
		} else if now-s.aliveAt > s.patience()+queued {
			f.drop(s, Silent)
		}
		s.findLosses(now)
		s.probeIfLate(now-r.lag, max(r.crowding-bearable, 0))
		r.backlog += s.backlog()
	}
	f.checkProgress(now, queued)
	f.scouts = r.mayScout(f)
}

// Deadline is when Tick must next be called. Tick should also follow AddSource at once.
func (r *Reader) Deadline() peer.Time {
	if slices.ContainsFunc(r.fetches, (*Fetch).active) {
		return r.tickBy
	}
	return peer.Never
}
