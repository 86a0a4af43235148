package whole

import (
	"math/bits"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/storage/env"
)

// mostPieces keeps a large body cheap to simulate. Up to 2 MB a piece is about a block.
const leastPiece, mostPieces = 60 << 10, 32

// An arrival is a body that a node is fetching, or has just fetched. One for a client is passed on as it comes.
type arrival struct {
	size    int64 // as offered, which may be a lie
	pieces  int
	proven  uint64 // a bit for each piece
	waiting []*stream

	fetches, readers int
	discarded        bool
	keepUntil        time.Duration
}

func newArrival(size int64) *arrival {
	return &arrival{size: size, pieces: int(min(max(1, (size+leastPiece-1)/leastPiece), mostPieces))}
}

// gapless counts the pieces that can be passed on.
func (a *arrival) gapless() int { return bits.TrailingZeros64(^a.proven) }

func (a *arrival) whole() bool { return a.gapless() == a.pieces }

func (a *arrival) has(piece int) bool { return a.proven>>piece&1 == 1 }

func (a *arrival) holding() env.Holding {
	return env.Holding{Size: a.size, Proven: a.size * int64(bits.OnesCount64(a.proven)) / int64(a.pieces)}
}

// wake tells the readers that wait for more. Each then has to ask for it.
func (a *arrival) wake() {
	for _, s := range a.waiting {
		s.waitsAt = nil
		s.pullAfter(3 * delay(s.from, s.p.m))
	}
	a.waiting = a.waiting[:0]
}

// inHand returns a client's body that is arriving, or that somebody still has a use for, or else nil.
func (s *bodies) inHand(key blob.Key) *arrival {
	s.tidy(key)
	return s.arrivals[key]
}

func (s *bodies) tidy(key blob.Key) {
	a := s.arrivals[key]
	if a == nil {
		return
	}
	inUse := a.fetches > 0 || a.whole() && a.readers > 0 || s.p.m.w.now < a.keepUntil
	if !inUse || slices.Contains(s.banned, key) {
		s.letGo(key)
	}
}

func (s *bodies) letGo(key blob.Key) {
	if a := s.arrivals[key]; a != nil {
		delete(s.arrivals, key)
		a.wake()
	}
}

// keep has a body stay for its next fetch, or for a reader that has been given a ticket.
func (s *bodies) keep(key blob.Key, a *arrival) {
	w := s.p.m.w
	a.keepUntil = w.now + env.Linger
	w.After(env.Linger, func() { s.tidy(key) })
}

// expect returns the arrival that a client's fetch works on, or nil if another size has been proven.
func (s *bodies) expect(key blob.Key, size int64) *arrival {
	a := s.inHand(key)
	if a != nil && a.size != size && a.proven != 0 {
		return nil
	}
	if a == nil || a.size != size {
		s.letGo(key)
		a = newArrival(size)
		s.arrivals[key] = a
	}
	return a
}
