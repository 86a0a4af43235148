package trial

import (
	"slices"
	"strings"
	"testing"

	"driftwood/internal/known"
)

func TestAGetBehindACutIsCheapOnEverySeed(t *testing.T) {
	t.Parallel()
	known.Issue(t, `costs at most 40 datagrams: 4\d\.`) // from 50 on it has got worse
	prices := All[slices.IndexFunc(All, func(trial Trial) bool { return trial.Name == "prices" })]
	for seed := uint64(1); seed <= 30; seed++ {
		for _, v := range missedOn(t, prices, seed) {
			if strings.Contains(v.line, "holders are cut off") {
				t.Fatalf("seed %d: %s", seed, v.line)
			}
		}
	}
}
