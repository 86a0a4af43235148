package scenario

import (
	"testing"
	"time"
)

func TestHalfOfTheLabsAreToldTheirHoursAndOnlyTheyLoseTheirPower(t *testing.T) {
	s := open(t, "evening")
	labs, hit := 0, 0
	for i := range s.Fleet.Nodes {
		campus, alwaysOn := Share{Scenario: s, Hosts: 1}.Place(i)
		hits := s.Fleet.Hits(s.Events()[0].Event, campus, alwaysOn)
		if hits != s.Fleet.Closes(campus, alwaysOn) {
			t.Fatalf("node %d: hit is %v, but closes is not", i, hits)
		}
		if alwaysOn {
			labs++
		}
		if hits {
			hit++
		}
	}
	if 2*hit != labs {
		t.Errorf("%d labs of %d close", hit, labs)
	}
	start := time.Date(2027, 1, 8, 23, 50, 30, 0, time.UTC)
	if got, want := (Fleet{Evening: 240}).OpenHours(start), "22:50-00:10 UTC"; got != want {
		t.Errorf("their hours are %q, want %q", got, want)
	}
}
