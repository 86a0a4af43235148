package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/reconfig"
)

// phasesOf watches the first span that a machine leads for a while, and returns its phases in order.
func (s *storm) phasesOf(m *whole.Machine, d time.Duration) (phases []reconfig.Phase) {
	for end := s.Now() + d; s.Now() < end; s.Run(10 * time.Millisecond) {
		phases = append(phases, m.Process.Storage.Posts()[0].Phase)
	}
	return slices.Compact(phases)
}

func TestALeaderGoesThroughItsPhasesAsLabsDie(t *testing.T) {
	university(t, 12, 1, func(t *testing.T, s *storm) {
		s.Run(time.Minute)
		keepers := s.byRank()
		leader := keepers[0]
		keepers[5].Destroy()
		phases := s.phasesOf(leader, time.Minute)
		inOrder := slices.Index(phases, reconfig.Proposed) < slices.Index(phases, reconfig.Retiring)
		if phases[0] != reconfig.Steady || !slices.Contains(phases, reconfig.Proposed) || !inOrder || phases[len(phases)-1] != reconfig.Steady {
			t.Errorf("one death takes it through %q", phases)
		}
		each(keepers[6:], (*whole.Machine).Destroy) // a quorum
		if phases = s.phasesOf(leader, time.Minute); phases[len(phases)-1] != reconfig.Blocked {
			t.Errorf("six more take it through %q", phases)
		}
	})
}
