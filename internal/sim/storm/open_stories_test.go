package storm

import (
	"errors"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/quorum"
)

// Each story here shows a hole that is still open. docs/security.md lists them as out of scope.

// expectDenials asks honest nodes for absent keys.
func (s *storm) expectDenials(t *testing.T) {
	t.Helper()
	const asked = 100
	doubts := 0
	for range asked {
		if !errors.Is(s.answerOf(s.Pick((*whole.Machine).Serving).Get, s.NewBlob(0)), env.ErrNotFound) {
			doubts++
		}
	}
	if s.Broken == nil && doubts > 0 {
		t.Errorf("%d of %d absent keys get no 404", doubts, asked)
	}
}

func TestOneKeeperCannotStopThe404s(t *testing.T) {
	known.Issue(t, `absent keys get no 404`)
	s := story(t, shape{Size: 35, Campuses: 5, AlwaysOn: 1})
	s.Run(20 * time.Second)
	s.Machines[34].Conduct = whole.Sabotages
	s.Run(40 * time.Second)
	s.expectDenials(t)
}

// Among three keepers no history can be doubted. The forger is then cut off, as by a revocation, and replaced.
func TestAForgedHistoryEndsWithItsForger(t *testing.T) {
	known.Issue(t, `absent keys get no 404`)
	s := story(t, shape{Size: 3, Campuses: 3, AlwaysOn: 1})
	forged := s.Ghosts(uint32(s.Calendar().Unix()))
	forged.Active[0].Members[0] = quorum.Member{}
	s.forge(s.Machines[2], forged)
	s.newcomer()
	s.Run(5 * time.Minute)
	s.expectDenials(t)
}

// The rogue proposes a configuration of real nodes that cannot be retired without it.
func TestARogueLeadersDoubtEndsWithIt(t *testing.T) {
	known.Issue(t, `absent keys get no 404`)
	s := story(t, shape{Size: 6, Campuses: 3, AlwaysOn: 1})
	leads := func(m *whole.Machine) int { return m.Process.Storage.Stats().Reconfig.Partitions }
	forger, other := s.Machines[0], s.Machines[1]
	for _, m := range s.Machines {
		if leads(m) > leads(forger) {
			forger, other = m, forger
		}
	}
	members := []quorum.Member{other.Process.Storage.Index.Member, forger.Process.Storage.Index.Member}
	s.forge(forger, quorum.Found(quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}, Members: members}))
	s.Run(5 * time.Minute)
	s.expectDenials(t)
}
