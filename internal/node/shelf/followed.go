package shelf

import (
	"context"
	"io/fs"

	"driftwood/internal/blob"
	"driftwood/internal/disk/pinned"
	"driftwood/internal/disk/schedule"
	"driftwood/internal/disk/spool"
)

// Lend has the bodies of followed courses offered like those in the cache. Nil ends that.
func (s *Shelf) Lend(followed *pinned.Folder) { s.followed.Store(followed) }

// Followed lists the keys that are lent so.
func (s *Shelf) Followed() []blob.Key {
	if folder := s.followed.Load(); folder != nil {
		return folder.Keys()
	}
	return nil
}

// ReadInTurn implements pinned.Queue.
func (s *Shelf) ReadInTurn(ctx context.Context, size int64, load func() (*spool.Body, error)) (*spool.Body, error) {
	if backlog, _ := s.turns.outlook(size); backlog > longestBacklog[toRead] {
		return nil, spool.ErrBusy
	}
	return s.read(ctx, schedule.Job{Class: schedule.Get, Size: size}, load)
}

// WriteInTurn implements pinned.Queue.
func (s *Shelf) WriteInTurn(size int64, write func() error) error {
	return s.turns.run(s.ctx, schedule.Job{Class: schedule.Put, Write: true, Size: size}, write)
}

// spareSize is that of a copy outside the store.
func (s *Shelf) spareSize(key blob.Key) (int64, bool) {
	size, ok := s.Cache.Size(key)
	if folder := s.followed.Load(); !ok && folder != nil {
		return folder.Size(key)
	}
	return size, ok
}

func (s *Shelf) loadSpare(key blob.Key, how spool.Loader) (*spool.Body, error) {
	body, err := s.Cache.GetBy(key, how)
	if folder := s.followed.Load(); err == fs.ErrNotExist && folder != nil {
		return folder.Load(key, s.Spool)
	}
	return body, err
}
