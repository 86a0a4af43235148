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
