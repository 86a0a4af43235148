package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/rollcall"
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

// answering is a clerk with its own answers to some paths. Each has the answers in turn, and then repeats the last. nil is a 503.
type answering struct {
	clerk
	answers map[string][]any
	listed  []client.Order
	calls   []string
}

func (a *answering) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a.mu.Lock()
	answers := a.answers[r.URL.Path]
	if len(answers) > 1 {
		a.answers[r.URL.Path] = answers[1:]
	}
	if len(answers) > 0 && !strings.HasPrefix(r.URL.Path, "/v1/roll/") || r.URL.Path == "/v1/orders" && r.Method == http.MethodPost {
		a.calls = append(a.calls, strings.TrimPrefix(r.URL.Path, "/v1/"))
	}
	a.mu.Unlock()
	switch {
	case r.URL.Path == "/v1/orders" && r.Method == http.MethodGet:
		_ = json.NewEncoder(w).Encode(a.listed)
	case len(answers) == 0:
		a.clerk.ServeHTTP(w, r)
	case answers[0] == nil:
		http.Error(w, `{"error":"too slow"}`, http.StatusServiceUnavailable)
	default:
		_ = json.NewEncoder(w).Encode(answers[0])
	}
}

func (m members) restoredAuthority() string {
	m.Helper()
	restored := filepath.Join(m.TempDir(), "restored")
	if err := os.CopyFS(restored, os.DirFS(m.AuthorityDir())); err != nil {
		m.Fatal(err)
	}
	return restored
}

func TestAKeeperIsRevokedOnlyOnSomebodysYesThoughTheListLacksIt(t *testing.T) {
	t.Parallel()
	a, b := ring.ID(0xa).String(), ring.ID(0xb).String()
	safe := client.Ruling{Safety: client.Safe}
	stores := []any{client.Statement{Page: rollcall.Statement{Runs: []partition.Run[rollcall.Entry]{{Span: partition.Everything}}}.Marshal()}}
	silent := client.Ruling{Safety: client.Unknown, Findings: []client.Finding{{Code: "silent"}}}
	well, needy := client.Health{Verdict: client.Well}, client.Health{Verdict: client.Failing, Blobs: client.BlobHealth{Lost: 1, Awaited: 1}}
	for name, c := range map[string]struct {
		roll            client.Roll
		rulings, health []any
		want            string
	}{
		"keepers":       {client.Roll{Present: []string{a}, Down: []string{b}}, []any{safe}, nil, "roll ok-to-stop orders ok-to-stop orders"},
		"draining":      {client.Roll{}, []any{safe}, nil, "roll ok-to-stop orders ok-to-stop orders"},
		"readers":       {client.Roll{}, []any{silent}, nil, "roll orders"},
		"no ruling":     {client.Roll{Present: []string{a, b}}, []any{nil, client.Ruling{Safety: client.Unknown}, safe}, nil, "roll ok-to-stop ok-to-stop ok-to-stop orders ok-to-stop orders"},
		"off, and kept": {client.Roll{Silent: []string{a, b}}, []any{silent}, []any{needy, well}, "roll ok-to-stop health ok-to-stop health orders ok-to-stop health orders"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := members{localtest.Start(t, 0), t}
			desk := &answering{answers: map[string][]any{"/v1/roll": {c.roll}, "/v1/ok-to-stop": c.rulings, "/v1/health": c.health}}
			if name == "draining" {
				desk.answers["/v1/roll/"+a], desk.answers["/v1/roll/"+b] = stores, stores
			}
			node := httptest.NewServer(desk)
			m.expect(exitFailed, "members.log lacks 2", "authority", "revoke", m.restoredAuthority(), a, b, "--api", node.URL)
			if node.Close(); strings.Join(desk.calls, " ") != c.want {
				t.Errorf("the calls were %v, want %s", desk.calls, c.want)
			}
		})
	}
}

func TestARestoredAuthorityTakesItsLaterLabsFromTheNetwork(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 0), t}
	listed, later, elsewhere, silent := m.admit().String(), ring.ID(0xa).String(), ring.ID(0xb).String(), ring.ID(0xc).String()
	restored := m.restoredAuthority()
	node := httptest.NewServer(&answering{answers: map[string][]any{
		"/v1/roll":           {client.Roll{Present: []string{elsewhere}, Replaced: []string{listed, later}, Silent: []string{silent}}},
		"/v1/keepers":        {[]client.Peer{{ID: later, Campus: "north"}, {ID: elsewhere, Campus: "south"}}},
		"/v1/orders/lacking": {client.OrderNames{Doors: &client.Doors{}}},
	}})
	defer node.Close()
	m.expect(0, "members.log lacks 2 running lab machines", "authority", "door", restored, "--api", node.URL)
	writeOff := []string{"authority", "write-off", restored, "--campus", "north", "--they-are-gone", "--api", node.URL}
	m.expect(0, later+"\n"+listed+"\n", writeOff...)
	m.expect(0, "with their ids too:\n  "+silent+"\n", writeOff...)
	m.expect(exitUsage, "spelling", "authority", "write-off", restored, "--campus", "nroth", silent, "--they-are-gone", "--api", node.URL)
	m.expect(0, elsewhere+"\n", "authority", "write-off", restored, "--campus", "south", "--they-are-gone", "--api", node.URL)
}

func TestAQuotaIsReadLikeAnySizeAndNumberedOnlyByANodeThatHasCaughtUp(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 0), t}
	behind := client.OrderNames{}
	node := httptest.NewServer(&answering{answers: map[string][]any{
		"/v1/health":         {client.Health{Campuses: []client.CampusHealth{{Keepers: 4, LimitBytes: 1 << 40}}}},
		"/v1/orders/lacking": {behind, behind, client.OrderNames{Doors: &client.Doors{}, LastQuota: 6}},
	}})
	defer node.Close()
	for _, size := range []string{"1,5GB", "500.000"} {
		m.expect(exitUsage, size, "authority", "quota", m.AuthorityDir(), size, "--api", node.URL)
	}
	m.expect(0, "quota 7 for all", "authority", "quota", m.AuthorityDir(), "1.5GB", "--api", node.URL)
}

func TestAListOfIDsIsReadAsPeopleSaveItOrRefused(t *testing.T) {
	const a, b = "00c1e09a4b2d37f6", "d7f92f929b7171ac"
	utf16 := func(text string) string { return "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00" }
	for text, isGood := range map[string]bool{
		a + "\n" + b:                        true,
		a + "\r" + b + "\r":                 true,
		a + ", " + strings.ToUpper(b):       true,
		"\ufeff" + a + "\r\n\r\n" + b + " ": true,
		utf16(a + "\r\n" + b + "\r\n"):      true,
		"# class of 2027\n" + a + " # Ann\n# " + ring.ID(9).String() + "\n" + b:                                     true,
		"Name;Node ID\r\n\"Ann Lee\";\"" + a + "\"\r\nBo;" + b + "\r\n;\r\n":                                        true,
		"2027-01-10T05:00:00Z node=" + a + " campus=\"north\" publish=false store=false expires=never issued\n" + b: true,
		"#" + ring.ID(9).String() + "\n##\n" + a + ",#N/A\nRoom #4," + b:                                            true,
		"sep=;\nname;id\nAnn;" + a + "\nBo;" + b:                                                                    true,
		"name,id\nAda,#N/A\n" + a + "\n" + b:                                                                        false,
		"name,id\nAda\n" + a + "\n" + b:                                                                             false,
		"Ada,#N/A\n" + a + "\n" + b:                                                                                 false,
		"Ada,\n" + a + "\n" + b:                                                                                     false,
		"#N/A," + a + "\nBo," + b:                                                                                   false, // a formula has failed
		a + "\n#N/A\n" + b:                                                                                          false,
		a + ",#4," + b:                                                                                              false,
		a[2:] + "\n" + b:                                                                                            false, // a spreadsheet has taken its zeros
		a + "\n1.23457E+15\n" + b:                                                                                   false,
		a + "\nAnn Lee,\n" + b:                                                                                      false,
		"Ann," + a + ",1234567890123456":                                                                            false,
	} {
		path := filepath.Join(t.TempDir(), "leavers")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if ids, err := readIDs(path); (err == nil) != isGood || isGood && fmt.Sprint(ids) != "["+a+" "+b+"]" {
			t.Errorf("%q gives %v and %v", text, ids, err)
		}
	}
}

func TestARevocationPastTheLimitIsRefusedBeforeAnyIsSigned(t *testing.T) {
	t.Parallel()
	m, c := members{localtest.Start(t, 0), t}, new(clerk)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/orders/lacking" {
			_ = json.NewEncoder(w).Encode(client.OrderNames{Room: &client.OrderRoom{Revocations: 1}})
			return
		}
		c.ServeHTTP(w, r)
	}))
	defer node.Close()
	first, second := m.admit().String(), m.admit().String()
	m.expect(exitFailed, "room for 1 more", "authority", "revoke", m.AuthorityDir(), first, second, "--now", "--api", node.URL)
	if signed, _ := os.ReadDir(filepath.Join(m.AuthorityDir(), "orders")); slices.ContainsFunc(signed, func(e os.DirEntry) bool { return e.Name() != "found" }) {
		t.Errorf("it has signed %v", signed)
	}
	m.expect(0, "passing it on", "authority", "revoke", m.AuthorityDir(), first, "--now", "--api", node.URL)
}

func TestManyReadersAreRevokedByFewOrdersWhichEndWithTheirCredentials(t *testing.T) {
	t.Parallel()
	m, turn := members{localtest.Start(t, 8), t}, 0
	issuer, err := authority.Open(m.AuthorityDir())
	if err != nil {
		t.Fatal(err)
	}
	run := func(want string, args ...string) {
		t.Helper()
		m.expect(0, want, slices.Concat([]string{"authority", args[0], m.AuthorityDir(), "--api", m.Nodes()[turn%8].API}, args[1:])...)
	}
	var list []string
	for i := range 250 {
		terms := member.Terms{Campus: "north", Expires: member.ExpiryAt(time.Now().Add(-time.Minute))}
		if i < 20 {
			terms.Expires += 3600
		}
		credential, err := issuer.Issue(terms)
		if err != nil {
			t.Fatal(err)
		}
		list = append(list, credential.ID.String())
	}
	path := filepath.Join(t.TempDir(), "leavers.txt")
	if err := os.WriteFile(path, []byte(strings.Join(list[1:], "\r\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	run("revoke 250 members", "revoke", list[0], list[1], "--from", path)
	if signed, err := issuer.Revocations(); len(signed) != 3 {
		t.Errorf("it has signed %d orders: %v", len(signed), err)
	}
	// Two of the orders name only members whose credentials have expired. A later command ends those,
	// at a node that three others have called: only a caller tells its time.
	for deadline := time.Now().Add(2 * time.Minute); ; turn++ {
		run("revoke 250 members", "revoke", list[0], "--from", path)
		orders, err := m.Nodes()[4].Client.Orders(t.Context())
		left := slices.DeleteFunc(orders, func(o client.Order) bool { return !strings.HasPrefix(o.Text, "revoke ") })
		if len(left) == 50 && slices.ContainsFunc(left, func(o client.Order) bool { return o.Text == "revoke "+list[0] }) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("a node has %d revocations: %v", len(left), err)
		}
	}
	if revoked, err := issuer.Revoked(); len(revoked) != len(list) {
		t.Errorf("the authority would renew all but %d of them: %v", len(revoked), err)
	}
}

func TestARevocationEndsOnlyIfBothClocksAgreeAndTheAuthorityHasThemAll(t *testing.T) {
	t.Parallel()
	past, future := member.ExpiryAt(time.Now().Add(-time.Hour)), member.ExpiryAt(time.Now().Add(time.Hour))
	for _, c := range []struct {
		ended  member.Expiry
		listed []client.Order
		want   bool
	}{{past, nil, true}, {future, nil, false}, {member.NeverExpires, nil, false}, {past, []client.Order{{Text: member.Revocation(9).String()}}, false}} {
		m, desk := members{localtest.Start(t, 0), t}, new(clerk)
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/v1/orders/lacking":
				_ = json.NewEncoder(w).Encode(client.OrderNames{Ended: uint32(c.ended)})
			case r.URL.Path == "/v1/orders" && r.Method == http.MethodGet:
				_ = json.NewEncoder(w).Encode(c.listed)
			default:
				desk.ServeHTTP(w, r)
			}
		}))
		for range 2 {
			m.expect(0, "passing it on", "authority", "revoke", m.AuthorityDir(), m.admit().String(), "--now", "--api", node.URL)
		}
		if node.Close(); slices.Contains(desk.given, member.Lapse) != c.want {
			t.Errorf("%+v: it gave orders of the kinds %v", c, desk.given)
		}
	}
}

func TestRevocationsTakeNoRoomFromTakedowns(t *testing.T) {
	t.Parallel()
	for text, hasRoom := range map[string]bool{"revoke %016x": true, "takedown %064x": false} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			given := make([]client.Order, member.MaxListed)
			for i := range given {
				given[i].Text = fmt.Sprintf(text, i)
			}
			_ = json.NewEncoder(w).Encode(given)
		}))
		if err := checkRoomForOrders(t.Context(), apiFlags{API: node.URL}.client(), []blob.Key{{1}, {2}, {3}}); (err == nil) != hasRoom {
			t.Errorf("beside many orders such as %q: %v", text, err)
		}
		node.Close()
	}
}
