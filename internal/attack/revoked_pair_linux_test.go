package attack

import (
	"net/url"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// They lack each other's revocation, so they go on as a ring of two, and neither is ever alone.
func TestTwoLabsThatWereRevokedAsleepSaySo(t *testing.T) {
	n := start(t, 1)
	labs := n.Grow(6, "--always-on")
	n.Put(labs[0], []byte("a lecture"))
	pair := labs[1:3]
	status := func(of *localnet.Node) client.Status { return must(of.Client.Status(localtest.Context(t))) }
	signal := func(s syscall.Signal) {
		for _, lab := range pair {
			if err := lab.Process.Signal(s); err != nil {
				t.Fatal(err)
			}
		}
	}
	signal(syscall.SIGSTOP)
	defer signal(syscall.SIGCONT)
	eventually(t, "the others have stopped talking to them", func() bool {
		return !slices.ContainsFunc(n.Nodes(), func(other *localnet.Node) bool {
			return !slices.Contains(pair, other) && slices.ContainsFunc(status(other).Successors, func(p client.Peer) bool { return p.ID == pair[0].ID || p.ID == pair[1].ID })
		})
	})
	for _, lab := range pair {
		if result := n.Program.Run(t, "", "authority", "revoke", n.AuthorityDir(), lab.ID, "--now", "--api", must(url.Parse(labs[0].Client.URL("/"))).Host); result.Code != 0 {
			t.Fatal(result.Stderr)
		}
	}
	signal(syscall.SIGCONT)
	eventually(t, "it misses the others", func() bool { return len(status(pair[0]).Missing) > len(pair) })
	// It may seem alone for some seconds, so it must say why in most of a longer time.
	const looks = 40
	told := 0
	for range looks {
		time.Sleep(500 * time.Millisecond)
		if warnings := strings.Join(status(pair[0]).Warnings, "\n"); strings.Contains(warnings, "revoked") && !strings.Contains(warnings, "write-off") {
			told++
		}
	}
	if told < looks*3/4 {
		t.Errorf("it said that it was revoked at %d looks of %d", told, looks)
	}
}
