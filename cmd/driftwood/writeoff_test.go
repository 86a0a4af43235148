//go:build unix

package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"driftwood/client"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/ring"
)

func TestAWriteOffAlsoNamesWhomItsFirstOrderShowsToBeMissing(t *testing.T) {
	m := members{localtest.Start(t, 3), t}
	var (
		mu     sync.Mutex
		orders int
	)
	missing := []string{ring.ID(1).String(), ring.ID(2).String()}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.Method == http.MethodPost {
			orders++
			_, _ = io.WriteString(w, "{}")
			return
		}
		_ = json.NewEncoder(w).Encode(client.Status{Missing: missing[:1+min(orders, 1)]})
	}))
	defer node.Close()
	said := m.expect(0, "these 2,", "authority", "write-off", m.AuthorityDir(), "--they-are-gone", "--api", node.Listener.Addr().String())
	mu.Lock()
	defer mu.Unlock()
	if orders != 2 || !strings.HasPrefix(said, strings.Join(missing, "\n")) {
		t.Errorf("it gave %d orders, and said %q", orders, said)
	}
}
