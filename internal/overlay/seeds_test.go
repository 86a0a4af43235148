package overlay_test

import (
	"testing"
)

// This is the set-up of other tests here.
func TestAFleetSettlesInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(400) {
		worldOf(t, seed, 0.2, 0.3).grow(120)
	}
}
