package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// Stories of how quickly the lists follow reboots. Each that they miss may cost a vouch.

// loop kills a machine's process again and again, until it is told to stop.
func (s *storm) loop(m *whole.Machine, up time.Duration) (stop func()) {
	stopped := false
	var crash func()
	crash = func() {
		if !stopped {
			m.Kill()
			s.After(100*time.Millisecond, m.Start)
			s.After(100*time.Millisecond+s.Between(up*9/10, up*11/10), crash)
		}
	}
	s.After(s.Between(0, up), crash)
	return func() { stopped = true }
}

func TestListsFollowRebootsBesideTwoCrashLoops(t *testing.T) {
	t.Parallel()
	for _, up := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond, 5 * time.Second} {
		t.Run("each up for "+up.String(), func(t *testing.T) {
			campuses(t, []int{4, 4, 4, 4}, func(t *testing.T, s *storm) { s.rebootBesideLoops(t, up) })
		})
	}
}

func (s *storm) rebootBesideLoops(t *testing.T, up time.Duration) {
	s.mustPut(s.Machines, 50)
	loopers := s.byRank()[:2]
	stops := []func(){s.loop(loopers[0], up), s.loop(loopers[1], up)}
	others := s.Select(func(m *whole.Machine) bool { return !slices.Contains(loopers, m) })
	stops = append(stops, s.Poisson(5, func() {
		s.Pick(func(m *whole.Machine) bool { return member(m) && slices.Contains(others, m) }).Put(s.NewBlob(100), func(whole.Answer) {})
	}))
	most, total := 0, 0
	for _, m := range others {
		m.CutPower()
		s.After(3*time.Second, m.Start)
		for range 10 {
			s.Run(time.Second)
			voteless := s.Select(func(m *whole.Machine) bool {
				return slices.Contains(others, m) && !(m.Running() && m.Process.Storage.Voting())
			})
			most, total = max(most, len(voteless)), total+len(voteless)
		}
	}
	for _, stop := range stops {
		stop()
	}
	t.Logf("at most %d were without their votes at once, each for %d s on average", most, total/len(others))
	s.Run(time.Minute)
	for _, m := range s.Machines {
		if waiting := m.Process.Storage.Stats().Reconfig.AwaitingVouch; waiting > 0 {
			t.Fatalf("%d of the partitions that %v leads wait for a vouch", waiting, m)
		}
	}
	s.mustServe()
}
