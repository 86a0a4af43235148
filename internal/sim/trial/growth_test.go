package trial

import (
	"strings"
	"testing"
)

// Below 500 nodes nothing waits for room under the ceiling, and so a smaller fleet shows nothing.
func TestAFleetThatStartsWithinSecondsLeavesNoPartitionWithoutItsHistory(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates 1,200 nodes")
	}
	t.Parallel()
	var out strings.Builder
	verdicts, _ := Trial{Name: "first-day", play: (*fleet).firstDay}.run(Config{Nodes: 1200, Seed: 1}, &out)
	for _, v := range verdicts {
		if !v.met && v.of != upkeepRate { // shortfalls has that of a cold start
			t.Errorf("%s\n%s", v.line, &out)
		}
	}
}
