package storm

import (
	"testing"

	"driftwood/internal/known"
)

// The Makefile runs the seeds on both sides of this one.
func TestTrafficDiesDownAfterStorm100000028(t *testing.T) {
	t.Parallel()
	known.Issue(t, `"traffic dies down" broken .* receives 5\d\d\d bytes`)
	if broken := Run(100000028, 0, nil).Broken; broken != nil {
		t.Error(broken)
	}
}
