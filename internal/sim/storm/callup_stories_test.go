package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/rpc"
	"driftwood/internal/sim/whole"
)

// rebootBesideFormerKeepers has laptops on slow links keep a catalogue and resign. Then every lab reboots, under a standing vouch.
func (s *storm) rebootBesideFormerKeepers(lag time.Duration) {
	labs, laptops := slices.Clone(s.Machines), s.enrol(20, whole.Spec{})
	s.Run(time.Minute)
	s.Stock(1000, stockedBlob)
	labs = append(labs, s.enrol(24, whole.Spec{AlwaysOn: true})...)
	s.Machines[0].Process.VouchStanding(true)
	s.Run(2 * time.Minute)
	each(laptops, func(m *whole.Machine) { m.Lag = lag })
	s.reboot(labs)
}

func TestACallUpAsksARowOfFormerKeepersTogether(t *testing.T) { awaitCallUp(t, 100*time.Millisecond) }

// Each brings its records one span after another. See journal/bugs/call-ups-were-slow-and-piled-up.md.
func TestACallUpEndsInTimeThoughFormerKeepersAreFarAway(t *testing.T) {
	known.Issue(t, "partitions in doubt")
	*seeds = max(*seeds, 3) // one in six is in time. The test has this process to itself
	awaitCallUp(t, 300*time.Millisecond)
}

func awaitCallUp(t *testing.T, lag time.Duration) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		s.rebootBesideFormerKeepers(lag)
		s.Run(10 * time.Second) // until every leader has counted
		s.demand(PutsWork, s.Await(serviceTime-10*time.Second, s.checkUnaidedService))
	})
}

// Storm 91000238. As keepers come and go, each has new tasks, and all of those wait for the same slow neighbour.
func TestCallUpsDoNotPileUpAtASlowFormerKeeper(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		s.rebootBesideFormerKeepers(500 * time.Millisecond)
		worst := 0.0
		s.WatchUpkeep(func(m *whole.Minute) {
			for _, share := range m.Shares() {
				if !m.Machine.AlwaysOn && share.Kind == fmt.Sprint("holders#", int(rpc.CallUp)) {
					worst = max(worst, share.Rate)
				}
			}
		})
		for range 8 {
			s.Run(15 * time.Second)
			s.reboot(s.Select(func(m *whole.Machine) bool { return m.AlwaysOn && s.Chance(0.4) }))
		}
		if s.Run(time.Minute); worst > 2200 {
			t.Errorf("call-ups take %.0f B/s at a laptop", worst)
		}
	})
}
