package storm

import (
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// overrule has a keeper claim that one configuration has retired all others.
func overrule(rogue *whole.Machine, pick func(quorum.History) quorum.Config) {
	rogue.Process.Do(func(peer.Time) {
		rogue.Process.Storage.Index.Amend(partition.Everything, func(h quorum.History) quorum.History { return quorum.Found(pick(h)) })
	})
}

// Both sides of a cut take puts, so neither may say 404. One keeper then claims that the far side has handed off.
func TestARogueKeeperBehindACutDeniesNothing(t *testing.T) {
	known.Issue(t, "does not exist")
	university(t, 13, 3, func(t *testing.T, s *storm) {
		near, far := s.Machines[:6], s.Machines[6:]
		s.isolate(near, time.Hour)
		s.Run(time.Minute)
		blobs := s.mustPut(far, 20)
		overrule(near[5], quorum.History.Current)
		s.denyNothing(t, near[:5], blobs)
		s.Run(2 * time.Minute)
		s.denyNothing(t, near[:5], blobs)
	})
}

// It claims so as the cut begins, while the others still take the far side to be there.
func TestARogueKeeperThatSeesACutFirstDeniesNothing(t *testing.T) {
	known.Issue(t, "does not exist")
	university(t, 13, 3, func(t *testing.T, s *storm) {
		near, far := s.Machines[:6], s.Machines[6:]
		forged := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 100, Nonce: 1, Line: 1}}
		each(near, func(m *whole.Machine) { forged.Members = append(forged.Members, m.Process.Storage.Index.Member) })
		s.isolate(near, time.Hour)
		overrule(near[5], func(quorum.History) quorum.Config { return forged })
		for _, victim := range near[:5] {
			for _, own := range victim.Process.Storage.Role.Ranges() {
				near[5].Process.ForgeReport(victim, own.Span, quorum.Found(forged))
			}
		}
		s.Run(time.Minute)
		s.denyNothing(t, near[:5], s.mustPut(far, 20))
	})
}
