package budget

import (
	"testing"
	"time"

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
