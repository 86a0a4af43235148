package attack

import (
	"net/url"
	"strings"
	"testing"

	"driftwood/internal/localnet/localtest"
)

// The others stop talking to it before it has the order, so to itself it looks like the last machine left.
func TestARevokedLabSaysSoAndAdvisesNoWriteOff(t *testing.T) {
	n := start(t, 1)
	labs := n.Grow(4, "--always-on")
	n.Put(labs[0], []byte("a lecture"))
	if result := n.Program.Run(t, "", "authority", "revoke", n.AuthorityDir(), labs[1].ID, "--now", "--api", must(url.Parse(labs[0].Client.URL("/"))).Host); result.Code != 0 {
		t.Fatal(result.Stderr)
	}
	eventually(t, "it misses the others, and says why", func() bool {
		status := must(labs[1].Client.Status(localtest.Context(t)))
		warnings := strings.Join(status.Warnings, "\n")
		if strings.Contains(warnings, "write-off") {
			t.Fatal(warnings)
		}
		return len(status.Missing) >= len(labs)-1 && strings.Contains(warnings, "revoked")
	})
}
