package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/rollcall"
)

// Two keepers of three are destroyed. Two more machines have credentials, and could have succeeded them beyond a cut.
func TestALostQuorumIsReplacedOnlyAfterAWholeRollCall(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 3), t}
	desk, dead := m.Nodes()[0], m.Nodes()[1:]
	m.awaitAbsent(client.ErrNotFound)
	localtest.Eventually(t, func() error {
		for _, node := range m.Nodes() {
			if status, err := node.Client.Status(t.Context()); !status.Voting {
				return fmt.Errorf("%s is not yet in every list (%v)", node.Name, err)
			}
		}
		return nil
	})
	var away []string
	for _, node := range dead {
		if err := m.Destroy(node); err != nil {
			t.Fatal(err)
		}
		away = append(away, m.expect(0, "", "authority", "issue", m.AuthorityDir(), "--campus", "far", "--out", filepath.Join(t.TempDir(), "credential")))
	}
	slices.Sort(away)
	m.Grow(2)
	backup := filepath.Join(t.TempDir(), "authority")
	if err := os.CopyFS(backup, os.DirFS(m.AuthorityDir())); err != nil {
		t.Fatal(err)
	}
	writeOff := func(dir string, more ...string) []string {
		return append([]string{"authority", "write-off", "--api", desk.API, dir, dead[0].ID, dead[1].ID}, more...)
	}

	waiting := "waiting for these 2 machines, which are keepers or may be:\n  " + strings.Join(away, " ")
	m.expect(exitUsage, waiting, writeOff(m.AuthorityDir())...)
	m.expect(0, waiting, writeOff(m.AuthorityDir(), "--they-are-gone")...)
	m.expect(0, "with --not-restored", writeOff(backup, away[0], "--they-are-gone")...)
	if _, err := desk.Client.Put(t.Context(), []byte("before")); !errors.Is(err, client.ErrRetryLater) {
		t.Fatalf("after an incomplete roll, a put ends in: %v", err)
	}
	m.expect(0, `"puts_wait":false`, writeOff(backup, away[0], "--they-are-gone", "--not-restored", "--json")...)
	m.Put(desk, []byte("after"))
	m.awaitAbsent(client.ErrGapAfterWriteOff)
}

// A node of an older version takes no statements.
func TestAVouchNeedsNoStatements(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 0), t}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/roll/") {
			http.Error(w, `{"error":"the API has no such call"}`, http.StatusNotFound)
			return
		}
		_ = json.NewEncoder(w).Encode(client.Roll{Running: []uint32{7}, Unvouched: []uint32{7}, Present: []string{ring.ID(1).String()}})
	}))
	defer node.Close()
	m.expect(0, `"vouched":1`, "authority", "vouch", m.AuthorityDir(), "--no-disk-was-restored", "--json", "--api", node.Listener.Addr().String())
}

// They cannot store the gap, and would have their votes again once their disks were mended.
func TestAWriteOffReplacesNoKeepersThatRunOnFailingDisks(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 0), t}
	sound, failing := ring.ID(1).String(), idStrings([]ring.ID{2, 3})
	list := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 2}, Members: []quorum.Member{{ID: 1}, {ID: 2}, {ID: 3}}}
	statement := rollcall.Statement{Runs: []partition.Run[rollcall.Entry]{{Span: partition.Everything}}}
	statement.Runs[0].Value.History, statement.Runs[0].Value.Abandoned = quorum.Found(list), true
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = client.Roll{Present: []string{sound}, Replaced: failing, Failing: failing}
		if r.URL.Path == "/v1/roll/"+sound {
			answer = client.Statement{Page: statement.Marshal()}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer node.Close()
	writeOff := []string{"authority", "write-off", m.AuthorityDir(), "--they-are-gone", "--not-restored", "--json", "--api", node.Listener.Addr().String()}
	m.expect(0, `"puts_wait_for":["`+strings.Join(failing, `","`), append(writeOff, failing...)...)
	if signed, _ := filepath.Glob(filepath.Join(m.AuthorityDir(), "orders", "replace-*")); len(signed) > 0 {
		t.Errorf("it has signed %v", signed)
	}
}
