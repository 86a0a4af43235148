package trial

import (
	"slices"
	"strings"
	"testing"

	"driftwood/internal/known"
)

// These are small. journal/decisions/storm.md has the figures at full size.
func TestEveryTrialKeepsItsPromisesInASmallFleet(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	for _, trial := range All {
		t.Run(trial.Name, func(t *testing.T) {
			t.Parallel()
			var out strings.Builder
			verdicts, err := trial.run(Config{Nodes: 70, AlwaysOn: 0.5, Blobs: 50, Crowd: 0.133, Seed: 1}, &out)
			failed := slices.DeleteFunc(verdicts, func(v verdict) bool { return v.met })
			for _, s := range shortfalls[trial.Name] {
				var misses []known.Miss
				failed = slices.DeleteFunc(failed, func(v verdict) bool {
					bound, expected := s.bounds[v.phase]
					if expected = expected && v.of == s.of; expected {
						misses = append(misses, known.Miss{What: v.line, Figure: v.value, Bound: bound})
					}
					return expected
				})
				t.Run(string(s.of), func(t *testing.T) { known.Bounded(t, s.kind(), s.when == onEverySeed, misses) })
			}
			for _, v := range failed {
				t.Error(v.line)
			}
			if t.Failed() {
				t.Logf("%v\n%s", err, &out)
			}
		})
	}
}
