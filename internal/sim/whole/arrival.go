package whole

import (
	"bytes"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/storage/env"
)

// A client's body of up to 2 MB is passed on block by block. Larger pieces keep the others cheap to simulate.
const leastPiece, mostPiece, usualPieces = blob.BlockSize, 256 << 10, 32

// An arrival is a body that a node is fetching, or has just fetched. One for a client is passed on as it comes.
type arrival struct {
	size    int64  // as offered, which may be a lie
	has     []bool // each piece
	proven  int    // counts those
	gapless int    // counts the first ones, which can be passed on
	wrong   []byte // what has passed for the body, if the check has let another through
	waiting []*stream

	fetches, readers int
	discarded        bool
	keepUntil        time.Duration
}

func newArrival(size, piece int64) *arrival {
	return &arrival{size: size, has: make([]bool, max(1, (size+piece-1)/piece))}
}

func (a *arrival) pieceSize() int64 { return a.size / int64(len(a.has)) }

func (a *arrival) whole() bool { return a.proven == len(a.has) }

// proves has the real hasher check what a source has sent. The world knows the truth, but the node may not use it.
func (a *arrival) proves(b *Blob, content []byte) bool {
	if bytes.Equal(content, b.body) {
		return true
	}
	if !matches(b.Key, content) {
		return false
	}
	a.wrong = content
	return true
}

// content is what the node has taken for the body.
func (a *arrival) content(b *Blob) []byte {
	if a.wrong != nil {
		return a.wrong
	}
	return b.body
}

func (a *arrival) take(piece int) {
	if !a.has[piece] {
		a.has[piece] = true
		a.proven++
	}
	for a.gapless < len(a.has) && a.has[a.gapless] {
		a.gapless++
	}
	a.wake()
}

func (a *arrival) holding() env.Holding {
	return env.Holding{Size: a.size, Proven: a.size * int64(a.proven) / int64(len(a.has))}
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
		a = newArrival(size, min(max(size/usualPieces, leastPiece), mostPiece))
		s.arrivals[key] = a
	}
	return a
}
