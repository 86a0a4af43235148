package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// A node that is being cut off may make a proposal that nobody else hears of, and so nobody can confirm.
func TestADrainEndsDespiteAProposalThatNobodyBelieves(t *testing.T) {
	s := story(t, shape{Size: 8, Campuses: 3, AlwaysOn: 1})
	going := s.Machines[7]
	lone := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}}
	for _, m := range s.Machines[5:] {
		lone.Members = append(lone.Members, m.Process.Storage.Index.Member)
	}
	going.Process.Do(func(peer.Time) { going.Process.Storage.Role.Resting = true }) // a leader is taken on its word
	s.Run(30 * time.Second)
	going.Process.Do(func(peer.Time) {
		going.Process.Storage.Index.Amend(partition.Everything, func(h quorum.History) quorum.History { return h.With(lone) })
	})
	s.drainAll([]*whole.Machine{going})
	s.demand(PutsWork, s.checkService())
}

// Those who are away may have made a proposal with the draining machine in it. It cannot know until they are back.
func TestADrainWaitsWhileAnOldListIsInDoubt(t *testing.T) {
	s := story(t, shape{Size: 12, Campuses: 3, AlwaysOn: 1})
	away := slices.Clone(s.Machines[7:])
	each(away, kill)
	s.Run(30 * time.Second)
	newcomer := s.newcomer()
	s.Run(30 * time.Second)
	newcomer.Process.Drain()
	if s.Run(time.Minute); newcomer.Process.Drained() {
		t.Fatal("it calls itself drained")
	}
	each(away, start)
	s.drainAll([]*whole.Machine{newcomer})
}

// If only a leader knew that it has handed off, the loss of that one would turn the drained machine into a dead one.
// The last members to reply are often told anyway, but not if the leader still has the old list for other partitions.
func TestADrainedMachineIsNotMissedWithoutItsLeader(t *testing.T) {
	s := story(t, shape{Size: 32, Campuses: 4, AlwaysOn: 1})
	s.Run(70 * time.Second)
	keepers := s.Keepers()
	leader, going := keepers[1], keepers[24]
	led, member := partition.At(leader.ID), going.Process.Storage.Index.Member
	index, other := leader.Process.Storage.Index, partition.At(keepers[2].ID)
	successor := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}, Members: []quorum.Member{{ID: 1}, {ID: 2}, {ID: 3}}, Open: true}
	index.Amend(partition.Span{First: other, Last: other}, func(quorum.History) quorum.History { return index.Vote(led).History.With(successor) })
	s.drainAll([]*whole.Machine{going})
	told := func(m *whole.Machine) bool {
		return m.Campus != leader.Campus && !m.Process.Storage.Index.Vote(led).History.Awaits(member)
	}
	if !slices.ContainsFunc(keepers[2:24], told) {
		t.Errorf("all the members off their leader's campus still wait for %v", going)
	}
}

// Storm 702331. No leader believes the one that has the proposal, and without it and the draining machine only three are left.
func TestADrainEndsInASmallFleetDespiteAnothersProposalThatNobodyBelieves(t *testing.T) {
	university(t, 5, 1, func(t *testing.T, s *storm) {
		keepers := s.Keepers()
		going, teller := keepers[0], keepers[1]
		lone := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}}
		for _, m := range keepers[1:4] {
			lone.Members = append(lone.Members, m.Process.Storage.Index.Member)
		}
		led := partition.At(keepers[4].ID)
		teller.Process.Do(func(peer.Time) {
			teller.Process.Storage.Index.Amend(partition.Span{First: led, Last: led}, func(h quorum.History) quorum.History { return h.With(lone) })
		})
		s.drainAll([]*whole.Machine{going})
		s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	})
}
