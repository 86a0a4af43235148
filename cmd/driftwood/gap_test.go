package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
)

func (m members) awaitAbsent(want error) {
	m.Helper()
	m.everywhere(m.Nodes(), func(n *localnet.Node) error {
		if _, err := n.Client.Get(m.Context(), absentKey); !errors.Is(err, want) {
			return fmt.Errorf("an absent key gets: %v", err)
		}
		return nil
	})
}

// rebootAll is restartAll for the whole machines.
func (m members) rebootAll(meanwhile func(*localnet.Node) error) (ids []string) {
	m.Helper()
	return m.restartAll(func(n *localnet.Node) error { return errors.Join(m.PowerOff(n), meanwhile(n)) })
}

// restartAll kills every node, and starts each again after doing something to it.
func (m members) restartAll(meanwhile func(*localnet.Node) error) (ids []string) {
	m.Helper()
	nodes := m.Nodes()
	for _, node := range nodes {
		m.Kill(node)
	}
	for _, node := range nodes {
		err := meanwhile(node)
		if err == nil {
			_, err = m.Add(localtest.Context(m.T), node.Spec)
		}
		if ids = append(ids, node.ID); err != nil {
			m.Fatal(err)
		}
	}
	if err := m.AwaitRing(localtest.Context(m.T)); err != nil {
		m.Fatal(err)
	}
	return ids
}

// An earlier write-off was signed by a clock that was decades ahead, and only the authority's folder still has it.
func TestTheManualsWriteOffWorksAfterEveryDiskWasEmptied(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 3), t}
	issuer, err := authority.Open(m.AuthorityDir())
	if err != nil {
		t.Fatal(err)
	}
	ahead, err := issuer.Order(member.WriteOffsOf([]ring.ID{1})[0], time.Now().AddDate(70, 0, 0))
	if err != nil {
		t.Fatal(err)
	}
	ids := m.rebootAll(func(n *localnet.Node) error { return os.RemoveAll(n.DataDir()) })
	desk := m.Nodes()[0]
	localtest.Eventually(t, func() error { // until all are keepers
		if roll, err := desk.Client.CallRoll(t.Context(), 0); len(roll.Running) < len(ids) {
			return fmt.Errorf("the roll is %v (%v)", roll, err)
		}
		return nil
	})
	m.expect(0, "these 3", append([]string{"authority", "write-off", m.AuthorityDir(), "--they-are-gone", "--api", desk.API}, ids...)...)
	if status, err := desk.Client.Status(t.Context()); err != nil || !status.LastWriteOff.After(ahead.Time()) {
		t.Errorf("the order is dated %v, and so before the last (%v)", status.LastWriteOff, err)
	}
	m.Put(desk, []byte("after"))
	m.awaitAbsent(client.ErrGapAfterWriteOff)
	if said := m.Program.Run(t, "", "get", absentKey, "--api", desk.API, "--retry", "1h").Stderr; !strings.Contains(said, "gap") || strings.Contains(said, "authority") {
		t.Errorf("get says %q", said)
	}
}

// The node misses three: one is silent, one is only no keeper just now, and one has been emptied.
func TestAWriteOffNamesNobodyWhoAnswers(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 0), t}
	silent, well, emptied := ring.ID(1).String(), ring.ID(2).String(), ring.ID(3).String()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = client.Status{Missing: []string{silent, well, emptied}}
		if r.URL.Path == "/v1/roll" {
			answer = client.Roll{Present: []string{well, emptied}, Replaced: []string{emptied}}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer node.Close()
	m.expect(0, silent+"\n"+emptied+"\nNode", "authority", "write-off", m.AuthorityDir(), "--they-are-gone", "--api", node.Listener.Addr().String())
}

// One keeper answered on another page of the roll, and one on none.
func TestAVouchNamesTheKeepersThatDidNotAnswer(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 0), t}
	silent, late := ring.ID(1).String(), ring.ID(2).String()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(client.Roll{Present: []string{late}, Silent: []string{silent, late, silent}})
	}))
	defer node.Close()
	m.expect(0, "in reach: "+silent+"\n", "authority", "vouch", m.AuthorityDir(), "--no-disk-was-restored", "--api", node.Listener.Addr().String())
}
