package whole

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/ring"
)

// A Promise is something that a run can show to be broken.
type Promise string

const (
	RightBytes   Promise = "right bytes"
	NoFalse404   Promise = "no false 404"
	ThreeCopies  Promise = "three synced copies"
	SafeDeletion Promise = "safe deletion"
	NothingLost  Promise = "nothing lost"
	FreeDrain    Promise = "a drained machine is not missed"
	AnswerInTime Promise = "one answer, in time"
)

// An Excuse is a case in which docs/promises.md says that a promise cannot be kept.
type Excuse string

const (
	AllCopiesDestroyed Excuse = "blobs whose every copy was destroyed before repair could run"
	WrittenOff         Excuse = "false 404s after a write-off that names a recorder"
	RolledBack         Excuse = "false 404s after an unwitnessed rollback on two campuses at once"
	// UndoneOnOneCampus is not in the contract. No system that takes puts on a lone campus can avoid it.
	UndoneOnOneCampus Excuse = "false 404s after an unwitnessed rollback of every recorder, all on one campus"
	// SplitByWriteOff is not in the contract either. No system in which a write-off ends doubt on one side of a cut can avoid it.
	SplitByWriteOff Excuse = "false 404s across a cut, after one side wrote off living machines of the other, and no recorder"
	// LateWitness is no excuse but a shortfall, counted so that it is not hidden: see docs/storms.md.
	LateWitness Excuse = "SHORT OF THE CONTRACT: false 404s after such a rollback, whose every witness had restarted or been out of reach"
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
	if !b.Acked {
		b.Acked, b.ackedAt = true, w.now
	}
	if len(b.recorders) == 0 {
		w.Break(ThreeCopies, "%v acknowledged %v, whose key no disk has synced", by, b)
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
	if left < promisedByDrain || left < promised && !by.Storage.Role.Draining {
		w.Break(SafeDeletion, "%v deleted %v and left %d copies", by.m, b, b.Sound)
	}
}

// noteDestruction is told of each copy that a fault destroys. That repair had its chance is for WatchRepair to judge.
func (w *World) noteDestruction(b *Blob) {
	if b.destroyed = append(b.destroyed, w.now); b.Acked && b.Sound == 0 && !b.lost {
		w.Tell("%v is lost", b)
		b.lost = true
		w.Excused[AllCopiesDestroyed]++
	}
}
