package shelf

import (
	"errors"
	"slices"
	"sync"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/spool"
	"driftwood/internal/storage/env"
	"driftwood/internal/transport/bulk"
)

// maxParked bounds the unfinished bodies that linger for this node's clients alone, since each keeps room for all of itself.
const maxParked = 8

var (
	errOtherSize = errors.New("the body has proved to be of another size")
	errDropped   = errors.New("the body was given up as it arrived")
)

// An arrival is a body on its way to a client. Other nodes may read it as it grows, and it outlives the fetches that fill it.
type arrival struct {
	key   blob.Key
	size  int64
	relay bulk.Relay

	// Under the shelf's lock:
	proven   int64
	fetches  int
	offered  bool
	unwanted bool        // it is not to linger
	expiry   *time.Timer // while it lingers
	handle   *Handle     // its own use of the body, once that has room

	writing sync.Mutex
	writer  *spool.Arrival
}

// join has a fetch work on the key's arrival, which it begins if need be. It returns nil if the size is known to be wrong.
func (s *Shelf) join(key blob.Key, size int64) *arrival {
	s.mu.Lock()
	old := s.arriving[key]
	disputed := old != nil && old.size != size
	refuted := disputed && old.proven > 0
	s.mu.Unlock()
	if refuted {
		return nil
	} else if disputed {
		s.drop(old, always)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.arriving[key]
	if a == nil {
		a = &arrival{key: key, size: size, relay: s.Transport.Relay(key, blob.ChainSize(size))}
		s.arriving[key] = a
	} else if a.expiry != nil {
		a.expiry.Stop()
	}
	a.fetches, a.unwanted = a.fetches+1, false
	return a
}

// leave ends a fetch's work on an arrival, which lingers if it is unfinished.
func (s *Shelf) leave(a *arrival) {
	s.mu.Lock()
	a.fetches--
	var surplus *arrival
	if a.unwanted {
		surplus = a
	} else if a.idle() && s.arriving[a.key] == a {
		a.expiry = time.AfterFunc(env.Linger, func() { s.drop(a, (*arrival).idle) })
		surplus = s.park(a)
	}
	s.mu.Unlock()
	if surplus != nil {
		s.drop(surplus, (*arrival).idle)
	}
}

// park notes an arrival that lingers, and returns the oldest if there are too many.
func (s *Shelf) park(a *arrival) (oldest *arrival) {
	s.parked = append(slices.DeleteFunc(s.parked, func(p *arrival) bool { return p == a }), a)
	s.parked = slices.DeleteFunc(s.parked, func(p *arrival) bool { return p.offered || !p.idle() || s.arriving[p.key] != p })
	if len(s.parked) > maxParked {
		oldest, s.parked = s.parked[0], s.parked[1:]
	}
	return oldest
}

func (s *Shelf) noteOffered(key blob.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.arriving[key]; a != nil && !a.offered {
		a.offered = true
		if e := s.findExcerpt(key); e != nil {
			go e.rethink() // its lock may be held for a hash
		}
	}
}

func (a *arrival) idle() bool { return a.fetches == 0 }

func always(*arrival) bool { return true }

// Discard implements env.Bodies.
func (s *Shelf) Discard(key blob.Key) { s.discard(key, (*arrival).idle) }

func (s *Shelf) discard(key blob.Key, atOnce func(*arrival) bool) {
	s.mu.Lock()
	a := s.arriving[key]
	if a != nil {
		a.unwanted = true
	}
	s.mu.Unlock()
	if a != nil {
		s.drop(a, atOnce)
	}
}

// drop gives up an unfinished body, if it passes a test, and refuses its readers.
func (s *Shelf) drop(a *arrival, test func(*arrival) bool) {
	if s.forget(a, test) {
		a.relay.Abandon()
	}
}

// complete ends an arrival whose body is in hand, where its readers will find it.
func (s *Shelf) complete(a *arrival) {
	if s.forget(a, always) {
		a.relay.Grow(blob.Blocks(a.size))
	}
}

// forget does not block, though closing a body may wait for the disk.
func (s *Shelf) forget(a *arrival, test func(*arrival) bool) bool {
	s.mu.Lock()
	if s.arriving[a.key] != a || !test(a) {
		s.mu.Unlock()
		return false
	}
	delete(s.arriving, a.key)
	handle := a.handle
	s.mu.Unlock()
	if handle != nil && handle.InMemory() {
		handle.Close()
	} else if handle != nil {
		go handle.Close()
	}
	return true
}

// makeRoom returns a use of an arrival's body, and how many of its pieces are there already.
func (s *Shelf) makeRoom(a *arrival) (_ *Handle, pieces int, err error) {
	a.writing.Lock()
	defer a.writing.Unlock()
	var own *Handle
	if a.writer == nil {
		a.writer, err = s.Spool.Expect(a.key, a.size)
		if err != nil {
			return nil, 0, err
		}
		own = s.use(a.key, &shared{body: a.writer.Body})
		defer own.Close()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.arriving[a.key] != a {
		return nil, 0, errDropped
	}
	if own != nil {
		a.handle = s.use(a.key, own.entry)
	}
	return s.use(a.key, a.handle.entry), blob.Blocks(a.proven), nil
}

// arrivingBody returns a use of a body of which some has arrived, or nil.
func (s *Shelf) arrivingBody(key blob.Key) *Handle {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.arriving[key]; a != nil && a.proven > 0 && !s.banned[key] {
		return s.use(key, a.handle.entry)
	}
	return nil
}

// A filler writes one fetch's pieces to an arrival. Another fetch may be ahead of it.
type filler struct {
	shelf *Shelf
	*arrival
	next int
}

func (f *filler) Write(piece []byte) (int, error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.next == blob.Blocks(f.writer.Proven()) {
		if _, err := f.writer.Write(piece); err != nil {
			return 0, err
		}
		f.shelf.mu.Lock()
		f.proven = f.writer.Proven()
		f.shelf.mu.Unlock()
		f.relay.Grow(f.next + 1)
	}
	f.next++
	return len(piece), nil
}

func (a *arrival) whole() bool {
	a.writing.Lock()
	defer a.writing.Unlock()
	return a.writer.Whole()
}
