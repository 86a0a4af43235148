package storm

import (
	"errors"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// See journal/bugs/a-slow-leader-held-up-the-others.md.
func TestALabOnASlowLinkHoldsUpNoOtherLabsVotes(t *testing.T) {
	rebootBeside(t, func(m *whole.Machine) { m.Lag = 2 * time.Second })
}

func TestALabOnASlowLinkHoldsUpNoOtherLabsDrain(t *testing.T) {
	campuses(t, []int{3, 3, 3}, func(t *testing.T, s *storm) {
		s.Machines[8].Lag = 2 * time.Second
		s.Run(30 * time.Second)
		s.Machines[3].Process.Drain()
		s.demand(DrainEnds, s.Await(serviceTime, func() error {
			if !s.Machines[3].Process.Storage.Released() {
				return errors.New("its votes are still needed")
			}
			return nil
		}))
	})
}

func TestADeadLabHoldsUpNoOtherLabsVotes(t *testing.T) { rebootBeside(t, destroy) }

func rebootBeside(t *testing.T, trouble func(*whole.Machine)) {
	campuses(t, []int{3, 3, 3}, func(t *testing.T, s *storm) {
		trouble(s.Machines[8])
		s.Run(30 * time.Second)
		s.rebootInTurn(s.Machines[3:6], serviceTime)
	})
}
