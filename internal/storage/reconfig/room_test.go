package reconfig

import (
	"testing"
	"time"

	"driftwood/internal/storage/env"
	"driftwood/internal/upkeep"
)

// spend has work of a priority ask for room as often as it can, beside other traffic. It returns the worst minute, and when the work first went.
func spend(p upkeep.Priority, others func(time.Duration, *upkeep.Ceiling) int) (worst int64, firstAt time.Duration) {
	x := exchanger{Parts: Parts{Env: &env.Env{Ceiling: new(upkeep.Ceiling)}}}
	var s shortfall
	totals := make([]int64, 60)
	for now := time.Second; now <= 5*time.Minute; now += time.Second {
		x.Ceiling.Charge(now, others(now, x.Ceiling))
		for range 100 {
			if !x.grant(now, &s, demand{priority: p, bytes: exchangeBytes}) {
				break
			}
			if x.Ceiling.Charge(now, exchangeBytes); firstAt == 0 {
				firstAt = now
			}
		}
		worst, totals = max(worst, x.Ceiling.Total()-totals[len(totals)-60]), append(totals, x.Ceiling.Total())
	}
	return worst / 60, firstAt
}

func TestNoReportsTakeAMinutePastTheLimitBesideACalm(t *testing.T) {
	for _, p := range []upkeep.Priority{upkeep.Vital, upkeep.Puts, upkeep.Absence, upkeep.Routine} {
		if worst, _ := spend(p, func(time.Duration, *upkeep.Ceiling) int { return 1150 }); worst > upkeep.Limit {
			t.Errorf("priority %d: %d B/s", p, worst)
		}
	}
}

func TestOtherWorkCannotKeepAChangeAwayForItsFortyRounds(t *testing.T) {
	takesAll := func(now time.Duration, c *upkeep.Ceiling) int { return max(0, c.Room(now, upkeep.Ring)) }
	for _, p := range []upkeep.Priority{upkeep.Vital, upkeep.Puts, upkeep.Absence} {
		if _, firstAt := spend(p, takesAll); firstAt == 0 || firstAt > 30*time.Second {
			t.Errorf("priority %d: it first goes at %v", p, firstAt)
		}
	}
}
