package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
)

// admit makes a keeper that never runs.
func (m members) admit() ring.ID {
	m.Helper()
	issuer, err := authority.Open(m.AuthorityDir())
	if err != nil {
		m.Fatal(err)
	}
	credential, err := issuer.Issue(member.Terms{Campus: "north", MayStore: true})
	if err != nil {
		m.Fatal(err)
	}
	return credential.ID
}

func TestRevokingAnUnknownIDFailsButGivesTheOrder(t *testing.T) {
	t.Parallel()
	m, c := members{localtest.Start(t, 0), t}, new(clerk)
	node := httptest.NewServer(c)
	m.expect(exitFailed, "check that id", "authority", "revoke", m.AuthorityDir(), (m.admit() ^ 0x100).String(), "--api", node.URL)
	if node.Close(); !slices.Contains(c.given, member.Revoke) {
		t.Error("a restored authority could not expel its later members")
	}
}

func TestAKeeperIsRevokedOnlyOnceTheLastRevocationHasSpread(t *testing.T) {
	t.Parallel()
	m, node := members{localtest.Start(t, 0), t}, httptest.NewServer(new(clerk))
	defer node.Close()
	began := time.Now()
	for range 2 {
		m.expect(0, "passing it on", "authority", "revoke", m.AuthorityDir(), m.admit().String(), "--api", node.URL)
	}
	if took := time.Since(began); took < spreadTime {
		t.Errorf("both were revoked within %v", took)
	}
}

func TestARevocationWaitsWhileItIsUnsafeUnlessItIsUrgent(t *testing.T) {
	t.Parallel()
	for flag, wantRulings := range map[string]int32{"--now=false": 2, "--now": 0} {
		m, c := members{localtest.Start(t, 0), t}, new(clerk)
		var rulings atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/ok-to-stop" {
				ruling := client.Ruling{Safety: client.Safe}
				if rulings.Add(1) == 1 {
					ruling.Safety = client.Unsafe
				}
				_ = json.NewEncoder(w).Encode(ruling)
				return
			}
			if r.URL.Path == "/v1/orders" && rulings.Load() != wantRulings {
				t.Errorf("with %s the order came after %d rulings", flag, rulings.Load())
			}
			c.ServeHTTP(w, r)
		}))
		m.expect(0, "passing it on", "authority", "revoke", m.AuthorityDir(), m.admit().String(), flag, "--api", node.URL)
		node.Close()
	}
}
