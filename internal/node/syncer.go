package node

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"driftwood/internal/disk/journal"
	"driftwood/internal/disk/migrate"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/peer"
)

const (
	journalFile = "journal"
	// syncLimit is when those who wait for a sync are told that it has failed. By then their callers have given up.
	syncLimit = 10 * time.Second
)

// syncer is a env.Journal: it waits for the disk so that the layers need not, and answers all who
// asked during one sync with the next.
type syncer struct {
	*journal.Journal
	loop *loop
	log  *slog.Logger
	wake chan struct{}
	// checkFolder must pass after a sync, since an open file takes writes wherever it has got to.
	checkFolder func() error

	inDoubt bool // its mark was missing at the start

	// These are only touched inside loop.enter.
	waiting []func(peer.Time, error)
	covered []func(peer.Time, error) // by the sync under way
	endedAt peer.Time                // of the latest sync
	failure error                    // of the latest sync
	syncs   int64
	waited  time.Duration // for all of them
}

func newSyncer(loop *loop, log *slog.Logger, checkFolder func() error) *syncer {
	return &syncer{loop: loop, log: log, wake: make(chan struct{}, 1), checkFolder: checkFolder}
}

func (s *syncer) open(fsys vfs.FS, restore func(record []byte)) (blank, damaged bool, err error) {
	old, err := migrate.Open(fsys, restore)
	if err != nil {
		return false, false, err
	}
	var lost int64
	if s.Journal, lost, err = journal.Open(fsys, journalFile, old.Replay); err != nil {
		return false, false, err
	}
	s.Uncompacted = func(why error) {
		s.log.Warn("cannot write the journal anew, so it goes on growing: check the disk", "err", why)
	}
	s.inDoubt = s.Unmarked() && !old.MayPredateMarks()
	if lost > 0 {
		s.log.Warn("the journal was damaged: keeping the copies, and learning the rest anew from other nodes", "bytes", lost)
	}
	return s.Size() == 0, lost > 0, nil
}

// settleDoubt marks the journal again if its length has been proved. Otherwise storage has rewritten it as a damaged one.
func (s *syncer) settleDoubt(proved bool) {
	if s.inDoubt && !proved {
		s.log.Warn("the journal was damaged: keeping the copies, and learning the rest anew from other nodes", "unreadable", journalFile+".synced")
	} else {
		s.Mark()
	}
}

func (s *syncer) Sync(done func(peer.Time, error)) {
	s.waiting = append(s.waiting, done)
	s.rouse()
}

// Draft implements env.Drafter.
func (s *syncer) Draft(records [][]byte) {
	s.Journal.Draft(records)
	s.rouse()
}

func (s *syncer) rouse() {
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
		s.sync()
	}
}

func (s *syncer) sync() {
	var began peer.Time
	s.loop.enter(func(now peer.Time) { s.covered, s.waiting, began = s.waiting, nil, now })
	watch := time.AfterFunc(syncLimit, func() { s.failWhileHung(began) })
	err := cmp.Or(s.Journal.Sync(), s.checkFolder())
	watch.Stop()
	s.loop.enter(func(now peer.Time) {
		s.syncs, s.waited, s.endedAt = s.syncs+1, s.waited+now-began, now
		s.answer(now, err)
	})
}

// failWhileHung keeps failing all who wait until a sync ends, so that they do not pile up.
func (s *syncer) failWhileHung(began peer.Time) {
	s.loop.enter(func(now peer.Time) {
		if s.endedAt > began {
			return
		}
		s.covered, s.waiting = append(s.covered, s.waiting...), nil
		s.answer(now, vfs.ErrHung)
		time.AfterFunc(syncLimit, func() { s.failWhileHung(began) })
	})
}

func (s *syncer) answer(now peer.Time, err error) {
	batch := s.covered
	s.covered, s.failure = nil, err
	for _, done := range batch {
		done(now, err)
	}
}
