package overlay_test

import (
	"testing"

	"driftwood/internal/known"
)

// This is the set-up of other tests here, which so pass only on some seeds.
func TestAFleetSettlesInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	known.Issue(t, `not within 15s: the fleet is right \(0 successors wrong`)
	for seed := range uint64(400) {
		worldOf(t, seed, 0.2, 0.3).grow(120)
	}
}
