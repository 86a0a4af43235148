package shelf

import (
	"driftwood/internal/blob"
	"driftwood/internal/disk/spool"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
)

// peek returns a small sound body that the system has in memory, or nil. It does not block.
// A copy that fails here is left for the usual read to find and report.
func (s *Shelf) peek(key blob.Key) (body *spool.Body, bytes []byte) {
	bytes, ok := s.Store.Peek(key)
	if _, stored := s.Store.Size(key); !ok && !stored {
		bytes, ok = s.Cache.Peek(key)
	}
	if !ok || s.IsBanned(key) {
		return nil, nil
	}
	return s.Spool.Adopt(key, bytes), bytes
}

// glance is peek for a body of any usual size, and so takes too long for one who holds a lock.
func (s *Shelf) glance(key blob.Key, purpose use) *spool.Body {
	open := s.Store.OpenCached
	size, found := s.Store.Size(key)
	if !found {
		open = s.Cache.OpenCached
		size, found = s.Cache.Size(key)
	}
	if !found {
		return nil
	}
	file, ok := open(key, size)
	if !ok {
		return nil
	}
	defer file.Close()
	return s.Spool.Glance(file, key, size, purpose == toSend)
}

// peekBytes is peek for one who wants only the bytes, which may also be in hand.
func (s *Shelf) peekBytes(key blob.Key) []byte {
	if bytes := s.copyFromHand(key); bytes != nil {
		return bytes
	}
	body, bytes := s.peek(key)
	if body == nil {
		return nil
	}
	body.Close()
	return bytes
}

func (s *Shelf) copyFromHand(key blob.Key) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	entry := s.inHand[key]
	if entry == nil || !entry.body.InMemory() || s.banned[key] {
		return nil
	}
	bytes := make([]byte, entry.body.Size())
	if _, err := entry.body.ReadAt(bytes, 0); err != nil {
		return nil
	}
	return bytes
}

// takeEnclosed ends a client's fetch with the body that came in its offer, and wakes no thread for it.
// It reports false, and leaves the case to the usual fetch, if the body is missing or wrong, or another of the key is arriving.
func (s *Shelf) takeEnclosed(key blob.Key, size int64, from env.Source, done func(peer.Time, env.Fetched)) bool {
	s.mu.Lock()
	arriving := s.arriving[key] != nil
	s.mu.Unlock()
	if s.Follow == nil || arriving || size == 0 || int64(len(from.Body)) != size {
		return false
	}
	body := s.Spool.Adopt(key, from.Body)
	if body == nil {
		return false
	}
	handle := s.take(key, shared{body: body})
	s.Follow(func(now peer.Time) {
		done(now, env.Fetched{Body: handle, Shares: []env.Share{{ID: from.ID, Bytes: size}}})
		if handle.Body == body && !s.Cache.Welcomes(size) { // a body in memory closes at once
			handle.Close()
			return
		}
		s.work.Go(func() {
			defer handle.Close()
			s.cache(key, handle.Body)
		})
	})
	return true
}

// arrived is an env.Transfer that has all its bytes.
type arrived int64

func (arrived) Add(env.Source)    {}
func (arrived) Trails() bool      { return false }
func (arrived) Cancel()           {}
func (a arrived) Received() int64 { return int64(a) }
