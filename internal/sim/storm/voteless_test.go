package storm

import (
	"fmt"
	"testing"

	"driftwood/internal/known"
)

// The Makefile runs the seeds around these.
func TestEveryKeeperHasItsVotesAfterAStorm(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{100000001, 100000014} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			known.Issue(t, `"no needless operator" broken .* has no votes`)
			if broken := Run(seed, 0, nil).Broken; broken != nil {
				t.Error(broken)
			}
		})
	}
}
