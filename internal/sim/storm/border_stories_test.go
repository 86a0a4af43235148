package storm

import (
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/whole"
)

func TestTwoMembersBeyondABorderKeepItsLaptopsOffTheRing(t *testing.T) { laptopsBehindABorder(t, 2) }

func TestOneMemberBeyondABorderKeepsItsLaptopsOffTheRing(t *testing.T) {
	known.Issue(t, "laptops behind the border are on the ring")
	laptopsBehindABorder(t, 1)
}

// laptopsBehindABorder has laptops that only their own campus can dial, and some labs on another. None is a visitor.
func laptopsBehindABorder(t *testing.T, beyond int) {
	campuses(t, []int{2, beyond}, func(t *testing.T, s *storm) {
		const laptops = 30
		labs, campus := s.Members(), 0
		for range laptops {
			s.Add(whole.Spec{Campus: campus, Guest: true, Border: &campus}, labs...).Start()
			s.Run(100 * time.Millisecond)
		}
		s.Run(whole.RingTime)
		if members := s.Select(func(m *whole.Machine) bool { return m.Guest && !m.Process.Overlay.Guest() }); len(members) > 0 {
			t.Fatalf("%d of %d laptops behind the border are on the ring", len(members), laptops)
		}
		s.demand(OneRing, s.CheckRing())
	})
}
