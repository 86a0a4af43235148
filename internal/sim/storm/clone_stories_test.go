package storm

import (
	"errors"
	"slices"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// The clone counts only as an heir. With two dead members that leaves a quorum unheard, until the original speaks.
func TestAMemberIsAskedThoughItsCloneHasHandedOff(t *testing.T) {
	s := story(t, shape{Size: 30, Campuses: 1, AlwaysOn: 1})
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	keepers := s.Keepers()
	listed, original := keepers[1:1+peer.WindowSize], keepers[27]
	span := partition.LedFrom(partition.ID(keepers[0].ID>>48)+1, listed[0].ID)
	old := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}, Open: true, Inherited: 1, Heirs: []uint32{1}}
	cloned := original.Process.Storage.Index.Member
	old.Members = []quorum.Member{cloned, {ID: 1, Campus: cloned.Campus}, {ID: 2, Campus: cloned.Campus}}
	next := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1001}, Open: true}
	for _, m := range listed {
		next.Members = append(next.Members, m.Process.Storage.Index.Member)
	}
	old.Members = append(old.Members, next.Members[:6]...)
	each(append(slices.Clone(listed), original), func(m *whole.Machine) {
		m.Process.Do(func(peer.Time) {
			m.Process.Storage.Index.Amend(span, func(quorum.History) quorum.History { return quorum.Found(old).With(next) })
		})
	})
	s.demand(PutsWork, s.Await(serviceTime, func() error {
		if listed[0].Process.Storage.Index.Vote(span.First).History.Knows(old.ConfigID) {
			return errors.New("the old configuration is not retired")
		}
		return nil
	}))
}
