package admission

import (
	"testing"
	"time"

	"driftwood/internal/ring"
)

func TestALabRefusesOnlyACrowdThatMeetsABacklog(t *testing.T) {
	const backlog = 50 * time.Millisecond
	for name, c := range map[string]struct {
		nodes        int
		gap, backlog time.Duration
		refuses      bool
	}{
		"a crowd at an idle lab":      {10, time.Millisecond, time.Millisecond, false},
		"one publisher at a busy lab": {1, time.Millisecond, backlog, false},
		"a few calls at a busy lab":   {10, 200 * time.Millisecond, backlog, false},
		"a crowd at a busy lab":       {10, 20 * time.Millisecond, backlog, true},
	} {
		var turns Turns
		var answers [Refused + 1]int
		for i := range 500 {
			answers[turns.Ask(time.Hour+time.Duration(i)*c.gap, ring.ID(1+i%c.nodes), false, c.backlog)]++
		}
		if answers[Refused] > 0 != c.refuses || answers[Granted] < 2 || c.refuses && answers[Granted] > 50 {
			t.Errorf("%s: granted, later and refused are %v", name, answers)
		}
	}
}
