package trial

import (
	"strings"
	"testing"
)

// These are small. journal/storm.md has the figures at full size.
func TestEveryTrialKeepsItsPromisesInASmallFleet(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	for _, trial := range All {
		t.Run(trial.Name, func(t *testing.T) {
			t.Parallel()
			var out strings.Builder
			if err := trial.Run(Config{Nodes: 70, AlwaysOn: 0.5, Blobs: 50, Seed: 1}, &out); err != nil {
				t.Errorf("%v\n%s", err, &out)
			}
		})
	}
}
