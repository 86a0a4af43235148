package pull

import (
	"math/bits"
	"slices"
	"time"

	"driftwood/internal/peer"
)

const (
	// stealMargin is how much sooner a second source must promise a piece, to be worth its bytes.
	stealMargin = 10 * time.Millisecond
	// openingTime is what a source that has not been asked yet is taken to need for its disk.
	openingTime = 5 * time.Millisecond
)

// next returns a usable stream that has chunks to ask for, or nil. It goes at most lookahead pieces beyond what the caller has taken.
func (f *Fetch) next(now peer.Time, lookahead int) *stream {
	for _, s := range f.streams {
		if s.hasPending() && s.usable(now) {
			return s
		}
	}
	if f.waitsInOrder(now) {
		return nil
	}
	piece := f.wanted(now)
	if piece >= min(f.pieces, f.taken+lookahead) || piece == f.fresh && f.backedUp() {
		return nil
	}
	s := f.soonest(now, piece)
	if s != nil {
		f.claim(s, piece)
	}
	return s
}

// wanted is the first piece that nobody is sending, for the caller can pass on none beyond it.
func (f *Fetch) wanted(now peer.Time) int {
	piece := f.fresh
	if len(f.orphans) > 0 {
		piece = f.orphans[0]
	}
	sending := func(c *claim) bool { return !c.stream.gone(now) }
	for _, s := range f.streams {
		if !s.gone(now) {
			continue
		}
		for _, c := range s.claims {
			if !slices.ContainsFunc(f.slots[c.piece].claims, sending) {
				piece = min(piece, c.piece)
			}
		}
	}
	return piece
}

// soonest returns the usable stream that would bring a piece first. So the nearest source does all the work
// if it can, and the others get what it has no room for, unless it would be done before they answered.
func (f *Fetch) soonest(now peer.Time, piece int) (best *stream) {
	bound := peer.Never
	left := f.chunks - f.firstChunk(f.fresh) + len(f.orphans)*pieceChunks
	for _, s := range f.streams {
		if s.has(piece) && !s.silent() {
			bound = min(bound, s.delay(max(left, f.chunksOf(piece))))
		}
	}
	for _, s := range slices.Backward(f.streams) {
		if delay := s.delay(f.chunksOf(piece)); delay <= bound && s.has(piece) && s.usable(now) && !s.standsBy(now) {
			best, bound = s, delay
		}
	}
	return best
}

// steal has a second source claim a piece that another will be late with, the latest first. It returns the thief, or nil.
func (f *Fetch) steal(now peer.Time) *stream {
	if len(f.streams) < 2 {
		return nil
	}
	for _, victim := range f.streams {
		before := victim.owed()
		for _, c := range slices.Backward(victim.claims) {
			expected := c.expected(now, before)
			before -= bits.OnesCount64(c.missing)
			if claims := f.slots[c.piece].claims; expected <= stealMargin || claims[len(claims)-1] != c {
				continue // it is about to come, or has been stolen already
			}
			thief := f.thief(now, c.piece, expected-stealMargin)
			if thief != nil {
				f.claim(thief, c.piece)
				return thief
			}
		}
	}
	return nil
}

// expected is how long a claim will take, if its source has so many chunks to send until its end.
func (c *claim) expected(now peer.Time, chunks int) time.Duration {
	s, askedAt := c.stream, c.askedAt
	if c.unasked != 0 {
		askedAt = now
	}
	return max(askedAt+s.path.RTT()-now, time.Duration(chunks)*s.gap, s.overdue(now)) + s.setback()
}

// thief returns the usable stream that would bring a piece soonest, if that is within a time.
func (f *Fetch) thief(now peer.Time, piece int, within time.Duration) (best *stream) {
	for _, s := range f.streams {
		delay := s.delay(f.chunksOf(piece)) + 3*s.window.Standing(now) // where there is a queue, it would hold others up too
		if !s.Near {                                                   // the piece will cross twice, and a source that has yet to send promises more than it keeps
			delay *= 2
		}
		if delay < within && s.has(piece) && f.claimOf(s, piece) == nil && s.usable(now) && !s.standsBy(now) {
			best, within = s, delay
		}
	}
	return best
}
