package whole

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
	"driftwood/internal/tag"
)

// The judge of freeing goes by the disks, by what clients and the operator were told, and by the world's own clock.
// It asks no node what it thinks is dead, or why it deletes.

// retirements is what the world knows of that.
type retirements struct {
	wait, waitFrom time.Duration // the wait is zero until the operator sets it
	lastOrder      uint32
	endings        []*Ending
	// MustKeepAll has the judges treat what is retired like any other blob, as the nodes must while freeing is off.
	MustKeepAll bool
	// FreedCopies counts the deletions that left too few copies for a blob that is to stay.
	FreedCopies int
}

// An Ending is a release, or a closure if its stamp is zero.
type Ending struct {
	course    tag.Course
	below     tag.Stamp
	release   member.Release
	at        time.Duration
	isUnmeant bool // by the owner, so it ends live editions too

	voids    []*order      // the undos, revocations and new keys
	voidedAt time.Duration // when the operator was first told that one had succeeded, or zero
}

func (e *Ending) covers(t tag.Tag) bool {
	if e.below == 0 && e.course.Title == "" {
		return t.Owner == e.course.Owner || t.IsRaw() && t.Payer == e.course.Owner
	}
	return t.Course == e.course && (e.below == 0 || t.Stamp < e.below)
}

// An Owner is a publisher that has no machine of its own.
type Owner struct {
	member.Credential
	w    *World
	keys uint32 // that it was given after its first
}

// NewOwner makes one up.
func (w *World) NewOwner(id ring.ID) *Owner {
	o := &Owner{w: w}
	o.ID = id
	o.drawKey()
	return o
}

func (o *Owner) drawKey() {
	seed := make([]byte, ed25519.SeedSize)
	binary.BigEndian.PutUint64(seed, o.w.Rand.Uint64())
	o.PrivateKey = ed25519.NewKeyFromSeed(seed)
	o.Certificate = authority.Certify(o.ID, member.PublicKeyOf(o.PrivateKey), member.Terms{Campus: "campus-0", MayPublish: true})
}

// SetWait hands a node the order that lets dead copies go.
func (p *Process) SetWait(wait time.Duration) {
	w := p.m.w
	w.Tell("the operator sets a wait of %v at %v", wait, p.m)
	w.wait, w.waitFrom = wait, w.now
	w.lastOrder++
	p.give(new(order), member.WaitOrder(tag.Wait{Number: w.lastOrder, Length: wait}))
}

// Release has a node send an owner's release to all keepers, or a thief's.
func (p *Process) Release(by *Owner, title string, below tag.Stamp, isStolen bool) *Ending {
	w := p.m.w
	e := &Ending{course: tag.Course{Owner: by.ID, Title: title}, below: below, at: w.now, isUnmeant: isStolen}
	w.Tell("%v releases %v below %d, stolen: %v", p.m, e.course, below, isStolen)
	e.release, w.endings = by.Release(title, below, w.Calendar().Add(p.m.ClockError)), append(w.endings, e)
	p.Repeat(e)
	return e
}

// Repeat sends a release again.
func (p *Process) Repeat(e *Ending) {
	p.m.w.clientsUntil = p.m.w.now + clientsLinger
	p.accept(func(now peer.Time) { p.Storage.Freeing.Send(now, e.release, func(peer.Time, int, int, error) {}) })
}

// Close hands a node the operator's order to retire a course.
func (p *Process) Close(course tag.Course) *Ending {
	w := p.m.w
	w.Tell("the operator closes %v at %v", course, p.m)
	e := &Ending{course: course, at: w.now, isUnmeant: true}
	w.endings, w.lastOrder = append(w.endings, e), w.lastOrder+1
	p.give(new(order), member.ClosureOrder(tag.Closure{Course: course, Number: w.lastOrder}))
	return e
}

// Reopen undoes that.
func (p *Process) Reopen(course tag.Course) {
	p.m.w.Tell("the operator reopens %v at %v", course, p.m)
	p.m.w.lastOrder++
	p.void(member.ClosureOrder(tag.Closure{Course: course, Number: p.m.w.lastOrder, Undone: true}), func(e *Ending) bool { return e.below == 0 && e.course == course })
}

// Rekey gives an owner a new key, which voids the releases of its old ones.
func (p *Process) Rekey(o *Owner) {
	p.m.w.Tell("the operator gives %v a new key at %v", o.ID, p.m)
	o.keys++
	o.drawKey()
	p.void(member.RekeyOf(o.ID, o.keys, o.Key), func(e *Ending) bool { return e.below > 0 && e.course.Owner == o.ID })
}

// RevokeOwner voids all its releases. It is to sign no more.
func (p *Process) RevokeOwner(o *Owner) {
	p.m.w.Tell("the operator revokes %v at %v", o.ID, p.m)
	p.void(member.Revocation(o.ID), func(e *Ending) bool { return e.below > 0 && e.course.Owner == o.ID })
}

// void gives an order that stops some endings. The operator is told that it has succeeded once this node has it, as by the commands.
func (p *Process) void(signed member.Order, voids func(*Ending) bool) {
	w, o := p.m.w, new(order)
	p.give(o, signed)
	for _, e := range w.endings {
		if voids(e) {
			e.voids = append(e.voids, o)
			if e.voidedAt == 0 && p.m.hasOrder(o) {
				e.voidedAt = w.now
			}
		}
	}
}

// hasEnded reports whether a tag that was given at some time has been dead for the whole wait. An order that voids an ending
// counts if it had succeeded by then, however few nodes have it. One that comes later may or may not save a blob.
func (w *World) hasEnded(t tag.Tag, given time.Duration, counts func(*Ending) bool) bool {
	return w.wait > 0 && slices.ContainsFunc(w.endings, func(e *Ending) bool {
		end := max(e.at, given, w.waitFrom) + w.wait
		return e.covers(t) && counts(e) && w.now >= end && (e.voidedAt == 0 || e.voidedAt > end)
	})
}

func (e *Ending) stands() bool { return len(e.voids) == 0 }

func (w *World) anyEnding(*Ending) bool { return !w.MustKeepAll }

func (w *World) haveEnded(tags tag.Set, given time.Duration, counts func(*Ending) bool) bool {
	return !tags.IsPermanent() && !slices.ContainsFunc(tags.Tags(), func(t tag.Tag) bool { return !w.hasEnded(t, given, counts) })
}

// An Edition relies on its blobs, whatever their tags, until the wait after its retirement is over.
type Edition struct {
	Blobs     []*Blob
	claim     tag.Claim
	began     time.Duration
	retiredAt time.Duration // or zero
}

// Publish notes an edition as acknowledged. Its publisher began to tag the blobs at some time.
func (w *World) Publish(claim tag.Claim, blobs []*Blob, began time.Duration) *Edition {
	w.Tell("the edition %v is acknowledged, with %v", claim, blobs)
	e := &Edition{Blobs: blobs, claim: claim, began: began}
	for _, b := range blobs {
		b.editions = append(b.editions, e)
	}
	return e
}

// Retire notes that a record has withdrawn the edition.
func (w *World) Retire(e *Edition) {
	if e.retiredAt == 0 {
		e.retiredAt = w.now
	}
}

// IsRetired reports whether one has.
func (e *Edition) IsRetired() bool { return e.retiredAt != 0 }

func (w *World) isLive(e *Edition) bool {
	isThreat := func(ending *Ending) bool { return ending.isUnmeant }
	return w.MustKeepAll || (e.retiredAt == 0 || w.now < e.retiredAt+w.wait) && !w.hasEnded(tag.Tag{Claim: e.claim}, e.began, isThreat)
}

// liveWants are what a blob must still be kept for.
func (b *Blob) liveWants() []want {
	wants := slices.DeleteFunc(slices.Clone(b.wants), func(wanted want) bool { return b.w.haveEnded(wanted.tags, wanted.began, b.w.anyEnding) })
	for _, e := range b.editions {
		if b.w.isLive(e) {
			wants = append(wants, want{tag.Nothing, e.began})
		}
	}
	return wants
}

// MayGo reports whether all who were promised a blob have retired it, and the wait is over.
func (b *Blob) MayGo() bool {
	return len(b.w.endings) > 0 && len(b.wants) > 0 && len(b.liveWants()) == 0
}

// countSince counts the times of an ascending list from some time on.
func countSince(times []time.Duration, since time.Duration) int {
	first, _ := slices.BinarySearch(times, since)
	return len(times) - first
}

// mayFree reports whether the tags of a machine's copy have all been dead for the wait, by endings that no order on its disk voids.
func (m *Machine) mayFree(tags tag.Set) bool {
	return !m.w.MustKeepAll && m.w.haveEnded(tags, 0, func(e *Ending) bool { return !slices.ContainsFunc(e.voids, m.hasOrder) })
}

// judgeFreeing is told of a dead copy that has gone and left too few for a blob that is to stay. If the blob is wanted, that may only be
// a copy which has missed a tag that three others have. Those that faults took just now count, but never in place of the last sound copy.
func (w *World) judgeFreeing(by *Machine, b *Blob, wasSound bool, since time.Duration) {
	const promised = 3
	w.FreedCopies++
	if b.wasFreed = true; b.TakenDown() {
		return
	}
	for _, wanted := range b.liveWants() {
		if wasSound && b.Sound == 0 {
			w.Break(OnlyTheDeadGo, "%v freed the last sound copy of %v, which is wanted since %.3f s for %v", by, b, wanted.began.Seconds(), wanted.tags)
		}
		if b.keptFor(wanted.tags, max(since, wanted.began)) < promised {
			w.Break(OnlyTheDeadGo, "%v freed %v, which is wanted since %.3f s for %v, and left it on %v", by, b, wanted.began.Seconds(), wanted.tags, b.holders)
		}
	}
}

// judgeFreedAnswer is given what the blob was wanted for when the get began. If any of that still holds, it may not be called freed.
func (w *World) judgeFreedAnswer(m *Machine, b *Blob, wants []want, err error) {
	if !errors.Is(err, env.ErrFreed) {
		return
	}
	holds := func(wanted want) bool { return slices.Contains(wants, wanted) }
	if len(w.endings) == 0 || w.wait == 0 || slices.ContainsFunc(b.liveWants(), holds) {
		w.Break(OnlyTheDeadGo, "%v said that %v was freed, which is wanted, and on %v", m, b, b.holders)
	}
}

// DueOn lists the running machines that should free a blob. There are none while any of them has a tag that lives or is void.
// A machine that was written off may have been restored from before the blob was tagged again, so only later endings count for its copy.
func (b *Blob) DueOn() (due []*Machine) {
	for _, m := range b.holders {
		if !m.Running() {
			continue
		}
		if !b.w.haveEnded(m.tagsOf(b), 0, (*Ending).stands) {
			return nil
		}
		orders := m.orders()
		if b.w.haveEnded(m.tagsOf(b), 0, func(e *Ending) bool { return e.stands() && !writesOff(orders, m.ID, e.at, b.w.now) }) {
			due = append(due, m)
		}
	}
	return due
}

// IsPermanent reports whether a copy of a blob has lost its tags, or has too many.
func (b *Blob) IsPermanent() bool {
	return slices.ContainsFunc(b.holders, func(m *Machine) bool { return m.Running() && m.tagsOf(b).IsPermanent() })
}

// HasLostItsMark reports whether faults have taken every disk that had synced the record which says that a blob was freed.
func (b *Blob) HasLostItsMark() bool {
	isWhole := func(r recorder) bool { return countSince(r.mishaps, r.latest) == 0 }
	return len(b.markers) > 0 && !slices.ContainsFunc(b.markers, isWhole)
}

// WasFreed reports whether any of its copies ever was.
func (b *Blob) WasFreed() bool { return b.wasFreed }

// Releases lists those that nothing has voided.
func (w *World) Releases() []*Ending {
	return slices.DeleteFunc(slices.Clone(w.endings), func(e *Ending) bool { return e.below == 0 || !e.stands() })
}
