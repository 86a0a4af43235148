package whole

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/storage/placement"
)

// A Promise is something that a run can show to be broken.
type Promise string

const (
	RightBytes    Promise = "right bytes"
	NoFalse404    Promise = "no false 404"
	NoNeedlessGap Promise = "no needless gap"
	ThreeCopies   Promise = "three synced copies"
	PutHasQuorum  Promise = "a put has a quorum"
	SameRun       Promise = "only a restart keeps its votes"
	SafeDeletion  Promise = "safe deletion"
	TagsHold      Promise = "no tag is lost"
	OnlyTheDeadGo Promise = "only dead copies are freed"
	NothingLost   Promise = "nothing lost"
	AwayIsTrue    Promise = "only a dark or starting lab is away"
	FreeDrain     Promise = "a drained machine is not missed"
	OneAnswer     Promise = "one answer"
	AnswerInTime  Promise = "an answer in time"
	TakedownsHold Promise = "takedowns hold"
	// FewEvents is no promise of the product's: see World.MaxEvents.
	FewEvents Promise = "few events"
)

// An Excuse is a case in which docs/promises.md says that a promise cannot be kept.
type Excuse string

const (
	UntrueWriteOff     Excuse = "false 404s across a cut, after a write-off of keepers that ran beyond it"
	UntrueVouch        Excuse = "false 404s after a vouch for a keeper whose disk was restored or cloned"
	AllCopiesDestroyed Excuse = "blobs of which three copies or more were destroyed before repair could run"
	TagDestroyed       Excuse = "tags of which every copy was destroyed, though their blobs were kept"
	// TwoFoundings is no limit of the promises, but a row of docs/known-issues.md.
	TwoFoundings Excuse = "answers in the gap that a second founding leaves, which is a known issue"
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
	Broken  *Breach   // the first, at which the world stops
	Missed  []*Breach // the limits of time or traffic that a patient world has passed, the first for each promise
	Excused map[Excuse]int
	Late    int // calls that were not answered in time
	Overdue int // calls past their limit that a punctual world still waits for
}

// Break stops the world.
func (w *World) Break(promise Promise, format string, args ...any) {
	if w.Broken == nil {
		w.Broken = &Breach{promise, w.now, fmt.Sprintf(format, args...)}
		w.Tell("%v", w.Broken)
	}
}

// Miss is Break for a limit of time or traffic. A patient world notes it and runs on, so that safety is judged to the end.
func (w *World) Miss(promise Promise, format string, args ...any) {
	if !w.Patient {
		w.Break(promise, format, args...)
	}
	if w.Broken == nil && !slices.ContainsFunc(w.Missed, func(b *Breach) bool { return b.Promise == promise }) {
		miss := &Breach{promise, w.now, fmt.Sprintf(format, args...)}
		w.Missed = append(w.Missed, miss)
		w.Tell("%v", miss)
	}
}

func (w *World) judgeAck(p *Process, b *Blob, holders []ring.ID, began time.Duration) {
	const promised = 3 // not the code's constant, which may be the bug
	by := p.m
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
	w.judgeQuorum(p, b, began)
}

// longestVouch is for how long a node may rely on another's word that it has a copy.
const longestVouch = 15 * time.Second

// judgeDeletion demands that four copies are left, or three of a node that drains or makes way, unless the copy's tags are dead.
// Those that a fault has destroyed since they may have vouched count too.
func (w *World) judgeDeletion(by *Process, b *Blob, wasSound bool) {
	const promised, least = 4, 3
	tags := by.Storage.Inventory.Tags(b.Key) // the journal may have forgotten them already
	if by.m.HasTakedown(b) {                 // to those who lack the order, that is a fault like any other
		b.destroyed, b.struck = append(b.destroyed, w.now), append(b.struck, strike{w.now, tags})
		return
	}
	since := w.now - longestVouch
	if by.resumedAt > since {
		since = by.pausedAt - longestVouch
	}
	left := b.Sound + countSince(b.destroyed, since)
	isEnough := func(left int) bool {
		return left >= promised || left == least && (by.Storage.Role.Draining || w.mustMakeWay(by.m, b.Size))
	}
	switch {
	case by.m.mayFree(tags):
		if !isEnough(left) {
			w.judgeFreeing(by.m, b, wasSound, since)
		}
		b.expired = append(b.expired, w.now)
	case isEnough(left + countSince(b.expired, since)):
		w.judgeTagsOfDeletion(by.m, b, tags, since)
	case len(w.endings) > 0 && !tags.IsLasting():
		w.Break(OnlyTheDeadGo, "%v deleted %v, whose tags %v have not all been dead for the wait, and left %d copies", by.m, b, tags, b.Sound)
	default:
		w.Break(SafeDeletion, "%v deleted %v and left %d copies", by.m, b, b.Sound)
	}
}

// mustMakeWay reports whether a store, before its last deletion, lacked room for the blobs that it lacks and that are short of copies.
func (w *World) mustMakeWay(m *Machine, freed int64) bool {
	room := m.storeLimit() - m.disk.used - freed
	for _, b := range w.Blobs {
		if len(b.holders) > 0 && !m.Stores(b) && b.maySeemShort() {
			room -= placement.Footprint(b.Size)
		}
	}
	return room < 0
}

// maySeemShort reports whether some holder has lately had under three copies in its reach.
func (b *Blob) maySeemShort() bool {
	const promised = 3
	w, since := b.w, b.w.now-RepairTime
	if b.Sound < promised || b.changedAt > w.now-longestVouch {
		return true
	}
	return slices.ContainsFunc(b.holders, func(holder *Machine) bool {
		isInDoubt := func(other *Machine) bool {
			return !other.Running() || other.Process.wokeAt() > since || !other.Process.Storage.Role.CopiesCount() ||
				other != holder && (w.severedSince(since, holder, other) || w.severedSince(since, other, holder))
		}
		return holder.Process != nil && len(slices.DeleteFunc(slices.Clone(b.holders), isInDoubt)) < promised
	})
}

// noteDestruction is told of each sound copy that a fault destroys. A blob may be lost only if faults have destroyed
// three since it last had three. That repair had no chance between them is for judgeNeglect to say.
func (w *World) noteDestruction(b *Blob) {
	const promised = 3
	b.destroyed = append(b.destroyed, w.now)
	if !b.Promised() || b.Sound > 0 || b.lost {
		return
	}
	w.Tell("%v is lost", b)
	b.lost = true
	first, _ := slices.BinarySearch(b.destroyed, b.safeAt-longestVouch)
	if destroyed := len(b.destroyed) - first; destroyed < promised {
		w.Break(NothingLost, "%v is lost, though faults destroyed only %d of its copies", b, destroyed)
		return
	}
	w.Excused[AllCopiesDestroyed]++
}
