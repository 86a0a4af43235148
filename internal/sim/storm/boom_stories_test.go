package storm

import (
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// Every lab keeps already, so no wave would ever bring the other campuses.
func TestACrowdOfLaptopsIsDraftedWhereAllLabsAreOnOneCampus(t *testing.T) {
	campuses(t, []int{24, 0, 0}, func(t *testing.T, s *storm) {
		for range 110 {
			s.enrol(1, whole.Spec{})
			s.Run(100 * time.Millisecond)
		}
		s.Run(time.Minute)
		for campus := 1; campus < 3; campus++ {
			if keeping := s.Select(func(m *whole.Machine) bool { return m.Campus == campus && m.Process.Overlay.Self().Keeper }); len(keeping) < 4 {
				t.Errorf("%d laptops keep on campus %d", len(keeping), campus)
			}
		}
	})
}
