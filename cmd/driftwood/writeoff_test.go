package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
)

func TestAWriteOffAlsoNamesWhomItsFirstOrderShowsToBeMissing(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 3), t}
	var (
		mu     sync.Mutex
		orders int
	)
	missing := []string{ring.ID(1).String(), ring.ID(2).String()}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.Method == http.MethodPost && r.URL.Path == "/v1/orders" {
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

func TestAFreshStartUndoesNoOrder(t *testing.T) {
	t.Parallel()
	m, banned := members{localtest.Start(t, 3), t}, []byte("banned")
	m.expect(0, "", "authority", "takedown", m.AuthorityDir(), client.KeyOf(banned), "--api", m.Nodes()[0].API)
	m.expect(0, "", "authority", "revoke", m.AuthorityDir(), m.admit().String(), "--api", m.Nodes()[0].API)
	ids := m.rebootAll(func(n *localnet.Node) error { return os.RemoveAll(n.DataDir()) })
	desk := m.Nodes()[0]
	localtest.Eventually(t, func() error { // until all are keepers
		if roll, err := desk.Client.CallRoll(t.Context(), 0); len(roll.Running) < len(ids) {
			return fmt.Errorf("the roll is %v (%v)", roll, err)
		}
		return nil
	})
	founding, _ := os.ReadFile(filepath.Join(m.AuthorityDir(), "orders", "found"))
	if err := desk.Client.SubmitOrder(t.Context(), founding); err != nil { // as a laptop would that has missed the others
		t.Fatal(err)
	}
	m.expect(0, "those 2 again", append([]string{"authority", "write-off", m.AuthorityDir(), "--they-are-gone", "--api", desk.API}, ids...)...)
	if _, err := desk.Client.Put(t.Context(), banned); !errors.Is(err, client.ErrGone) {
		t.Errorf("putting it again: %v", err)
	}
}

func TestAFreshStartUndoesNoTakedownOfAnOlderProgram(t *testing.T) {
	t.Parallel()
	m, banned := members{localtest.Start(t, 3), t}, []byte("banned")
	issuer, err := authority.Open(m.AuthorityDir())
	if err == nil { // as the authority's folder is once every node has lost the order
		_, err = issuer.Order(member.TakedownOf(blob.KeyOf(banned)), time.Now())
	}
	if err != nil {
		t.Fatal(err)
	}
	desk := m.Nodes()[0]
	m.expect(0, "", "authority", "write-off", m.AuthorityDir(), "--they-are-gone", "--api", desk.API, ring.ID(1).String())
	if _, err := client.Retry(t.Context(), localtest.Patience, func() (client.Receipt, error) { return desk.Client.Put(t.Context(), banned) }); err == nil {
		t.Error("it was put again")
	}
}
