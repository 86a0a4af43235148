package shelf

import (
	"maps"
	"slices"

	"driftwood/internal/blob"
)

// Ban makes a body unreadable at once, and erases all of it but the store's copy, which is for Delete.
// It does not block.
func (s *Shelf) Ban(key blob.Key) {
	s.mu.Lock()
	s.banned[key] = true
	s.forgetExcerpt(s.findExcerpt(key))
	s.mu.Unlock()
	s.discard(key, always)
	s.Uncache(key)
	if s.Store.HasRemains(key) || s.Store.IsBuried(key) { // of which the inventory does not know
		s.Delete(key)
	}
}

// IsBanned reports whether Ban was called for key.
func (s *Shelf) IsBanned(key blob.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.banned[key]
}

// Uncache erases the cache's copy of a body that is taken down. It does not block.
func (s *Shelf) Uncache(key blob.Key) {
	if _, cached := s.Cache.Size(key); cached {
		s.work.Go(func() { s.uncache(key) })
	}
}

func (s *Shelf) uncache(key blob.Key) {
	if err := s.Cache.Delete(key); err != nil {
		s.Log.Error("cannot erase a blob that was taken down: check the disk", "key", key, "err", err)
	}
}

// eraseBanned tries again with those that the disk would not delete, or that have turned up since.
func (s *Shelf) eraseBanned() {
	s.mu.Lock()
	banned := slices.Collect(maps.Keys(s.banned))
	s.mu.Unlock()
	for _, key := range banned {
		if _, cached := s.Cache.Size(key); cached {
			_ = s.Cache.Delete(key) // the first failure was logged
		}
		if s.Store.HasRemains(key) || s.Store.IsBuried(key) {
			_ = s.Store.Delete(key) // or else next time
		}
	}
}
