package trial

import (
	"slices"
	"testing"
)

// See journal/bugs/heads-spend-without-a-bound.md.
func TestUpkeepStaysUnderItsLimitAsManyLabsStart(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"rush", "roll-out"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := All[slices.IndexFunc(All, func(trial Trial) bool { return trial.Name == name })]
			for seed := uint64(1); seed <= 8; seed++ {
				for _, v := range missedOn(t, trial, seed) {
					if v.of == upkeepRate {
						t.Fatalf("seed %d: a node takes %.0f B/s", seed, v.value)
					}
				}
			}
		})
	}
}
