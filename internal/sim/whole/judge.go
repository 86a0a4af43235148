package whole

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/placement"
)

// A Promise is something that a run can show to be broken.
type Promise string

const (
	RightBytes   Promise = "right bytes"
	NoFalse404   Promise = "no false 404"
	ThreeCopies  Promise = "three synced copies"
	SafeDeletion Promise = "safe deletion"
	NothingLost  Promise = "nothing lost"
	AnswerInTime Promise = "one answer, in time"
)

// An Excuse is a case in which docs/promises.md says that a promise cannot be kept.
type Excuse string

const (
	AllCopiesDestroyed Excuse = "N1: blobs whose every copy was destroyed before repair could run"
	WrittenOff         Excuse = "N3: false 404s in a slice that was written off"
	RolledBack         Excuse = "N4: false 404s after keepers went back to old or copied disks"
)

// Breach is a broken promise.
type Breach struct {
	Promise Promise
	At      time.Duration
	Detail  string
}

func (b *Breach) Error() string {
	return fmt.Sprintf("%q broken at %.3f s: %s", b.Promise, b.At.Seconds(), b.Detail)
}

// Verdict is what the world has seen so far.
type Verdict struct {
	Broken  *Breach // the first, at which the world stops
	Excused map[Excuse]int
}

// Break stops the world.
func (w *World) Break(promise Promise, format string, args ...any) {
	if w.Broken == nil {
		w.Broken = &Breach{promise, w.now, fmt.Sprintf(format, args...)}
		w.Tell("%v", w.Broken)
	}
}

func (w *World) judgeAck(by *Machine, b *Blob, holders []ring.ID) {
	const promised = 3 // not the code's constant, which may be the bug
	synced := slices.DeleteFunc(slices.Clone(b.syncedBy), func(id ring.ID) bool { return !slices.Contains(holders, id) })
	if len(synced) < max(promised, len(holders)) {
		w.Break(ThreeCopies, "%v acknowledged %v on %v, of which %v had synced it", by, b, holders, synced)
	}
	if b.Acked = true; len(b.recorders) == 0 {
		w.Break(ThreeCopies, "%v acknowledged %v, whose key no disk has synced", by, b)
	}
}

func (w *World) judgeFalseNotFound(by *Machine, b *Blob) {
	switch {
	case slices.ContainsFunc(b.recorders, w.writtenOff):
		w.Excused[WrittenOff]++
	case w.rollbacks > 1:
		w.Excused[RolledBack]++
	default:
		w.Break(NoFalse404, "%v said that %v does not exist", by, b)
	}
}

// judgeDeletion demands that four copies are left, or three of a node that drains. Those that a fault
// has destroyed since they may have vouched count too.
func (w *World) judgeDeletion(by *Process, b *Blob) {
	const promised, promisedByDrain, longestVouch = 4, 3, 15 * time.Second
	since := w.now - longestVouch
	if by.resumedAt > since {
		since = by.pausedAt - longestVouch
	}
	left := b.Sound
	for _, at := range b.destroyed {
		if at >= since {
			left++
		}
	}
	if left < promisedByDrain || left < promised && !w.drained {
		w.Break(SafeDeletion, "%v deleted %v and left %d copies", by.m, b, b.Sound)
	}
}

// Drain has a node hand its copies over.
func (p *Process) Drain() {
	p.m.w.Tell("%v drains", p.m)
	p.m.w.drained = true
	p.Do(func(peer.Time) { p.Storage.Role.Draining = true })
}

// RepairTime is how long repair may leave a blob with under three copies, while nothing hinders it.
const RepairTime = time.Minute

// NoteQuiet is told of each stretch of time in which nothing has hindered repair.
func (w *World) NoteQuiet(d time.Duration) {
	for _, b := range w.Blobs {
		if b.Acked && b.stored < placement.SafeCopies && b.Sound > 0 {
			b.neglected += d
		} else {
			b.neglected = 0
		}
	}
}

func (w *World) judgeDestruction(b *Blob) {
	b.destroyed = append(b.destroyed, w.now)
	switch {
	case !b.Acked || b.Sound > 0 || b.lost:
	case b.neglected > RepairTime:
		w.Break(NothingLost, "%v is lost, after %v in which it could have been repaired", b, b.neglected)
	default:
		w.Tell("%v is lost", b)
		b.lost = true
		w.Excused[AllCopiesDestroyed]++
	}
}
