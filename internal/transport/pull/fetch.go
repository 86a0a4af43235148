package pull

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

const (
	// MaxSources bounds a fetch's streams. One or two do nearly all the work; the rest stand by.
	MaxSources = 16
	// refusedTime is how long it waits for another source when all have refused: a distant offer's way.
	refusedTime = 100 * time.Millisecond
	// stealMargin is how much sooner a second source must promise a chunk, to be worth its bytes.
	stealMargin = 10 * time.Millisecond
)

// patience is what a fetch puts up with from its sources.
type patience struct {
	// late is how late one may be before it is asked again.
	late time.Duration
	// stall, plus some round trips, is how long the fetch goes on without a new chunk.
	stall time.Duration
	// open is what a source may need, for each chunk, to read and check a body before it sends any.
	open time.Duration
	// It also fails once they have fallen drip behind a chunk every dripGap.
	drip, dripGap time.Duration
}

var (
	// A client bears a scheduler's delay, a disk of 40 MB/s and a link of 16 KB/s.
	ofAClient = patience{late: 10 * time.Millisecond, stall: time.Second, open: 30 * time.Microsecond, drip: 3 * time.Second, dripGap: 70 * time.Millisecond}
	// A repair may have a small share of a slow disk or link, where asking again only lengthens the queue, and starting over wastes all.
	ofARepair = patience{late: 200 * time.Millisecond, stall: 10 * time.Second, open: 2 * time.Millisecond, drip: 30 * time.Second, dripGap: 2 * time.Second}
)

// Fetch is one body on its way.
type Fetch struct {
	assembly
	class    traffic.Class
	patience patience
	wake     func()

	streams   []*stream
	fresh     int   // the first chunk that was never asked for
	again     []int // chunks that were lost
	began     peer.Time
	due       peer.Time // when it would end with the link to itself
	askedAt   peer.Time
	movedAt   peer.Time
	behind    time.Duration // the slowest pace that is put up with
	firstByte time.Duration
	stalled   bool
}

// Share is one source's part in a fetch.
type Share struct {
	Bytes  int64
	Failed bool
}

// Stalled reports that the fetch has failed: no source moves it forward.
func (f *Fetch) Stalled() bool { return f.stalled }

// FirstByte is how long the first chunk took, or zero.
func (f *Fetch) FirstByte() time.Duration { return f.firstByte }

// Shares has an entry for each source that was accepted, in order.
func (f *Fetch) Shares() []Share {
	shares := make([]Share, len(f.streams))
	for i, s := range f.streams {
		// One probe may be a hiccup. Two mean that a probe went unanswered too.
		shares[i] = Share{Bytes: s.bytes, Failed: s.refused || s.probes > 1}
	}
	return shares
}

func (f *Fetch) active() bool { return f.missing > 0 && !f.stalled }

// checkProgress does not count time in which the fetch waited for its turn, or for its caller.
func (f *Fetch) checkProgress(now peer.Time) {
	var rtt time.Duration
	var alive, owed bool
	for _, s := range f.streams {
		if !s.refused {
			alive, owed, rtt = true, owed || s.outstanding > 0, max(rtt, s.window.RTT())
		}
	}
	if alive && !owed {
		f.movedAt = now
	}
	limit := f.patience.stall + 2*rtt
	if !alive && len(f.streams) > 0 {
		limit = refusedTime
	} else if f.missing == f.chunks {
		limit += time.Duration(f.chunks) * f.patience.open
	}
	if now-f.movedAt > limit || f.behind > f.patience.drip {
		f.stalled = true
		f.wake()
	}
}

// chargeSources counts time in which the downlink had room to spare, if they owed anything.
func (f *Fetch) chargeSources(elapsed time.Duration) {
	opening := f.class != traffic.Client && f.missing == f.chunks // which has a limit of its own
	if !opening && slices.ContainsFunc(f.streams, func(s *stream) bool { return !s.refused && s.outstanding > 0 }) {
		f.behind += elapsed
	}
}

// askOne asks for one more chunk, at most lookahead beyond what the caller has taken, and reports
// whether it could.
func (f *Fetch) askOne(now peer.Time, lookahead int) bool {
	s := f.soonest(now)
	if s == nil {
		return false
	}
	for len(f.again) > 0 && f.has(f.again[0]) {
		f.again = f.again[1:]
	}
	switch {
	case len(f.again) > 0:
		s.ask(now, f.again[0])
		if f.fresh == f.chunks { // a second loss would now cost a round trip of its own
			s.asks[len(s.asks)-1].doubled = true
			s.ask(now, f.again[0])
		}
		f.again = f.again[1:]
	case f.fresh < min(f.chunks, f.taken*blockChunks+lookahead):
		s.ask(now, f.fresh)
		f.fresh++
	default:
		return f.steal(now, s)
	}
	return true
}

// soonest returns the usable stream that would answer first. So the nearest source does all the work
// if it can, and the others get what it has no room for, unless it would be done before they answered.
func (f *Fetch) soonest(now peer.Time) (best *stream) {
	bound := peer.Never
	left := f.chunks - f.fresh + len(f.again)
	for _, s := range f.streams {
		if !s.refused && !s.silent() {
			bound = min(bound, s.delay(s.outstanding+left))
		}
	}
	for _, s := range f.streams {
		if delay := s.delay(s.outstanding); delay <= bound && s.usable(now) {
			best, bound = s, delay
		}
	}
	return best
}

// steal asks thief for a chunk that another source owes and will be late with, the latest first.
func (f *Fetch) steal(now peer.Time, thief *stream) bool {
	promise := thief.delay(thief.outstanding) + stealMargin
	for _, victim := range f.streams {
		if victim == thief {
			continue
		}
		for i := range slices.Backward(victim.asks) {
			a := &victim.asks[i]
			expected := max(a.at+victim.window.RTT()-now, time.Duration(i-victim.passed)*victim.gap)
			if expected <= promise && !victim.silent() && !victim.refused {
				break
			}
			if !a.settled && !a.doubled && !f.has(a.chunk) {
				a.doubled = true
				thief.ask(now, a.chunk)
				return true
			}
		}
	}
	return false
}
