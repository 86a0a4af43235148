package storm

import (
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/whole"
)

// See journal/bugs/a-slow-leader-held-up-the-others.md.
func TestALabOnASlowLinkHoldsUpNoOtherLabsVotes(t *testing.T) {
	known.Issue(t, "has no votes")
	rebootBeside(t, func(m *whole.Machine) { m.Lag = 2 * time.Second })
}

func TestADeadLabHoldsUpNoOtherLabsVotes(t *testing.T) { rebootBeside(t, destroy) }

func rebootBeside(t *testing.T, trouble func(*whole.Machine)) {
	campuses(t, []int{3, 3, 3}, func(t *testing.T, s *storm) {
		trouble(s.Machines[8])
		s.Run(30 * time.Second)
		s.rebootInTurn(s.Machines[3:6], serviceTime)
	})
}
