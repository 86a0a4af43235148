package localtest

import (
	"testing"

	"driftwood/internal/localnet"
)

// Freeze skips the rest of the test.
func Freeze(t testing.TB, _ *localnet.Node) (wake func()) {
	t.Skip("Windows has no signal that stops a process for a while")
	return nil
}
