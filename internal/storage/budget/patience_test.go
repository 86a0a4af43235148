package budget

import (
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/upkeep"
)

func TestNoWorkWaitsForRoomWithoutEnd(t *testing.T) {
	for priority, want := range map[upkeep.Priority]time.Duration{
		upkeep.Vital: 0, upkeep.Puts: 2 * time.Second, upkeep.Absence: 10 * time.Second, upkeep.Routine: 40 * time.Second,
	} {
		var p Patience
		now := time.Second
		for round := range 3 {
			began := now
			for !p.Overdue(now, priority) && now < time.Hour {
				now += time.Second
			}
			if now-began != want {
				t.Errorf("round %d of priority %d waited for %v", round, priority, now-began)
			}
			p.Spend(Round - 1)
			if !p.Overdue(now, priority) {
				t.Errorf("round %d of priority %d was cut short", round, priority)
			}
			p.Spend(1)
		}
	}
}

func TestAShortageLongAgoExcusesNoWait(t *testing.T) {
	var p Patience
	p.Overdue(time.Second, upkeep.Absence)
	if p.Overdue(time.Minute, upkeep.Absence) {
		t.Error("it went at once")
	}
}

func TestOverdueWorkTakesNoMinutePastTheLimit(t *testing.T) {
	known.Issue(t, `\d+ B/s up to second`)
	const calmRate, exchange = 1150, 500
	var c upkeep.Ceiling
	var p Patience
	totals := make([]int64, 60)
	for now := time.Second; now <= 5*time.Minute; now += time.Second {
		c.Charge(now, calmRate)
		for c.Fits(now, upkeep.Puts, exchange) || p.Overdue(now, upkeep.Puts) {
			c.Charge(now, exchange)
			p.Spend(exchange)
		}
		if minute := c.Total() - totals[len(totals)-60]; minute > 60*upkeep.Limit {
			t.Fatalf("%d B/s up to second %d", minute/60, now/time.Second)
		}
		totals = append(totals, c.Total())
	}
	if atOnce := totals[60]; atOnce < 60*upkeep.Limit*19/20*2/3 {
		t.Errorf("it took only %d bytes at once", atOnce)
	}
}
