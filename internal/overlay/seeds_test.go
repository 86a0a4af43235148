package overlay_test

import (
	"testing"

	"driftwood/internal/known"
)

// This is the set-up of other tests here.
func TestAFleetSettlesInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(400) {
		worldOf(t, seed, 0.2, 0.3).grow(120)
	}
}

func TestKeepersFindEachOtherInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	known.Issue(t, `not within \d+s: (the keepers know each other|everybody knows the keepers)`)
	for seed := range uint64(200) {
		worldOf(t, seed, 1, 0).grow(120).resignMost()
	}
}
