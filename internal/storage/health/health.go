// Package health sums up the state of all keepers and blobs, when somebody asks. Until then it sends nothing.
//
// The question goes down a fixed tree over arcs of the ring (tree.go). At its leaves each keeper audits the partitions that it leads
// (audit.go), by asking those who hold their blobs (holder.go). Every answer is kept for a while, so the fleet does the same work
// for one asker as for thousands. docs/design/replication.md has the model.
package health

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/presence"
	"driftwood/internal/storage/reconfig"
	"driftwood/internal/storage/role"
)

// Parts is what the summing works with.
type Parts struct {
	*env.Env
	Index     *keyindex.Index
	Inventory *inventory.Inventory
	Partners  *partners.Table
	Directory *directory.Directory
	Reconfig  *reconfig.Reconfigurer
	Role      *role.Role
	// Reserve is the room in the store that puts may not take.
	Reserve func() int64
	// MayHaveFreed, if set, reports whether the operator has ever let dead copies go.
	MayHaveFreed func() bool
	// Stranded is this node's part of the count of stranded blobs.
	Stranded func() int
}

// Machine is what only the host knows.
type Machine struct {
	Version  string
	Troubles []string // their codes
	Campuses map[peer.Campus]string
}

// Service is one node's part.
type Service struct {
	Parts
	// Machine and Warranted are for the host to replace. The latter reports whether a member asks for the operator.
	Machine   func(peer.Time) Machine
	Warranted func(now peer.Time, member ring.ID, warrant []byte) bool

	sums    map[question]*kept
	holders []peer.Contact // of this node's partitions, at the last audit
	muster  muster
	comparing
	leave
}

// New begins to serve.
func New(parts Parts) *Service {
	s := &Service{Parts: parts, Machine: func(peer.Time) Machine { return Machine{} }, sums: map[question]*kept{}}
	s.Warranted = func(peer.Time, ring.ID, []byte) bool { return false }
	rpc.Handle(s.Calls, rpc.Losses, s.serveLosses)
	rpc.Handle(s.Calls, rpc.Health, s.serveSum)
	rpc.Handle(s.Calls, rpc.Tally, s.serveTally)
	return s
}

// shelfLife is how long the fleet's sum is reused. It grows with the work of an audit, so that a small fleet's is nearly live.
func (s *Service) shelfLife() time.Duration {
	const copiesPerAnswer = 4096
	work := len(s.Overlay.Keepers().List) + s.Inventory.Len()/copiesPerAnswer
	return min(max(time.Duration(work)*budget.Answer, budget.Call), longestLife)
}

// sumSelf describes this keeper, the partitions that it audits, and the machines that are missing between it and the keeper before.
func (s *Service) sumSelf(now peer.Time, done func(peer.Time, Sum)) {
	view := s.Overlay.Keepers()
	i := view.Index(s.Self.ID)
	if i == len(view.List) || view.List[i].ID != s.Self.ID {
		done(now, Sum{})
		return
	}
	own := ring.Arc{First: view.Arc.First, Last: s.Self.ID}
	if i > 0 || view.Arc.IsWhole() {
		own.First = view.List[(i+len(view.List)-1)%len(view.List)].ID + 1
	}
	var arcs []ring.Arc
	led := 0
	for _, span := range placement.Audited(view, s.Self.ID) {
		arcs, led = append(arcs, span.Arc()), led+span.Len()
	}
	s.newAudit(now, own).run(now, arcs, func(now peer.Time, a *audit) {
		sum := s.describe(now, a)
		if !a.refused {
			sum.Blobs, sum.Freed, sum.Partitions = a.blobs, a.freed, max(0, int64(led)-a.unaudited)
		}
		if s.Reconfig.Starting() {
			sum.Starting = int64(led)
		}
		s.holders = a.holding()
		done(now, sum)
	})
}

// NoRoom is the trouble of a keeper that would refuse a lecturePart, which is the largest blob that publishing makes.
const NoRoom, lecturePart = "no-room", 4 << 20

func (s *Service) troubles(codes []string) (groups Groups) {
	for _, code := range codes {
		groups = groups.plus(Groups{{code, 1, []ring.ID{s.Self.ID}}})
	}
	return groups
}

func (s *Service) describe(now peer.Time, a *audit) Sum {
	machine, waits := s.Machine(now), s.Reconfig.Stats()
	used, limit := s.Bodies.Space()
	own := Campus{ID: s.Self.Campus, Name: s.Self.CampusName, Keepers: 1, Used: used, Limit: limit}
	own.Versions = Groups{{Name: machine.Version, Count: 1}}
	sum := Sum{Campuses: []Campus{own}, RefusingPuts: int64(waits.RefusingPuts), InDoubt: int64(waits.InDoubt), AwaitingVouch: int64(waits.AwaitingVouch)}
	if limit -= s.Reserve(); limit-used < min(lecturePart, limit/2) || limit == 0 || !s.Bodies.Writable() {
		machine.Troubles = append(machine.Troubles, NoRoom)
	}
	sum.Troubles, sum.Stranded = s.troubles(machine.Troubles), int64(s.Stranded())
	for _, m := range a.missed {
		said := a.spoken[m.ID]
		switch _, keeps := s.Directory.InView(m.ID); {
		case said.hasResigned && !said.unreadable:
			sum.add(Sum{Resigned: []peer.Info{{Contact: m.Contact, Campus: m.Campus}}})
			continue
		case m.Laptop:
			continue
		case said.isLab && !keeps:
			m.State = presence.RestingIf(said.handedOver)
		case !a.isSilent(m.ID) || a.words[m.ID].Empty:
			continue
		}
		campus := Campus{ID: m.Campus, Name: machine.Campuses[m.Campus], Closed: 1, Dark: m.State == presence.Away}
		if m.State != presence.Resting {
			campus.Closed, campus.Down = 0, Group{Count: 1, Some: []ring.ID{m.ID}}
		}
		sum.add(Sum{Campuses: []Campus{campus}, Troubles: said.troubles})
	}
	return sum
}
