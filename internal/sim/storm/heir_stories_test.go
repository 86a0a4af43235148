package storm

import (
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
)

// Stories of heirs that wait long for their witnesses, while their leaders ask them ever more seldom.

// restartAndMove has most keepers come back at new addresses. It returns once the last speaks for its former runs.
func (s *storm) restartAndMove() (last *whole.Machine) {
	each(s.Machines, kill)
	each(s.Machines[3:], (*whole.Machine).Move)
	each(s.Machines, start)
	for s.Broken == nil {
		waiting := s.Select(func(m *whole.Machine) bool { return !m.Process.Storage.Index.Inheriting() })
		if len(waiting) == 0 {
			break
		}
		last = waiting[0]
		s.Run(100 * time.Millisecond)
	}
	return last
}

// On one campus a list of heirs needs every one of them, so a hand-off that is lost with its disk would need the operator.
func TestAnHeirTellsOfItsHandOffAtOnce(t *testing.T) {
	campuses(t, []int{12}, func(t *testing.T, s *storm) {
		last := s.restartAndMove()
		s.Run(time.Second)
		last.Destroy()
		s.Run(serviceTime)
		s.vouch()
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// The second restart finds the first list unretired. No list can then be opened until the heirs have handed that one off.
func TestPutsAreBackAsSoonAsTheHeirsHaveHeardTheirWitnesses(t *testing.T) {
	campuses(t, []int{12}, func(t *testing.T, s *storm) {
		s.reboot(s.Machines)
		s.Run(5 * time.Second)
		s.restartAndMove()
		s.Run(2 * time.Second)
		s.mustPut(s.Members(), 20)
	})
}
