package pull

import (
	"cmp"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/pool"
	"driftwood/internal/ring"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/congestion"
	"driftwood/internal/wire"
)

const (
	// repeats is how many pulls carry each ask. All three are lost once in 8,000 times at 5% loss.
	repeats = 3
	// reportEvery is how often a source hears of its datagrams when there is nothing new to ask, or up to a third as often if it is far.
	reportEvery = 4 * time.Millisecond
	// A disk's wait of over longWait is worth one more round trip: see room.
	longWait = 100 * time.Millisecond
	// gapMemory is how many datagrams the mean gap between them looks back: more than a batch.
	gapMemory = 64
)

// An ask is a chunk that a source owes.
type ask struct {
	claim     *claim
	chunk     int
	at        peer.Time
	overtaken peer.Time        // when a later ask was first answered
	level     congestion.Level // of the window then
	settled   bool             // answered, or given up for lost
	doubled   bool             // the chunk has been asked for again, or is left to a check
	check     bool             // it is for that of the stripe which begins with the chunk
}

// An askList holds all of a usual body's asks. To grow one for each stream would be most of a get's garbage.
type askList [2048]ask

var askLists pool.Of[askList]

// Source is a node that has granted a ticket.
type Source struct {
	ID       ring.ID
	Addr     netip.AddrPort
	Ticket   []byte
	RTT      time.Duration // of its offer, or zero
	UsualRTT time.Duration // of messages to its campus; zero if unknown
	Campus   peer.Campus
	Near     bool // on the reader's campus
	// Patience is how long it may give no sign of life while the reader waits for it. Zero is as long as the fetch may stall.
	Patience time.Duration
	// Wait is how long it has said that its disk may take before the first byte.
	Wait time.Duration
}

// A stream is one source's part in a fetch. Its asks are numbered, and the source answers in order.
type stream struct {
	Source
	fetch  *Fetch
	id     uint32
	name   uint64
	sealer sealer
	window *congestion.Window
	path   congestion.Path

	pieces  int  // how many the source has
	wired   bool // both ends are, and on different campuses
	checks  bool
	links   bool     // see ticket
	claims  []*claim // in the order in which they will come
	pending []*claim // those that may have chunks to ask for

	asks        []ask    // from the oldest that is not settled
	askList     *askList // in which asks began, or nil
	firstAsk    uint32   // the number of asks[0]
	passed      int      // how many of asks lie at or before the latest answer
	outstanding int      // how many are not settled

	noise      *noise
	reordering *reordering
	forsaken   []forsaken // by number

	runs     []run        // the asks of the next pull
	repeated [repeats]int // how many of runs each pull added, newest first
	pulls    uint32
	pulledAt peer.Time
	agedAt   peer.Time // when repeated last moved on

	arrived, lost, reported uint32
	unarrived, missed       uint32        // the most that a note has shown to be lost; and the losses that the carrier knows of
	queueSum                time.Duration // of the arrivals since the last report
	heardAt                 peer.Time     // when it last answered an ask
	aliveAt                 peer.Time     // when it last sent anything, or was not awaited
	gap                     time.Duration // the mean time that the source takes for a chunk
	probes                  int           // since it was last heard
	lateAt, probedAt        peer.Time
	fault                   Fault
	retired                 bool
	bytes                   int64
}

func (s *stream) has(piece int) bool { return s.fault == NoFault && !s.retired && s.canFill(piece) }

// owed counts the chunks that the source has yet to send.
func (s *stream) owed() int {
	owed := s.outstanding
	for _, c := range s.pending {
		owed += bits.OnesCount64(c.unasked)
	}
	return owed
}

// delay is how long the source would take to send so many more chunks.
func (s *stream) delay(chunks int) time.Duration {
	delay := max(s.path.RTT(), time.Duration(s.owed())*s.gap) + time.Duration(chunks)*s.gap + s.setback()
	if s.firstAsk == 0 && len(s.asks) == 0 {
		delay += openingTime
	}
	return delay
}

// overflows reports more loss than a bad radio explains.
func (s *stream) overflows() bool { return s.lost >= s.arrived/10+probeSize }

// setback is what its losses are likely to add to a piece's time.
func (s *stream) setback() time.Duration {
	if s.overflows() {
		return s.path.RTT()
	}
	return 0
}

// usable reports whether the stream can take another ask, or two for one chunk.
func (s *stream) usable(now peer.Time) bool {
	return s.fault == NoFault && !s.silent() && s.repeated[0]+2 <= maxRuns/repeats && s.room(now) > 0
}

// room is how many chunks the stream may ask for now. Where clients wait, repair gets its share and not what they leave.
func (s *stream) room(now peer.Time) int {
	if s.fetch.class != traffic.Client && !s.fetch.owed && s.window.Crowded(now) {
		return 0
	}
	if s.Wait > longWait && s.arrived == 0 { // until its disk has read the body, more asks would only take the place of others'
		return max(0, 1-s.outstanding)
	}
	var least int
	if s.fetch.scouts {
		least = probeSize
	}
	return s.path.Room(now, s.outstanding, least)
}

// flying is what the stream has on the way. Asks that are long overdue fill no shared buffer.
func (s *stream) flying(now peer.Time) int {
	since := now - s.path.Wait() - s.window.Queue(now) - goneAfter
	overdue, _ := slices.BinarySearchFunc(s.asks, since, func(a ask, t peer.Time) int { return cmp.Compare(a.at, t) })
	return min(s.outstanding, len(s.asks)-overdue)
}

// backlog is what the source may soon send, beyond what keeps the path full.
func (s *stream) backlog() int {
	const soon = 20 * time.Millisecond
	if s.fault != NoFault || s.probes > 1 {
		return 0
	}
	gap := max(s.gap, 1)
	return int(float64(min(s.outstanding, int((s.path.Least()+soon)/gap))) * float64(soon) / float64(s.path.Least()+soon))
}

func (s *stream) hasPending() bool {
	for len(s.pending) > 0 && s.pending[0].unasked == 0 {
		s.pending = slices.Delete(s.pending, 0, 1)
	}
	return len(s.pending) > 0
}

// askPending asks for up to most chunks, and returns how many.
func (s *stream) askPending(now peer.Time, most int) int {
	if !s.hasPending() {
		return 0
	}
	c := s.pending[0]
	if c.askedAt == 0 {
		c.stripe = s.stripeFor(now, c.piece)
	}
	r := c.nextRun(min(most, s.room(now)))
	c.askedAt = now
	twice, covered := c.lost&c.bit(r.chunk) != 0 && s.asksTwice(), c.covers(r.chunk)
	if s.ask(now, c, r, twice || covered); twice {
		s.ask(now, c, r, false)
	}
	if covered && r.count > 0 && c.unasked&c.bits(c.stripeOf(r.chunk)) == 0 {
		s.ask(now, c, c.stripeOf(r.chunk), false)
		return r.count + 1
	}
	return r.count
}

// asksTwice reports whether a second loss would cost a round trip of its own, and the path has room to prevent that.
func (s *stream) asksTwice() bool {
	clear := s.path.Queue() < stealMargin && s.lost < s.arrived/2+probeSize
	return s.fetch.fresh == s.fetch.pieces && (clear || s.owed() <= 2*probeSize)
}

func (s *stream) ask(now peer.Time, c *claim, r run, doubled bool) {
	if s.askList == nil && len(s.asks) > MaxBatch {
		s.askList = askLists.Get()
		s.asks = append(s.askList[:0], s.asks...)
	}
	for i := range r.asks() {
		s.asks = append(s.asks, ask{claim: c, chunk: r.chunk + i, at: now, doubled: doubled, check: r.check})
	}
	s.outstanding += r.asks()
	if last := len(s.runs) - 1; s.repeated[0] > 0 && !r.check && !s.runs[last].check && s.runs[last].chunk+s.runs[last].count == r.chunk {
		s.runs[last].count += r.count
	} else {
		s.runs = append(s.runs, r)
		s.repeated[0]++
	}
}

// close gives the stream's memory back.
func (s *stream) close() {
	if s.askList != nil {
		askLists.Put(s.askList)
	}
	s.asks, s.askList, s.passed = nil, nil, 0
}

// askAgain puts a lost chunk before all that have yet to be asked for.
func (s *stream) askAgain(a ask) {
	c := a.claim
	bit := c.bit(a.chunk) & c.missing
	if a.check { // all that it has not mended
		bit = c.bits(c.stripeOf(a.chunk)) & c.missing
	}
	c.unasked, c.lost = c.unasked|bit, c.lost|bit
	if bit != 0 && !slices.Contains(s.pending, c) {
		s.pending = append(s.pending, c)
		slices.SortFunc(s.pending, func(a, b *claim) int { return a.piece - b.piece })
	}
}

// checkAsked returns the claim for which an ask is of a check, or nil.
func (s *stream) checkAsked(number uint32, chunk int) *claim {
	if i := int64(number) - int64(s.firstAsk); i >= 0 && i < int64(len(s.asks)) && s.asks[i].check && s.asks[i].chunk == chunk {
		return s.asks[i].claim
	}
	return nil
}

func (s *stream) noteNoise(arrived, lost int) {
	if !s.Near && s.path.Queue() < stealMargin {
		s.noise.note(arrived, lost)
	}
}

// settle returns when an ask was made, or false if it was settled before or was for another chunk.
func (s *stream) settle(now peer.Time, number uint32, chunk int) (peer.Time, bool) {
	i := int64(number) - int64(s.firstAsk)
	if i < 0 {
		s.cameAfterAll(now, number)
		return 0, false
	}
	if i >= int64(len(s.asks)) || s.asks[i].settled || s.asks[i].chunk != chunk {
		return 0, false
	}
	s.asks[i].settled = true
	s.outstanding--
	for ; s.passed <= int(i); s.passed++ {
		s.asks[s.passed].overtaken, s.asks[s.passed].level = now, s.window.Level()
	}
	return s.asks[i].at, true
}

// heard notes count answers that came together.
func (s *stream) heard(now, askedAt peer.Time, count int, queue time.Duration) {
	n := time.Duration(count)
	s.arrived += uint32(count)
	s.noteNoise(count, 0)
	s.gap += (max(now-max(s.heardAt, askedAt+s.path.Least()), 0) - n*s.gap) / min(time.Duration(s.arrived)+gapMemory/8, gapMemory+n)
	s.heardAt, s.probes = now, 0
	s.queueSum += n * queue
}

// findLosses gives up asks that were overtaken longer ago than reordering explains.
func (s *stream) findLosses(now peer.Time) {
	for ; s.passed > 0; s.asks, s.firstAsk, s.passed = s.asks[1:], s.firstAsk+1, s.passed-1 {
		a := s.asks[0]
		if a.settled {
			if a.check {
				s.askAgain(a)
			}
			continue
		}
		if now-a.overtaken < max(s.path.Least()/16, s.reordering.allowance(now)) {
			break
		}
		s.forsake(now, s.firstAsk, a.overtaken)
		s.outstanding--
		s.lost++
		s.path.Lost(now, a.at, a.level)
		if s.noteNoise(0, 1); !a.doubled || a.check {
			s.askAgain(a)
		}
	}
}

// hasNews reports whether a pull is due: at once for new asks, soon for repeats and reports, and now and then for a sign of life.
func (s *stream) hasNews(now peer.Time) bool {
	switch {
	case s.fault != NoFault:
		return false
	case s.repeated[0] > 0:
		return true
	case len(s.runs) > 0 && s.outstanding > 0 || s.arrived != s.reported:
		return now-s.pulledAt >= min(max(s.path.RTT()/4, reportEvery), 3*reportEvery)
	}
	return s.awaited() && (s.pulls == 0 || now-max(s.pulledAt, s.aliveAt) >= s.callAfter())
}

// pull makes the next pull, in scratch.
func (s *stream) pull(now peer.Time, scratch []byte, done bool) []byte {
	p := pull{class: s.fetch.class, done: done, calls: now-s.aliveAt >= s.callAfter(), arrived: s.arrived, lost: s.lost, runs: s.runs, sent: stampOf(now)}
	p.queue = s.queueSum / time.Duration(max(s.arrived-s.reported, 1))
	p.wired, p.wholeQueue = s.wired, s.path.Queue()
	p.firstAsk = s.firstAsk + uint32(len(s.asks))
	for _, r := range s.runs {
		p.firstAsk -= uint32(r.asks())
	}
	s.pulls++
	w := wire.Writer(header{kindPull, s.id, s.pulls}.append(scratch[:0]))
	w.U64(s.name)
	p.write(&w)

	s.pulledAt, s.reported, s.queueSum = now, s.arrived, 0
	s.ageRuns(now)
	return s.sealer.seal(w, pullClear)
}

// ageRuns counts a pull toward its asks' repeats. A source drops a pull that was overtaken, so pulls that
// may overtake each other count as one. So do two on a lossy path, where asks that never came would pass for an overflow.
func (s *stream) ageRuns(now peer.Time) {
	asOne := now-s.agedAt < s.reordering.allowance(now) || s.pulls%2 == 0 && s.window.Lossy()
	if together := s.repeated[0] + s.repeated[1]; asOne && together <= maxRuns/repeats {
		s.repeated[1] = together
	} else {
		s.runs, s.agedAt = s.runs[s.repeated[repeats-1]:], now
		copy(s.repeated[1:], s.repeated[:])
	}
	s.repeated[0] = 0
}
