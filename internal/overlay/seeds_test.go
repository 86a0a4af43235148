package overlay_test

import (
	"fmt"
	"testing"
	"time"

	"driftwood/internal/known"
)

// This is the set-up of other tests here.
func TestAFleetSettlesInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	for first := uint64(0); first < 400; first += 50 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			for seed := first; seed < first+50; seed++ {
				worldOf(t, seed, 0.2, 0.3).grow(120)
			}
		})
	}
}

// Here the keepers come among the others.
func TestAFleetThatJoinsInAnyOrderSettlesInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	known.Issue(t, `not within 15s: the fleet is right`)
	for seed := range uint64(400) {
		w := worldOf(t, seed, 0.2, 0.3)
		w.Start(w.NewMember(), nil, nil)
		for range 119 {
			w.Run(beat)
			w.join(w.NewNode())
		}
		w.within(15*time.Second, "the fleet is right", w.right)
	}
}

func TestKeepersFindEachOtherInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	known.Issue(t, `not within \d+s: (the keepers know each other|everybody knows the keepers)`)
	for seed := range uint64(200) {
		worldOf(t, seed, 1, 0).grow(120).resignMost()
	}
}
