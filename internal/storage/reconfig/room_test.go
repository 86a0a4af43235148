package reconfig

import (
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/upkeep"
)

// spend has work of a priority ask for room as often as it can, beside other traffic. It returns the worst minute, and when the work first went.
func spend(p upkeep.Priority, others func(time.Duration, *upkeep.Ceiling) int) (worst int64, firstAt time.Duration) {
	x := bare(&env.Env{Ceiling: new(upkeep.Ceiling)})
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
	for _, p := range []upkeep.Priority{urgent, upkeep.Puts, upkeep.Absence, upkeep.Routine} {
		if worst, _ := spend(p, func(time.Duration, *upkeep.Ceiling) int { return 1150 }); worst > upkeep.Limit {
			t.Errorf("priority %d: %d B/s", p, worst)
		}
	}
}

func TestOtherWorkCannotKeepAChangeAwayForItsFortyRounds(t *testing.T) {
	takesAll := func(now time.Duration, c *upkeep.Ceiling) int { return max(0, c.Room(now, upkeep.Ring)) }
	for _, p := range []upkeep.Priority{urgent, upkeep.Puts, upkeep.Absence} {
		if _, firstAt := spend(p, takesAll); firstAt == 0 || firstAt > 30*time.Second {
			t.Errorf("priority %d: it first goes at %v", p, firstAt)
		}
	}
}

// waitOf has work ask for room each second from some time on, while others take all that a priority may.
func waitOf(x *Reconfigurer, s *shortfall, d demand, from time.Duration, taken upkeep.Priority) time.Duration {
	now := from
	for ; now < from+time.Hour; now += time.Second {
		if x.Ceiling.Charge(now, max(0, x.Ceiling.Room(now, taken))); x.grant(now, s, d) {
			break
		}
	}
	return now - from
}

// waits are how long work waits while others take all the room of a priority. Only routine work has no floor.
var waits = []struct {
	work  demand
	taken upkeep.Priority
	want  time.Duration
}{
	{demand{priority: upkeep.Vital}, upkeep.Vital, 0},
	{demand{priority: urgent}, upkeep.Holders, 0},
	{demand{priority: upkeep.Puts}, upkeep.Puts, 2 * time.Second},
	{demand{priority: upkeep.Absence}, upkeep.Absence, 10 * time.Second},
	{demand{priority: upkeep.Routine}, upkeep.Routine, 40 * time.Second},
	{demand{priority: urgent}, upkeep.Vital, 20 * time.Second},
	{demand{priority: upkeep.Puts}, upkeep.Vital, 20 * time.Second},
	{demand{priority: upkeep.Absence}, upkeep.Vital, 20 * time.Second},
	{demand{priority: upkeep.Absence, harmless: true}, upkeep.Vital, time.Minute},
}

func TestNoWorkWaitsForRoomWithoutEnd(t *testing.T) {
	for _, c := range waits {
		x := bare(&env.Env{Ceiling: new(upkeep.Ceiling)})
		var s shortfall
		c.work.bytes = exchangeBytes
		if waited := waitOf(x, &s, c.work, time.Minute, c.taken); waited != c.want {
			t.Errorf("%+v waited for %v", c, waited)
		}
		now := time.Minute + c.want
		c.work.bytes = 12_000 // half of a change of a list
		for range 2 {
			if !x.grant(now, &s, c.work) {
				t.Errorf("%+v was cut short", c)
			}
		}
		for range 3 {
			waited := waitOf(x, &s, c.work, now+time.Second, c.taken)
			if now += time.Second + waited; waited > max(c.want, 2*budget.Settle) {
				t.Errorf("%+v then waited for %v", c, waited)
			}
		}
	}
}

func TestAShortageLongAgoExcusesNoWait(t *testing.T) {
	for _, c := range waits {
		x := bare(&env.Env{Ceiling: new(upkeep.Ceiling)})
		var s shortfall
		c.work.bytes = exchangeBytes
		x.Ceiling.Charge(time.Minute, x.Ceiling.Room(time.Minute, c.taken))
		x.grant(time.Minute, &s, c.work)
		if waited := waitOf(x, &s, c.work, 3*time.Minute, c.taken); waited != c.want {
			t.Errorf("%+v waited for %v", c, waited)
		}
	}
}

// A floor is drawn on whatever the debt, and other work that takes only its own room can have filled the minute.
func TestNoReportsTakeAMinutePastTheLimitBesideOtherWork(t *testing.T) {
	known.Issue(t, `a minute takes 5\d\d\d B/s`)
	takesAll := func(now time.Duration, c *upkeep.Ceiling) int { return 1150 + max(0, c.Room(now, upkeep.Ring)-1150) }
	for _, p := range []upkeep.Priority{urgent, upkeep.Puts, upkeep.Absence, upkeep.Routine} {
		if worst, _ := spend(p, takesAll); worst > upkeep.Limit {
			t.Errorf("priority %d: a minute takes %d B/s", p, worst)
		}
	}
}
