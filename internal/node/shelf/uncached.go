package shelf

import (
	"slices"
	"time"

	"driftwood/internal/blob"
)

// maxUncached bounds the bodies that stay in hand for want of a cache. None is larger than a file's part.
const maxUncached = 4

// holdIfUncached keeps a body that was read in part for excerptLife, unless the disk has it by the time that ReadInPart lets go.
// With a full disk its next range would otherwise fetch all of it again.
func (s *Shelf) holdIfUncached(key blob.Key, h *Handle, after time.Duration) {
	if !h.InMemory() || h.Size() > largeBody || s.isOnDisk(key) {
		return
	}
	held := s.Share(key, h)
	s.mu.Lock()
	var dropped *Handle
	if i := slices.IndexFunc(s.uncached, func(other *Handle) bool { return other.entry == h.entry }); i >= 0 || len(s.uncached) == maxUncached {
		dropped = s.uncached[max(i, 0)]
	}
	s.uncached = append(s.uncached, held)
	s.mu.Unlock()
	if dropped != nil {
		s.letGo(dropped)
	}
	time.AfterFunc(excerptLife, func() { s.letGo(held) })
	time.AfterFunc(after, func() {
		if s.isOnDisk(key) {
			s.letGo(held)
		}
	})
}

func (s *Shelf) isOnDisk(key blob.Key) bool {
	_, cached := s.spareSize(key)
	return cached || s.keeps(key)
}

// letGo may be called again.
func (s *Shelf) letGo(held *Handle) {
	s.mu.Lock()
	s.uncached = slices.DeleteFunc(s.uncached, func(other *Handle) bool { return other == held })
	s.mu.Unlock()
	held.Close()
}
