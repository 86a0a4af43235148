// Package freeing knows which copies nobody seems to want any more. It deletes none: see IsOff, and docs/design/space.md.
//
// Owners' releases and the operator's closures end tags (book.go). Releases go to all keepers (spread.go).
// A sweep takes the dead tags out of the charges (sweep.go).
//
// No calendar decides anything here. A keeper counts a wait in its own running time, which a wrong clock cannot advance.
package freeing

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/inventory"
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
	// Warranted reports whether a member asks for the operator.
	Warranted(now peer.Time, member ring.ID, warrant []byte) bool
}

// noAuthority has released nothing.
type noAuthority struct{}

func (noAuthority) Released(member.Release) bool              { return false }
func (noAuthority) Honours(member.Certificate) bool           { return false }
func (noAuthority) IsRevoked(ring.ID) bool                    { return false }
func (noAuthority) Warranted(peer.Time, ring.ID, []byte) bool { return false }

// Parts is what freeing works with.
type Parts struct {
	*env.Env
	Log       *wal.Log
	Inventory *inventory.Inventory
	Role      *role.Role
	Directory *directory.Directory
}

// Service is one node's part.
type Service struct {
	Parts
	// Authority is to be set before the start.
	Authority Authority

	book
	beatAt      peer.Time
	longestWait time.Duration // of all that were signed
	signed      tag.Wait      // the latest, which machines with an earlier program obey
	comparison  comparison
	sweep       sweep
}

// IsOff has every wait count as "never", whoever signed it and when. It gains that no wanted copy is deleted, since tags on
// copies cannot show that nobody wants a blob. Turn freeing on once a deletion is a proof: see journal/bugs/freeing-deleted-live-files.md.
const IsOff = true

// New begins to serve.
func New(parts Parts) *Service {
	s := &Service{Parts: parts, Authority: noAuthority{}, book: newBook(parts.Log)}
	s.Log.Attach(&s.book)
	rpc.Handle(s.Calls, rpc.Release, s.serveReleases)
	rpc.Handle(s.Calls, rpc.Releases, s.serveComparison)
	rpc.Handle(s.Calls, rpc.Pending, s.servePending)
	return s
}

// Beat is the upkeep of a node that may store.
func (s *Service) Beat(now peer.Time) {
	if ran := now - s.beatAt; s.wait.Length > 0 && s.beatAt != 0 && ran <= budget.Call { // any longer is a sleep, or a jump of the clock
		s.advance(ran)
	}
	s.beatAt = now
	s.dropVoid()
	s.advanceSweep(now)
	if s.longestWait > 0 {
		s.compare(now)
	}
}

// IsDead reports whether all the tags of this node's copy have ended. That is no proof that nobody wants the blob. Notes never end.
func (s *Service) IsDead(key blob.Key) bool {
	return !key.IsNote() && !s.isEmpty() && s.Inventory.Has(key) && s.judge(s.Inventory.Tags(key)).isDead
}

// MayHaveFreed reports whether a wait was ever signed, under which an earlier program may have freed blobs.
func (s *Service) MayHaveFreed() bool { return s.longestWait > 0 }

// Wait is the order that is in force.
func (s *Service) Wait() tag.Wait { return s.wait }

// UnheededWait is the length of a wait that is signed, and that this program does not obey.
func (s *Service) UnheededWait() time.Duration { return s.signed.Length - s.wait.Length }

// SetWait takes the operator's order. It is to be told of every such order, however old.
func (s *Service) SetWait(wait tag.Wait) {
	if wait.Outranks(s.signed) {
		s.signed = wait
	}
	if s.longestWait = max(s.longestWait, wait.Length); IsOff {
		wait.Length = 0
	}
	if s.lastOrder = max(s.lastOrder, wait.Number); wait.Outranks(s.wait) {
		s.wait = wait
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
