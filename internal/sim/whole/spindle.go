package whole

import (
	"time"

	"driftwood/internal/disk/schedule"
	"driftwood/internal/storage/env"
)

// A spinning disk takes seekTime for a request that does not follow the last, and moves diskRate bytes a second.
const seekTime, diskRate = 10 * time.Millisecond, 150e6

const (
	// readAhead is what the node asks of a disk at once: see vfs.ReadingWhole.
	readAhead = 8 << 20
	// A read fetches the file's inode first. A new copy has its name, its inode and the file system's log written.
	seeksToOpen, seeksToCommit = 1, 4
)

// A spindle is the arm of a machine whose disk is Spinning. It serves requests in the order in which they come.
// The store is taken to be far larger than the memory, so each read of a copy reaches it.
type spindle struct {
	freeAt time.Duration
	last   *access
}

// An access is one file's requests, of which each waits for the one before.
type access struct {
	seeks int // before its bytes
	bytes int64
}

// spin carries an access out, and then calls done.
func (m *Machine) spin(a *access, done func()) {
	s, cost := &m.spindle, time.Duration(0)
	switch {
	case a.seeks > 0:
		a.seeks, s.last, cost = a.seeks-1, nil, seekTime
	case a.bytes > 0:
		size := min(a.bytes, readAhead)
		if cost = timeFor(size, diskRate); s.last != a {
			cost += seekTime
		}
		a.bytes, s.last = a.bytes-size, a
	default:
		done()
		return
	}
	s.freeAt = max(s.freeAt, m.w.now) + cost
	m.DiskTime += cost
	m.w.After(s.freeAt-m.w.now, func() { m.spin(a, done) })
}

// inTurn has the node's own schedule give a job to the disk, and calls done after it. Only a disk that is Spinning takes any time.
// Until the job has started, drop takes it back.
func (s *bodies) inTurn(job *schedule.Job, done func()) (drop func()) {
	m, started := s.p.m, false
	if !m.Spinning {
		done()
		return func() {}
	}
	job.Start = func() {
		started = true
		a := &access{seeksToOpen, job.Size}
		if job.Write {
			a.seeks = seeksToCommit
		}
		m.spin(a, func() {
			if !s.p.dead {
				s.queue.End(m.w.now, job)
			}
			done()
		})
	}
	s.queue.Add(m.w.now, job)
	return func() {
		if !started {
			s.queue.End(m.w.now, job)
		}
	}
}

// isOnDisk reports whether sending a body would begin with a read.
func (s *bodies) isOnDisk(b *Blob) bool {
	return s.p.m.Spinning && s.inHand(b.Key) == nil && (s.p.m.Stores(b) || s.cached[b.Key])
}

// awaitDisk begins to pull once the source has read the body. A reader gives up on a source that takes as long as the real transport allows.
func (s *stream) awaitDisk() {
	const ofAClient, ofARepair, lookAgain = time.Second, 10 * time.Second, 25 * time.Millisecond
	if !s.connected() || !s.from.Process.bodies.isOnDisk(s.blob) {
		s.pull()
		return
	}
	w, read := s.from.w, false
	limit := w.now + ofAClient
	if s.purpose.IsRepair() {
		limit = w.now + ofARepair
	}
	drop := s.from.Process.bodies.inTurn(&schedule.Job{Class: schedule.OfRead(s.purpose.Class()), Size: s.blob.Size}, func() {
		if read = w.now < limit; read {
			s.pull()
		}
	})
	var look func()
	look = func() {
		switch {
		case read:
		case s.over || w.now >= limit:
			drop()
			s.fail(0, env.Silent)
		default:
			w.After(lookAgain, look)
		}
	}
	look()
}
