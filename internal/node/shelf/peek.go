package shelf

import (
	"driftwood/internal/blob"
	"driftwood/internal/disk/spool"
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
