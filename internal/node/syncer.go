package node

import (
	"context"
	"log/slog"
	"time"

	"driftwood/internal/disk/journal"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/peer"
)

const journalFile = "journal"

// syncer is a env.Journal: it waits for the disk so that the layers need not, and answers all who
// asked during one sync with the next.
type syncer struct {
	*journal.Journal
	loop *loop
	log  *slog.Logger
	wake chan struct{}

	// These are only touched inside loop.enter.
	waiting []func(peer.Time, error)
	failure error // of the latest sync
	syncs   int64
	waited  time.Duration // for all of them
}

func newSyncer(loop *loop, log *slog.Logger) *syncer {
	return &syncer{loop: loop, log: log, wake: make(chan struct{}, 1)}
}

func (s *syncer) open(fsys vfs.FS, restore func(record []byte)) (blank, damaged bool, err error) {
	var lost int64
	if s.Journal, lost, err = journal.Open(fsys, journalFile, restore); err != nil {
		return false, false, err
	}
	if lost > 0 {
		s.log.Warn("the journal was damaged: keeping the copies, and learning the rest anew from other nodes", "bytes", lost)
	}
	return s.Size() == 0, lost > 0, nil
}

func (s *syncer) Sync(done func(peer.Time, error)) {
	s.waiting = append(s.waiting, done)
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *syncer) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		var batch []func(peer.Time, error)
		var began peer.Time
		s.loop.enter(func(now peer.Time) { batch, s.waiting, began = s.waiting, nil, now })
		err := s.Journal.Sync()
		s.loop.enter(func(now peer.Time) {
			s.failure, s.syncs, s.waited = err, s.syncs+1, s.waited+now-began
			for _, done := range batch {
				done(now, err)
			}
		})
	}
}
