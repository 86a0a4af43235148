package main

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"driftwood/internal/localnet/localtest"
)

func TestInstallSaysThatANodeHasStartedOnlyIfOneAnswers(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) }))
	addr := netip.MustParseAddrPort(node.Listener.Addr().String())
	if said := awaitService(t.Context(), addr, time.Minute); !strings.Contains(said, "started the node") {
		t.Error(said)
	}
	node.Close()
	if said := awaitService(t.Context(), addr, time.Second/10); !strings.Contains(said, "no node answers") {
		t.Error(said)
	}
}

func TestALogFileSaysWhyANodeDidNotStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	log := filepath.Join(dir, "node.log")
	result := localtest.Build(t).Run(t, "", "node", "--log-file", log, "--data", dir, "--credential", filepath.Join(dir, "absent"))
	if text, _ := os.ReadFile(log); result.Code == 0 || !strings.Contains(string(text), "absent") {
		t.Errorf("%v, and the log has %q", result, text)
	}
}
