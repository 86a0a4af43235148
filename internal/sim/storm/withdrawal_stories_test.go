package storm

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
)

// withdrawAsTheyStart withdraws the standing vouch as soon as every lab serves again.
func (s *storm) withdrawAsTheyStart() {
	for end := s.Now() + serviceTime; len(s.Select((*whole.Machine).Serving)) < len(s.Machines) && s.Now() < end && s.Broken == nil; {
		s.Run(10 * time.Millisecond)
	}
	s.Machines[0].Process.VouchStanding(false)
	s.Run(serviceTime)
}

func TestAWithdrawalJustAfterAPowerCutNeedsOnlyAVouch(t *testing.T) {
	campuses(t, []int{6}, func(t *testing.T, s *storm) {
		s.Machines[0].Process.VouchStanding(true)
		s.Run(10 * time.Second)
		s.rebootAtOnce(s.Machines)
		if complaint := s.checkUnaidedService(); complaint != nil {
			t.Fatal("the standing vouch covers no reboot")
		}
		s.reboot(s.Machines)
		s.withdrawAsTheyStart()
		s.mustAskForAVouch()
		s.vouch()
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// This is the advice of N12 in docs/promises.md.
func TestAWithdrawalOnceEveryLabHasItsVotesLeavesNoGap(t *testing.T) {
	t.Parallel()
	for _, layout := range layouts {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			campuses(t, layout, func(t *testing.T, s *storm) {
				s.Machines[0].Process.VouchStanding(true)
				s.Run(10 * time.Second)
				s.reboot(s.Machines)
				each(s.Machines, func(m *whole.Machine) { s.awaitVotes(m, serviceTime) })
				s.Machines[0].Process.VouchStanding(false)
				s.Run(serviceTime)
				s.mustAnswerAbsent(env.ErrNotFound)
			})
		})
	}
}

// No node can tell this from the story above: see journal/bugs/a-withdrawal-uncovered-earlier-reboots.md.
func TestAWithdrawalJustAfterARestorePreventsFalse404s(t *testing.T) {
	campuses(t, []int{6}, func(t *testing.T, s *storm) {
		s.Machines[0].Process.VouchStanding(true)
		s.Run(10 * time.Second)
		rollBack := snapshot(s.Machines)
		blobs := s.mustPut(s.Machines, 10)
		each(s.Machines, kill, rollBack, start)
		s.withdrawAsTheyStart()
		s.denyNothing(t, s.Machines, blobs)

		s.vouch() // as a withdrawal would that left earlier reboots covered
		if s.Run(serviceTime); !errors.Is(s.answerOf(s.Machines[0].Get, blobs[0]), env.ErrNotFound) {
			t.Error("to cover those reboots would have done no harm")
		}
	})
}
