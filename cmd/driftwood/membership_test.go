package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/host/folders"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
)

var ordersNodes = flag.Int("orders-nodes", 10, "the size of the network in TestOrdersTakeHoldUnderChurn")

// members is a network of real processes, as its operator sees it.
type members struct {
	*localtest.Network
	*testing.T
}

// expect runs a command, and returns its output if it ended with this code and said this.
func (m members) expect(code int, says string, args ...string) string {
	m.Helper()
	result := m.Program.Run(m.T, "some bytes", args...)
	if result.Code != code || !strings.Contains(result.Stdout+result.Stderr, says) {
		m.Fatalf("driftwood %q: %+v, want code %d and %q", args, result, code, says)
	}
	return strings.TrimSpace(result.Stdout)
}

// serveAuthority returns its address, and a way to stop it.
func (m members) serveAuthority(flags ...string) (addr string, stop func()) {
	return m.serveFolder(m.AuthorityDir(), flags...)
}

func (m members) serveFolder(dir string, flags ...string) (addr string, stop func()) {
	args := []string{"authority", "serve", dir, "--listen", "127.0.0.1:0", "--join", m.Nodes()[0].Addr}
	server := exec.Command(string(m.Program), append(args, flags...)...)
	log, err := server.StderrPipe()
	if err := errors.Join(err, server.Start()); err != nil {
		m.Fatal(err)
	}
	stop = sync.OnceFunc(func() { _, _ = server.Process.Kill(), server.Wait() })
	m.Cleanup(stop)
	for lines := bufio.NewScanner(log); addr == "" && lines.Scan(); { // its first contact with a node may be logged before that
		_, addr, _ = strings.Cut(lines.Text(), " addr=")
	}
	return addr, stop
}

func TestJoiningByToken(t *testing.T) {
	m := members{localtest.Start(t, 4), t}
	key := m.Put(m.Nodes()[0], []byte("week 1")).Key
	server, stopServer := m.serveAuthority()
	invite := func(flags ...string) string {
		return m.expect(0, "dw1_", append([]string{"authority", "invite", m.AuthorityDir(), "--campus", "north", "--server", server}, flags...)...)
	}
	home := filepath.Join(filepath.Dir(m.AuthorityDir()), "nodes", "student") // where Add looks for a credential
	t.Setenv(folders.HomeVariable, home)

	token := invite("--lease", "6s")
	m.expect(exitUsage, "not a whole token", "join", token[:len(token)-3])
	m.expect(exitRefused, "expired", "join", invite("--expires", "1ns"))
	m.expect(0, "on campus north. It may only read", "join", token, "--no-start")
	m.expect(exitFailed, "joined already", "join", token)
	m.expect(exitRefused, "spent", "join", token, "--replace")

	first, err := keyfile.Load(folders.Default().Credential())
	student, addErr := m.Add(localtest.Context(t), localnet.Spec{Name: "student"})
	if err := errors.Join(err, addErr); err != nil {
		t.Fatal(err)
	}
	m.expect(exitRefused, "may only read", "put", "-", "--api", student.API)
	localtest.Eventually(t, func() error {
		if !first.Expires.Passed(time.Now().Add(-6 * time.Second)) { // and its sessions have been swept
			return errors.New("the first credential still holds")
		}
		_, err := student.Client.Get(t.Context(), key)
		return err
	})

	stopServer()
	m.expect(exitFailed, "cannot reach the authority", "join", invite(), "--replace")
	m.Put(m.Nodes()[slices.IndexFunc(m.Nodes(), func(n *localnet.Node) bool { return n != student })], []byte("week 2"))
}

func TestJoiningAgainKeepsTheOldKey(t *testing.T) {
	m := members{localtest.Start(t, 1), t}
	server, _ := m.serveAuthority()
	old, _ := m.enrolled(server)
	token := m.expect(0, "dw1_", "authority", "invite", m.AuthorityDir(), "--campus", "north", "--server", server)
	m.expect(0, "Joined", "join", token, "--no-start", "--replace")
	files, _ := filepath.Glob(folders.Default().Credential() + "*")
	if !slices.ContainsFunc(files, func(file string) bool { kept, _ := keyfile.Load(file); return kept.ID == old.ID }) {
		t.Errorf("it is in none of %v", files)
	}
}

func TestAMachineTakesItsNewKeyAndKeepsTheOld(t *testing.T) {
	m, file := members{localtest.Start(t, 1), t}, filepath.Join(t.TempDir(), "new")
	t.Setenv(folders.HomeVariable, t.TempDir())
	path := folders.Default().Credential()
	id := m.expect(0, "", "authority", "issue", m.AuthorityDir(), "--campus", "south", "--out", path)
	m.expect(exitFailed, "joined already", "join", m.Nodes()[0].CredentialFile(), "--no-start")
	m.root(0, "write it off", "replace", id, "--out", file)
	for range 2 {
		m.expect(0, id+" on campus south. It may read and publish.", "join", file, "--no-start")
	}
	kept, _ := filepath.Glob(path + ".before-*")
	if c, err := keyfile.Load(path); len(kept) != 1 || len(c.Join) != 1 || c.Join[0].String() != m.Nodes()[0].Addr {
		t.Errorf("it keeps %v, and starts from %v: %v", kept, c.Join, err)
	}
}

// enrolled joins by token, and returns a way to run the node with no --join until it is ready.
func (m members) enrolled(server string) (c member.Credential, run func()) {
	m.Setenv(folders.HomeVariable, m.TempDir())
	token := m.expect(0, "dw1_", "authority", "invite", m.AuthorityDir(), "--campus", "north", "--server", server)
	m.expect(0, "Joined", "join", token, "--no-start")
	path := folders.Default().Credential()
	c, err := keyfile.Load(path)
	if err != nil {
		m.Fatal(err)
	}
	return c, func() {
		node := exec.Command(string(m.Program), "node", "--json", "--credential", path, "--data", m.TempDir(), "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0")
		output, err := node.StdoutPipe()
		if err := errors.Join(err, node.Start()); err != nil {
			m.Fatal(err)
		}
		defer func() { _, _ = node.Process.Kill(), node.Wait() }()
		var listening client.Listening
		if err := json.NewDecoder(output).Decode(&listening); err != nil {
			m.Fatal(err)
		}
		localtest.Eventually(m.T, func() error { return client.New(listening.API).Ready(m.Context()) })
	}
}

func TestANewcomerJoinsThroughItsSampleOrElseTheFixedList(t *testing.T) {
	m := members{localtest.Start(t, 4), t}
	fixed, others := m.Nodes()[0], m.Nodes()[1:]
	server, _ := m.serveAuthority("--api", others[0].API)
	withSample := func(suits func([]netip.AddrPort) bool) (run func()) {
		localtest.Eventually(t, func() error {
			var c member.Credential
			if c, run = m.enrolled(server); len(c.Join) != 1 || c.Join[0].String() != fixed.Addr {
				t.Fatalf("the fixed list is %v", c.Join)
			} else if !suits(c.Sample) {
				return fmt.Errorf("the sample is %v", c.Sample)
			}
			return nil
		})
		return run
	}
	namesOthers := func(sample []netip.AddrPort) bool {
		return slices.ContainsFunc(sample, func(a netip.AddrPort) bool { return a.String() != fixed.Addr })
	}
	prompt, fromDrawer := withSample(namesOthers), withSample(namesOthers)

	wake := localtest.Freeze(t, fixed)
	prompt()
	wake()

	for _, n := range others {
		m.Kill(n)
	}
	fromDrawer()
	server, _ = m.serveAuthority("--api", others[0].API) // which is gone too
	withSample(func(sample []netip.AddrPort) bool { return sample == nil })()
}

func TestAnotherNetworksCredentialsAndOrdersAreRefused(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 1), t}
	ours, dir := m.Nodes()[0], t.TempDir()
	credential := filepath.Join(dir, "credential")
	m.expect(0, "Made the keys", "authority", "init", dir)
	id := m.expect(0, "", "authority", "issue", dir, "--campus", "north", "--out", credential)
	m.expect(exitFailed, "another network", "node", "--credential", credential, "--data", t.TempDir(),
		"--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--join", ours.Addr)
	m.expect(exitRefused, "no order of this node's authority", "authority", "revoke", dir, id, "--api", ours.API)
}

func TestANetworkIsFoundedOnceAndOnlyInAnUnusedFolder(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 1), t}
	other, fresh := t.TempDir(), filepath.Join(t.TempDir(), "not", "yet")
	m.expect(exitFailed, "has been founded", "authority", "found", m.AuthorityDir(), "--data", fresh)
	if _, err := os.Stat(fresh); err == nil {
		t.Error("the refusal made a folder")
	}
	m.expect(0, "", "authority", "init", other)
	m.expect(exitFailed, "has been used", "authority", "found", other, "--data", m.Nodes()[0].DataDir())
	m.expect(0, "founds network", "authority", "found", other, "--data", fresh) // the refusal did not count
	m.expect(exitFailed, "has been founded", "authority", "found", other, "--data", t.TempDir())
}

func TestAWriteOffNamesTheMissingOrACampus(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 1), t}
	desk, gone := m.Nodes()[0], m.Grow(2, "--always-on") // a laptop is missed only until the lists have gone on without it
	m.Grow(4)
	slices.SortFunc(gone, func(a, b *localnet.Node) int { return strings.Compare(a.ID, b.ID) })
	writeOff := func(code int, says string, args ...string) string {
		t.Helper()
		return m.expect(code, says, append([]string{"authority", "write-off", m.AuthorityDir(), "--they-are-gone", "--api", desk.API}, args...)...)
	}
	awaitMissing := func(want ...string) {
		t.Helper()
		localtest.Eventually(t, func() error {
			if status, err := desk.Client.Status(t.Context()); err != nil || !slices.Equal(status.Missing, want) {
				return fmt.Errorf("it misses %v (%v), want %v", status.Missing, err, want)
			}
			return nil
		})
	}
	awaitOrder := func(text string) {
		t.Helper()
		m.everywhere(m.Nodes(), func(n *localnet.Node) error {
			orders, err := n.Client.Orders(t.Context())
			if !slices.ContainsFunc(orders, func(o client.Order) bool { return strings.Contains(o.Text, text) }) {
				return errors.Join(err, fmt.Errorf("it has only %v", orders))
			}
			return nil
		})
	}
	m.everywhere(m.Nodes(), func(n *localnet.Node) error { // so that all are known as keepers
		if receipt := m.Put(desk, []byte(time.Now().String())); !slices.Contains(receipt.Holders, n.ID) {
			return errors.New("it has held nothing")
		}
		return nil
	})
	awaitMissing()
	writeOff(0, "nothing was written off")
	writeOff(exitUsage, "it is not gone", desk.ID)
	writeOff(exitUsage, "no member on campus", "--campus", "atlantis")

	m.Kill(gone[0])
	m.Kill(gone[1])
	awaitMissing(gone[0].ID, gone[1].ID)
	m.expect(0, gone[1].ID, "status", "--api", desk.API)
	writeOff(0, gone[0].ID+"\n"+gone[1].ID+"\n")
	awaitOrder("write-off " + gone[0].ID + " " + gone[1].ID)
	awaitMissing()

	issuer, err := authority.Open(m.AuthorityDir())
	if err != nil {
		t.Fatal(err)
	}
	var labs []string
	for i := range 260 {
		if c, err := issuer.Issue(member.Terms{Campus: "the \"old\" town", MayStore: i < 250}); err != nil {
			t.Fatal(err)
		} else if c.MayStore {
			labs = append(labs, c.ID.String())
		}
	}
	slices.Sort(labs)
	writeOff(0, strings.Join(labs, "\n")+"\nNode", "--campus", "the \"old\" town")
	for _, id := range labs {
		awaitOrder(id)
	}
	orders, _ := desk.Client.Orders(t.Context())
	if last := orders[len(orders)-3:]; !last[0].Issued.Equal(last[2].Issued) {
		t.Errorf("one command gave several dates: %v", last)
	}
}

func TestOrdersTakeHoldUnderChurn(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, *ordersNodes), t}
	banned, innocent := bytes.Repeat([]byte("banned"), 10_000), []byte("innocent")
	bannedKey, receipt := m.Put(m.Nodes()[0], banned).Key, m.Put(m.Nodes()[0], innocent)
	m.everywhere(m.Nodes(), func(n *localnet.Node) error { // so that every cache has it
		_, err := n.Client.Get(t.Context(), bannedKey)
		return err
	})
	expelled := m.Node(receipt.Holders[0])
	// The other faults spare that blob's holders: losing three of them at once is beyond the promise.
	others := slices.DeleteFunc(m.Nodes(), func(n *localnet.Node) bool { return m.holds(n, receipt.Key) })
	desk, sleeper, stopped := others[0], others[1], others[2]
	m.churn(others[3:])
	awake := func() []*localnet.Node {
		return slices.DeleteFunc(m.Nodes(), func(n *localnet.Node) bool { return n == expelled || n == sleeper })
	}

	m.Kill(stopped)
	wake := localtest.Freeze(t, sleeper)
	given := time.Now()
	m.expect(0, "passing it on", "authority", "revoke", m.AuthorityDir(), expelled.ID, "--api", desk.API)
	m.expect(0, "passing it on", "authority", "takedown", m.AuthorityDir(), bannedKey, "--api", desk.API)
	m.everywhere(awake(), func(n *localnet.Node) error { return errors.Join(m.hasErased(n, bannedKey), m.shuns(n, expelled)) })
	t.Logf("in force on %d nodes after %v", len(awake()), time.Since(given).Round(time.Millisecond))
	localtest.Eventually(t, func() error {
		if copies := len(slices.DeleteFunc(awake(), func(n *localnet.Node) bool { return !m.holds(n, receipt.Key) })); copies < 4 {
			return fmt.Errorf("%d copies without the expelled node", copies)
		}
		return nil
	})
	t.Logf("its copy was remade after %v", time.Since(given).Round(time.Millisecond))

	time.Sleep(time.Until(given.Add(4 * time.Second))) // A shorter pause does not count as sleep.
	wake()
	m.neverServes(sleeper, bannedKey)
	restarted, err := m.Add(localtest.Context(t), stopped.Spec)
	if err != nil {
		t.Fatal(err)
	}
	m.neverServes(restarted, bannedKey)
	m.everywhere([]*localnet.Node{sleeper, restarted}, func(n *localnet.Node) error { return m.hasErased(n, bannedKey) })
	if _, err := desk.Client.Put(t.Context(), banned); !errors.Is(err, client.ErrGone) {
		t.Errorf("putting it again: %v", err)
	}
	if _, err := expelled.Client.Put(t.Context(), []byte("after my time")); err == nil {
		t.Error("the expelled node could put")
	}
	for _, order := range [][]string{{"revoke", m.AuthorityDir(), desk.ID}, {"takedown", m.AuthorityDir(), receipt.Key}, {"vouch", m.AuthorityDir(), "--no-disk-was-restored"}} {
		m.expect(exitUsage, "no order spreads from it", slices.Concat([]string{"authority"}, order, []string{"--api", expelled.API})...)
	}
}

// churn replaces 4% of the network a minute, starting now, until the test ends or the victims run out.
func (m members) churn(victims []*localnet.Node) {
	ctx, stop := context.WithCancel(m.Context())
	var churning sync.WaitGroup
	m.Cleanup(func() { stop(); churning.Wait() })
	gap := time.Minute * 25 / time.Duration(len(m.Nodes()))
	churning.Go(func() {
		for _, i := range rand.Perm(len(victims)) {
			m.Kill(victims[i])
			if _, err := m.Add(ctx, localnet.Spec{Name: fmt.Sprint("arrival-", i), Campus: victims[i].Campus}); err != nil && ctx.Err() == nil {
				m.Error(err)
			}
			select {
			case <-ctx.Done():
				return
			case <-time.After(gap):
			}
		}
	})
}

// everywhere waits until each of the nodes has passed the check, or left.
func (m members) everywhere(nodes []*localnet.Node, check func(*localnet.Node) error) {
	m.Helper()
	for _, n := range nodes {
		localtest.Eventually(m.T, func() error {
			if err := check(n); err != nil && !n.HasExited() {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			return nil
		})
	}
}

func (m members) holds(n *localnet.Node, key string) bool {
	response, err := n.Client.Do(m.Context(), http.MethodGet, "/v1/local/blobs/"+key, nil)
	if err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
	return err == nil
}

func (m members) hasErased(n *localnet.Node, key string) error {
	if _, err := n.Client.Get(m.Context(), key); !errors.Is(err, client.ErrGone) {
		return fmt.Errorf("a get ends in %v", err)
	}
	return filepath.WalkDir(n.DataDir(), func(path string, _ os.DirEntry, err error) error {
		if strings.Contains(path, key[8:]) {
			return fmt.Errorf("it keeps %s", path)
		}
		return err
	})
}

func (m members) shuns(n, expelled *localnet.Node) error {
	orders, err := n.Client.Orders(m.Context())
	if !slices.ContainsFunc(orders, func(o client.Order) bool { return o.Text == "revoke "+expelled.ID }) {
		return errors.Join(err, errors.New("it lacks the revocation"))
	}
	status, err := n.Client.Status(m.Context())
	if slices.ContainsFunc(slices.Concat(status.Successors, status.Predecessors, status.Fingers), func(p client.Peer) bool { return p.ID == expelled.ID }) {
		return errors.New("it routes through the expelled node")
	}
	return err
}

// neverServes asks for the blob at once, and again for as long as it is told to retry.
func (m members) neverServes(n *localnet.Node, key string) {
	m.Helper()
	_, err := client.Retry(m.Context(), localtest.Patience, func() (any, error) { return n.Client.Get(m.Context(), key) })
	if !errors.Is(err, client.ErrGone) {
		m.Errorf("%s came back, and its first answer was: %v", n.Name, err)
	}
}
