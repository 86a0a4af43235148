package whole

import (
	"time"

	"driftwood/internal/storage/env"
)

// A spinning disk takes seekTime for a request that does not follow the last, and moves diskRate bytes a second.
const seekTime, diskRate = 10 * time.Millisecond, 150e6

const (
	// readAhead is what the kernel asks of a disk at once, for a file that is read from start to end.
	readAhead = 256 << 10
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

// readFile calls done once a copy has been read, which takes time only on a disk that is Spinning.
func (s *bodies) readFile(b *Blob, done func()) {
	if m := s.p.m; m.Spinning {
		m.spin(&access{seeksToOpen, b.Size}, done)
	} else {
		done()
	}
}

// writeFile is readFile for a new copy.
func (s *bodies) writeFile(b *Blob, done func()) {
	if m := s.p.m; m.Spinning {
		m.spin(&access{seeksToCommit, b.Size}, done)
	} else {
		done()
	}
}

// isOnDisk reports whether sending a body would begin with a read.
func (s *bodies) isOnDisk(b *Blob) bool {
	return s.p.m.Spinning && s.inHand(b.Key) == nil && (s.p.m.Stores(b) || s.cached[b.Key])
}

// awaitDisk begins to pull once the source has read the body. A reader gives up on a source that takes as long as the real transport allows.
func (s *stream) awaitDisk() {
	const ofAClient, ofARepair = time.Second, 10 * time.Second
	if !s.connected() || !s.from.Process.bodies.isOnDisk(s.blob) {
		s.pull()
		return
	}
	patience, waits := ofAClient, true
	if s.cause.repairs {
		patience = ofARepair
	}
	s.from.w.After(patience, func() {
		if waits {
			waits = false
			s.fail(0, env.Silent)
		}
	})
	s.from.Process.bodies.readFile(s.blob, func() {
		if waits {
			waits = false
			s.pull()
		}
	})
}
