package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"driftwood/client"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
)

// A clerk is a node that keeps no order, and notes the kinds that it is given.
type clerk struct {
	mu     sync.Mutex
	failAt []string // paths
	status int      // and with what
	given  []member.OrderKind
}

func (c *clerk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	body, _ := io.ReadAll(r.Body)
	switch {
	case slices.Contains(c.failAt, r.URL.Path):
		http.Error(w, `{"error":"no"}`, c.status)
	case r.URL.Path == "/v1/orders/lacking":
		_, _ = w.Write(body)
	case r.URL.Path == "/v1/ok-to-stop":
		_, _ = io.WriteString(w, `{"safety":"safe"}`)
	case r.Method == http.MethodPost:
		c.given = append(c.given, member.OrderKind(body[0]))
		fallthrough
	default:
		_, _ = io.WriteString(w, "{}")
	}
}

func TestASignedOrderIsGivenAtEachContactAndARefusedOneIsNeverSigned(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 0), t}
	expect := func(c *clerk, exit int, args []string, want ...member.OrderKind) {
		t.Helper()
		node := httptest.NewServer(c)
		m.expect(exit, "", slices.Concat([]string{"authority", args[0], m.AuthorityDir(), "--api", node.URL}, args[1:])...)
		node.Close()
		if !slices.Equal(c.given, want) {
			t.Errorf("%s gave orders of the kinds %v, want %v", args, c.given, want)
		}
	}
	revoke := func(id ring.ID) []string { return []string{"revoke", id.String()} }
	writeOff := []string{"write-off", "--they-are-gone", ring.ID(9).String()}

	expect(&clerk{failAt: []string{"/v1/orders", "/v1/orders/lacking"}, status: http.StatusForbidden}, exitRefused, revoke(1))
	expect(&clerk{}, 0, writeOff, member.WriteOff)
	expect(&clerk{failAt: []string{"/v1/orders"}, status: http.StatusServiceUnavailable}, exitRetryLater, revoke(2))
	expect(&clerk{}, 0, writeOff, member.Revoke, member.WriteOff, member.WriteOff)
	expect(&clerk{}, 0, revoke(m.admit()), member.Revoke, member.Revoke) // and no write-off

	issuer, err := authority.Open(m.AuthorityDir())
	if err != nil {
		t.Fatal(err)
	}
	if revoked, _ := issuer.HasRevoked(1); revoked {
		t.Error("a refused revocation ends the member's renewals")
	}
}

// putMany returns the keys of more blobs than one order holds.
func (m members) putMany() (keys []string) {
	for i := range 60 {
		keys = append(keys, m.Put(m.Nodes()[0], fmt.Append(nil, "banned ", i)).Key)
	}
	return keys
}

func (m members) awaitErased(keys []string) {
	m.Helper()
	for _, node := range m.Nodes() {
		for _, key := range keys {
			localtest.Eventually(m.T, func() error {
				_, err := node.Client.Get(m.Context(), key)
				copies, _ := filepath.Glob(filepath.Join(node.DataDir(), "store", key+"*"))
				if !errors.Is(err, client.ErrGone) || len(copies) > 0 {
					return fmt.Errorf("%s has %v, and a get gives %v", node.ID, copies, err)
				}
				return nil
			})
		}
	}
}

func TestATakedownOfManyFilesOutlastsTheNodeThatTookIt(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 5), t}
	keys, desk := m.putMany(), m.Nodes()[0]
	m.expect(0, "takedown list", append([]string{"authority", "takedown", m.AuthorityDir(), "--api", desk.API}, keys...)...)
	m.Kill(desk)
	m.awaitErased(keys)
	m.rebootAll(func(*localnet.Node) error { return nil })
	m.awaitErased(keys)
}

func TestATakedownReturnsAfterEveryDiskIsRestored(t *testing.T) {
	t.Parallel()
	m, backups := members{localtest.Start(t, 3), t}, t.TempDir()
	keys := m.putMany()
	m.rebootAll(func(n *localnet.Node) error { return os.CopyFS(filepath.Join(backups, n.ID), os.DirFS(n.DataDir())) })
	for _, some := range [][]string{keys[:1], keys[1:]} {
		m.expect(0, "", append([]string{"authority", "takedown", m.AuthorityDir(), "--api", m.Nodes()[0].API}, some...)...)
	}
	for _, contact := range [][]string{{"vouch", "--withdraw"}, {"revoke", ring.ID(1).String()}, {"serve", "--listen", "127.0.0.1:0", "--join", m.Nodes()[0].Addr}} {
		m.rebootAll(func(n *localnet.Node) error {
			return errors.Join(os.RemoveAll(n.DataDir()), os.CopyFS(n.DataDir(), os.DirFS(filepath.Join(backups, n.ID))))
		})
		command := exec.CommandContext(t.Context(), string(m.Program), append([]string{"authority", contact[0], m.AuthorityDir(), "--api", m.Nodes()[0].API}, contact[1:]...)...)
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = command.Wait() })
		m.awaitErased(keys)
	}
}
