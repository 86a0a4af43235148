// Package freeing deletes the copies that nobody wants any more. docs/design/space.md has the rules, and tag/model checks them.
//
// Owners' releases and the operator's closures end tags (book.go). Releases go to all keepers (spread.go).
// A sweep finds the copies whose tags are all dead (sweep.go), and once their wait is over their holders free them together (round.go).
//
// No calendar decides anything here. A keeper counts a wait in its own running time, which a wrong clock cannot advance.
package freeing

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/antientropy"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/role"
	"driftwood/internal/storage/wal"
	"driftwood/internal/tag"
)

// Authority is what freeing needs to know of the network's keys and orders.
type Authority interface {
	// Released is member.Network.Released.
	Released(member.Release) bool
	// Honours reports whether, by the orders so far, a member is not revoked and this is its key.
	Honours(member.Certificate) bool
	IsRevoked(ring.ID) bool
	// OrdersAt is when this node last asked another for orders, and lacked none. It is zero while it may be behind.
	OrdersAt(now peer.Time) peer.Time
	// Warranted reports whether a member asks for the operator.
	Warranted(now peer.Time, member ring.ID, warrant []byte) bool
}

// noAuthority has released nothing.
type noAuthority struct{}

func (noAuthority) Released(member.Release) bool              { return false }
func (noAuthority) Honours(member.Certificate) bool           { return false }
func (noAuthority) IsRevoked(ring.ID) bool                    { return false }
func (noAuthority) OrdersAt(peer.Time) peer.Time              { return 0 }
func (noAuthority) Warranted(peer.Time, ring.ID, []byte) bool { return false }

// Parts is what freeing works with.
type Parts struct {
	*env.Env
	Log       *wal.Log
	Inventory *inventory.Inventory
	Index     *keyindex.Index
	Partners  *partners.Table
	Relay     *antientropy.Relay
	Role      *role.Role
	Directory *directory.Directory
	// Heed is repair.Repairer.Heed.
	Heed func(peer.Time, blob.Key)
	// InDoubt reports whether so many of this keeper's fellows are out of reach that an order might be too.
	InDoubt func() bool
}

// Service is one node's part.
type Service struct {
	Parts
	// Authority is to be set before the start.
	Authority Authority
	// Freed counts the copies that this run has deleted.
	Freed int64

	book
	startedAt, beatAt peer.Time
	steadyFrom        peer.Time                 // since when it has been a keeper that is in no doubt, or peer.Never
	judgeAt           peer.Time                 // when that is next looked at
	wasEarly          bool                      // it has asked for consent in this run, and the wait was not over
	unjudged          keyset.Table[keyset.None] // the copies that publishers have tagged while it was catching up
	longestWait       time.Duration             // of all that were signed
	comparison        comparison
	sweep             sweep
	search            search
}

const (
	// grace follows each wait, so that an order which was given within it has reached the nodes that are asked for orders.
	grace = 5 * time.Second
	// A holder asks for consent after askAfter, by when the others have compared orders too. By the calendar alone it asks later still.
	askAfter, presumeAfter = grace + 7*time.Second, 4 * grace
	// longestCatchUp is how long after its start a node allows that it has yet to hear of a release.
	longestCatchUp = 5 * budget.Refresh
)

// IsOff has every wait count as "never", whoever signed it and when. It gains that no wanted copy is deleted, since the rule
// here takes silence for consent. Turn freeing on once a deletion is a proof: see journal/bugs/freeing-deleted-live-files.md.
const IsOff = true

// New begins to serve.
func New(parts Parts) *Service {
	s := &Service{Parts: parts, Authority: noAuthority{}, book: newBook(parts.Log), steadyFrom: peer.Never}
	s.Log.Attach(&s.book)
	s.Inventory.Claimed, s.Partners.Expiry = s.claimed, s
	rpc.Handle(s.Calls, rpc.Release, s.serveReleases)
	rpc.Handle(s.Calls, rpc.Releases, s.serveComparison)
	rpc.Handle(s.Calls, rpc.Pending, s.servePending)
	rpc.Handle(s.Calls, rpc.Consent, s.serveConsent)
	rpc.Handle(s.Calls, rpc.Free, s.serveFree)
	return s
}

// Beat is the upkeep of a node that may store. It does nothing until the operator has set a wait.
func (s *Service) Beat(now peer.Time) {
	ran := now - s.beatAt
	if s.beatAt = now; s.startedAt == 0 {
		s.startedAt, ran = now, 0
	}
	s.dropVoid()
	if s.advanceSweep(now); s.longestWait > 0 {
		s.compare(now)
	}
	if s.wait.Length == 0 {
		s.steadyFrom = peer.Never
		return
	}
	if ran <= budget.Call { // any longer is a sleep, or a jump of the clock
		s.advance(ran)
	}
	s.judgeClaims()
	if s.isEmpty() {
		s.steadyFrom = peer.Never
	} else {
		s.judgeSelf(now)
	}
	if s.Role.CopiesCount() {
		s.seek(now)
	}
}

func (s *Service) judgeSelf(now peer.Time) {
	if now < s.judgeAt {
		return
	}
	s.judgeAt = now + budget.Call
	if s.steadyFrom = min(s.steadyFrom, now); !s.Role.Current().Keeper || s.InDoubt() {
		s.steadyFrom = peer.Never
	}
}

// isOver is this keeper's own word that the wait of some dead tags has ended, and that no order which was given within it says otherwise.
func (s *Service) isOver(now peer.Time, f fate) bool {
	return f.isDead && s.hasWaited(now, f.age) && s.Authority.OrdersAt(now)-grace >= s.steadyFrom
}

// hasWaited reports whether something of some age had had its wait when this node last asked for orders.
func (s *Service) hasWaited(now peer.Time, age time.Duration) bool {
	ordersAt := s.Authority.OrdersAt(now)
	return s.wait.Length > 0 && ordersAt != 0 && age-(now-ordersAt) >= s.wait.Length+grace
}

// lateness is how long ago a copy got a tag that was dead already, if that tag still waits.
func (s *Service) lateness(now peer.Time, key blob.Key) (age time.Duration, isLate bool) {
	if _, is := s.unjudged.Get(key); is {
		return 0, true
	}
	since, is := s.late.Get(key)
	age = s.odometer - time.Duration(since)
	return age, is && !s.hasWaited(now, age)
}

// fateOf is that of this node's copy. Notes are never freed.
func (s *Service) fateOf(key blob.Key) fate {
	if key.IsNote() || s.isEmpty() || !s.Inventory.Has(key) {
		return fate{}
	}
	if f := s.judge(s.Inventory.Tags(key)); !s.wasRestored(key, f) {
		return f
	}
	return fate{}
}

// isDue reports whether it is worth asking the other holders to free a copy. A keeper that was switched off has counted
// too little of the wait, so it also goes by the calendar and by the key's record. Those only make it ask.
func (s *Service) isDue(now peer.Time, key blob.Key) bool {
	f := s.fateOf(key)
	if _, isLate := s.lateness(now, key); !f.isDead || isLate || s.wait.Length == 0 {
		return false
	}
	return f.age >= s.wait.Length+askAfter || s.isRecordedFreed(key) ||
		!f.isDoubted && s.Wall(now).Sub(time.UnixMilli(f.signed)) >= s.wait.Length+presumeAfter
}

func (s *Service) isRecordedFreed(key blob.Key) bool {
	record, _ := s.Index.Get(key)
	return record.IsFreed()
}

// Spares reports whether repair is to leave a blob and its record alone, since it is freed or is about to be.
// It is given all the copies that repair counts. While one is out of reach nothing is freed, so the blob is repaired.
func (s *Service) Spares(key blob.Key, copies []placement.Copy) bool {
	if s.wait.Number == 0 || s.Role.Draining { // a drain must not wait for a holder that is down, or that objects
		return false
	}
	if s.isRecordedFreed(key) {
		mayLackRelease := s.wait.Length > 0 && !s.hasCaughtUp() && s.beatAt-s.startedAt < longestCatchUp
		return s.isUnwanted(s.beatAt, key) || mayLackRelease && !s.Inventory.Tags(key).IsPermanent()
	}
	// A keeper that has been off finds the others' copies gone. It must ask before it replaces them, unless its calendar has proved wrong.
	mayBeFreed := !s.wasEarly && (s.mayAsk() || s.beatAt-s.startedAt < 2*budget.Settle)
	return allAnswer(copies) && s.isDue(s.beatAt, key) && (mayBeFreed || s.isOver(s.beatAt, s.fateOf(key)))
}

// mayAsk is false for a keeper that is in doubt, since its fellows would be too.
func (s *Service) mayAsk() bool { return s.steadyFrom != peer.Never || !s.Role.Current().Keeper }

// IsFreeing implements partners.Expiry.
func (s *Service) IsFreeing() bool { return s.wait.Length > 0 }

// MayHaveFreed reports whether a wait was ever signed, under which an earlier program may have freed blobs.
func (s *Service) MayHaveFreed() bool { return s.longestWait > 0 }

// HadDeadTags implements partners.Expiry.
func (s *Service) HadDeadTags(key blob.Key) bool {
	return !key.IsNote() && slices.ContainsFunc(s.Inventory.Tags(key).Tags(), func(t tag.Tag) bool {
		t.Stamp = 1
		return s.judgeTag(t).isDead
	})
}

// claimed begins a copy's wait anew if a publisher gives it a tag that is dead already, as an upload with an old stamp does.
// Any other tag's wait begins later anyway, when its release comes. A node that is catching up finds out later which is which.
func (s *Service) claimed(key blob.Key, tags tag.Set) (isLogged bool) {
	if key.IsNote() || tags == tag.Nothing {
		return false
	}
	if !s.isEmpty() && s.judge(tags).isDead {
		s.setLate(key, s.odometer)
		return true
	}
	if s.IsFreeing() && !s.hasCaughtUp() {
		s.unjudged.Put(key, keyset.None{})
	}
	return false
}

func (s *Service) judgeClaims() {
	if s.unjudged.Len() == 0 || !s.hasCaughtUp() {
		return
	}
	for key := range s.unjudged.On(ring.Whole) {
		if s.fateOf(key).isDead {
			s.setLate(key, s.odometer)
		}
	}
	s.unjudged = keyset.Table[keyset.None]{}
}

// Wait is the order that is in force.
func (s *Service) Wait() tag.Wait { return s.wait }

// SetWait takes the operator's order. It is to be told of every such order, however old.
func (s *Service) SetWait(wait tag.Wait) {
	if s.longestWait = max(s.longestWait, wait.Length); IsOff {
		wait.Length = 0
	}
	if s.lastOrder = max(s.lastOrder, wait.Number); wait.Outranks(s.wait) {
		s.wait, s.search.nextAt = wait, 0
		s.revision++
	}
}

// Close takes the operator's order, given at the time issued. It is to be told of every such order, however old.
func (s *Service) Close(order tag.Closure, issued time.Time) {
	s.lastOrder = max(s.lastOrder, order.Number)
	s.close(order, issued.UnixMilli(), s.Authority.IsRevoked(order.Owner))
}

// Review is for each order that revokes a member, or gives it a new key. That voids its releases.
func (s *Service) Review(owner ring.ID) {
	s.voidUnless(owner, s.Authority.Honours)
	if s.Authority.IsRevoked(owner) {
		s.noteRevoked(owner)
	}
}

// LastClosure has the number of the last order about a course or all of its owner's, and is Undone unless either is in force.
func (s *Service) LastClosure(course tag.Course) tag.Closure {
	last := tag.Closure{Course: course, Undone: true}
	for _, about := range []tag.Course{course, {Owner: course.Owner}} {
		if c := s.closures[about]; c != nil {
			last.Number, last.Undone = max(last.Number, c.Number), last.Undone && !c.isInForce()
		}
	}
	return last
}
