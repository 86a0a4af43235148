package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

func TestDoubtIsExcusedOnlyIfTheSeatsAreGone(t *testing.T) {
	s := story(t, shape{Size: 12, Campuses: 3})
	apart := s.Machines[6:]
	s.Sever(func(from, to *whole.Machine) bool { return slices.Contains(apart, from) != slices.Contains(apart, to) })
	if s.Run(time.Minute); s.checkService() == nil || s.DoubtIsFinal() {
		t.Error("a cut should cause doubt that has no excuse")
	}
	for _, m := range apart {
		m.Destroy()
	}
	if !s.DoubtIsFinal() {
		t.Error("half of every roster is gone, and the doubt has no excuse")
	}
}
