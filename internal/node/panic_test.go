package node

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
)

func breakInvariant(peer.Time) { env.Assert(false, "a test's") }

func TestANodeThatNothingWouldRestartOutlivesABrokenInvariantWithItsVote(t *testing.T) {
	f, data := newFleet(t).grow(2), randomBlob(100)
	config := f.config()
	config.RunDir, config.RestartsItself = f.TempDir(), true
	n := f.start(config)
	f.grow(3).putAndRecord(n, data)
	n.loop.enter(func(peer.Time) { n.started -= leastRun }) // or another test might take its port while it pauses
	n.loop.post(breakInvariant)
	<-n.Moved()
	next, err := n.Reopen(config)
	f.must(err)
	f.nodes = f.nodes[:2]
	f.adopt(next)
	if start := next.core.Storage.Index.Start; start != keyindex.Restart {
		t.Error("it is no restart, but", start)
	}
	f.put(next, randomBlob(100))
	f.awaitCopies(data, 3)
}

func TestAnyOtherNodeEndsAtABrokenInvariantThoughAHandlerMetIt(t *testing.T) {
	const variable = "DRIFTWOOD_TEST_PANIC"
	if os.Getenv(variable) != "" {
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { new(loop).post(breakInvariant) }))
		_, _ = http.Get(server.URL)
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"=1")
	if out, err := child.CombinedOutput(); err == nil || !strings.Contains(string(out), "panic: storage: broken invariant") {
		t.Errorf("%v: %s", err, out)
	}
}
