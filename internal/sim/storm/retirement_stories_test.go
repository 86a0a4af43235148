package storm

import (
	"errors"
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// In these stories lists with a full margin have just replaced others, which could not bear the loss of a campus and
// two machines. If all who know that one is retired are lost, it is waited for again, and for ever.

func TestAListWithLessMarginStaysRetiredWhenACampusIsLost(t *testing.T) {
	campuses(t, []int{14, 5}, func(t *testing.T, s *storm) {
		for range 5 {
			s.Add(whole.Spec{AlwaysOn: true, Campus: 2}, s.Machines[:landmarks]...).Start()
		}
		s.loseThoseWhoKnow()
	})
}

func TestAListWithDeadMembersStaysRetiredWhenACampusIsLost(t *testing.T) {
	campuses(t, []int{12, 5, 7}, func(t *testing.T, s *storm) {
		each(s.onCampus(2)[5:], destroy)
		s.loseThoseWhoKnow()
	})
}

// The new lists have a margin of one. In the old ones the dead machine and the campus are a quorum.
func TestAListWithOneDeadMemberStaysRetiredWhenACampusOfBarelySpreadKeepersIsLost(t *testing.T) {
	campuses(t, []int{5, 5, 2}, func(t *testing.T, s *storm) {
		s.onCampus(0)[1].Destroy()
		s.demand(PutsWork, s.Await(5*time.Minute, func() error {
			if !s.Settled() {
				return errors.New("the old lists are not replaced")
			}
			return nil
		}))
		s.Run(5 * time.Second)
		each(s.onCampus(1), destroy)
		s.Run(10 * time.Second)
		s.demand(NoOperator, s.Await(serviceTime, s.checkService))
	})
}

func (s *storm) loseThoseWhoKnow() {
	s.demand(PutsWork, s.Await(serviceTime, func() error {
		if s.Lists().Margin() < 3 || !s.Settled() {
			return errors.New("the old lists are not replaced")
		}
		return nil
	}))
	s.Run(5 * time.Second) // less than a leader takes to call of its own accord
	each(s.worstLoss(), destroy)
	s.Run(10 * time.Second)
	s.demand(NoOperator, s.Await(serviceTime, s.checkService))
}

// worstLoss is a campus and two machines without which the rest could not retire an old list, if there are such.
func (s *storm) worstLoss() (lost []*whole.Machine) {
	keepers := s.Keepers()
	for _, leader := range keepers {
		vote := func(m *whole.Machine) quorum.Vote { return m.Process.Storage.Index.Vote(partition.At(leader.ID)) }
		byKnowledge := slices.SortedStableFunc(slices.Values(keepers), func(a, b *whole.Machine) int {
			return len(vote(a).History.Active) - len(vote(b).History.Active)
		})
		for campus := range s.Campuses {
			others := slices.DeleteFunc(slices.Clone(byKnowledge), func(m *whole.Machine) bool { return m.Campus == campus })
			lost = slices.Concat(s.onCampus(campus), others[:2])
			var rest quorum.Tally
			for _, m := range others[2:] {
				rest.Add(vote(m))
			}
			if !rest.Covered() {
				return lost
			}
		}
	}
	return lost
}
