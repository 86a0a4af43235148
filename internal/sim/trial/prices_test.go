package trial

import (
	"slices"
	"strings"
	"testing"
)

func TestAGetBehindACutIsCheapOnEverySeed(t *testing.T) {
	t.Parallel()
	prices := All[slices.IndexFunc(All, func(trial Trial) bool { return trial.Name == "prices" })]
	for seed := uint64(1); seed <= 30; seed++ {
		for _, v := range missedOn(t, prices, seed) {
			if strings.Contains(v.line, "holders are cut off") {
				t.Fatalf("seed %d: %s", seed, v.line)
			}
		}
	}
}
