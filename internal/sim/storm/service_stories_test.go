package storm

import (
	"testing"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// Ids are random, so once in a long while all of a small fleet's lie close together.
func TestKeepersThatAllLieOnAThirdOfTheRingKeepTheRestToo(t *testing.T) {
	s := story(t, shape{})
	for i := range ring.ID(16) {
		m := s.AddWithID(1+i*(1<<64/48), whole.Spec{Campus: int(i % 4), AlwaysOn: true}, s.Machines[:min(len(s.Machines), landmarks)]...)
		m.Start()
		s.Run(20 * time.Millisecond)
	}
	s.Run(15 * time.Second)
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
}

// Each has led for a moment behind a cut, and has made a proposal that nobody else has seen.
func TestTwoFollowersWithProposalsOfTheirOwnAreBothHeard(t *testing.T) {
	s := story(t, shape{Size: 4, Campuses: 1, AlwaysOn: 1})
	for i, m := range s.Machines[:2] {
		index := m.Process.Storage.Index
		lone := quorum.Config{
			ConfigID: quorum.ConfigID{Epoch: 100, Nonce: uint32(1 + i), Line: uint32(1 + i)},
			Members:  []quorum.Member{index.Member, s.Machines[2].Process.Storage.Index.Member, s.Machines[3].Process.Storage.Index.Member},
		}
		led := partition.At(s.Machines[3].ID)
		index.Amend(partition.Span{First: led, Last: led}, func(h quorum.History) quorum.History { return h.With(lone) })
	}
	s.Run(70 * time.Second) // the leader asks once a minute
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
}

// Disks fill one after another, and the last three machines that can write must not become the only members.
func TestOneDeathWhileMostDisksAreFullLeavesNoDoubt(t *testing.T) {
	s := story(t, shape{Size: 8, Campuses: 3, AlwaysOn: 1})
	for _, m := range s.Machines[3:] {
		m.DiskFails = true
		s.putSome(20)
		s.Run(15 * time.Second)
	}
	s.Run(time.Minute)
	s.Machines[2].Destroy()
	s.Run(20 * time.Second)
	each(s.Machines, func(m *whole.Machine) { m.DiskFails = false })
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
}
