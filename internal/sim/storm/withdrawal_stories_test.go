package storm

import (
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/whole"
)

// See journal/bugs/a-withdrawal-uncovered-earlier-reboots.md.
func TestAWithdrawalLeavesEarlierRebootsCovered(t *testing.T) {
	known.Issue(t, "partitions that wait for a vouch")
	campuses(t, []int{6}, func(t *testing.T, s *storm) {
		s.Machines[0].Process.VouchStanding(true)
		s.Run(10 * time.Second)
		s.rebootAtOnce(s.Machines)
		if complaint := s.checkUnaidedService(); complaint != nil {
			t.Fatal("the standing vouch covers no reboot")
		}
		s.reboot(s.Machines)
		for end := s.Now() + serviceTime; len(s.Select((*whole.Machine).Serving)) < len(s.Machines) && s.Now() < end && s.Broken == nil; {
			s.Run(10 * time.Millisecond)
		}
		s.Machines[0].Process.VouchStanding(false)
		s.Run(serviceTime)
		s.demand(NoOperator, s.checkUnaidedService())
	})
}
