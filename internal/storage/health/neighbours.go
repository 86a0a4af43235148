package health

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/presence"
	"driftwood/internal/upkeep"
)

// A keeper knows first hand only of the labs that it has seen. So it takes over what its neighbours know of the others,
// or a lab that is off would be forgotten once all who saw it have been replaced.

const (
	// firstComparison leaves a new keeper's view time to fill.
	firstComparison = 3 * budget.Settle
	// comparisonBytes is about what one takes, with a few labs in its reply.
	comparisonBytes = 400
)

// neighbours are those that a keeper asks in turn, by their places in its view. It asks each at its start, and then once in a wordPeriod.
var neighbours = [...]int{1, -1, 2, -2}

// comparing is when the next of them is asked, and how many have been. callAt is for CallUnseen.
type comparing struct {
	compareAt, callAt peer.Time
	compared          int
}

// CompareLabs asks the next neighbour if that is due, and there is room.
func (s *Service) CompareLabs(now peer.Time) {
	if !s.Role.Current().Keeper || s.compareAt == 0 {
		s.compareAt, s.compared = now+firstComparison, 0
	}
	s.askReturned(now)
	if now < s.compareAt || s.Briefed != nil && !s.Briefed(now) || !s.Ceiling.Grant(now, upkeep.Routine, comparisonBytes) {
		return
	}
	view, place := s.Overlay.Keepers(), neighbours[s.compared%len(neighbours)]
	s.compareAt, s.compared = now+budget.Settle/2, s.compared+1
	if s.compared >= len(neighbours) {
		s.compareAt = now + wordPeriod/time.Duration(len(neighbours))
	}
	if count := len(view.List); count > 1 {
		s.compareWith(now, view.List[(view.Index(s.Self.ID)+count+place)%count].Contact)
	}
}

// askReturned compares with the last lab to have come back, once the view has settled, if another that stays on is still away.
// It may have seen that one drain while this node was cut off.
func (s *Service) askReturned(now peer.Time) {
	labs := &s.Directory.Labs
	if labs.Returned.ID == 0 || now-labs.ReturnedAt < budget.Settle {
		return
	}
	isAway := func(lab presence.Lab) bool {
		return lab.LeftAt != 0 && !lab.Empty && !lab.Nightly && !lab.Laptop && !s.Index.IsGivenUp(lab.ID)
	}
	if !slices.ContainsFunc(labs.Saved(), isAway) {
		labs.Returned = peer.Contact{}
	} else if s.Ceiling.Grant(now, upkeep.Routine, comparisonBytes) {
		s.compareWith(now, labs.Returned)
		labs.Returned = peer.Contact{}
	}
}

func (s *Service) compareWith(now peer.Time, to peer.Contact) {
	rpc.Call(s.Calls, now, to, rpc.Tally, inquiry{seats: ring.Whole, compares: true}, func(now peer.Time, m statement, reply rpc.Reply) {
		s.Calls.Wasted(now, reply.Cost)
		s.adopt(m)
	})
}

// adopt takes the words on labs around here that are news.
func (s *Service) adopt(m statement) {
	for _, id := range slices.Sorted(maps.Keys(m.survivors)) {
		if m.survivors[id] >= s.Index.Orders.Gone[id] {
			s.Index.NoteAlive(id)
		}
	}
	for _, lab := range m.words {
		_, keeps := s.Directory.InView(lab.ID)
		own, known := s.Directory.Labs.Find(lab.ID)
		isNews := !known || lab.At > own.At && (lab.Empty != own.Empty || lab.Laptop)
		if isNews && !keeps && lab.ID != s.Self.ID && s.Overlay.Keepers().Arc.Contains(lab.ID) {
			s.Directory.Labs.Note(lab)
		}
	}
}
