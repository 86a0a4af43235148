package storm

import (
	"fmt"
	"testing"

	"driftwood/internal/known"
)

// These storms have not been traced. They are bound to their seeds, which a change of protocol deals anew.
func TestThe404sAreBackAfterTwoRareStorms(t *testing.T) {
	for seed, symptom := range map[uint64]string{19001285: "partitions in doubt, and 0 that refuse puts"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			known.Issue(t, symptom)
			if broken := Run(seed, nil).Broken; broken != nil {
				t.Error(broken)
			}
		})
	}
}
