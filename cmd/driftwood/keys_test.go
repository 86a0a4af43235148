package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/enrol"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/node"
	"driftwood/internal/ring"
)

func (m members) must(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

// labs are the running nodes that Start and Grow have made, by name.
func (m members) labs() []*localnet.Node {
	labs := slices.DeleteFunc(m.Nodes(), func(n *localnet.Node) bool { return !strings.HasPrefix(n.Name, "node-") })
	slices.SortFunc(labs, func(a, b *localnet.Node) int { return strings.Compare(a.Name, b.Name) })
	return labs
}

// root runs one of the authority's commands on its folder, at the first lab.
func (m members) root(code int, says, command string, args ...string) string {
	m.Helper()
	return m.expect(code, says, append([]string{"authority", command, m.AuthorityDir(), "--api", m.labs()[0].API}, args...)...)
}

// credentialOf is where Add looks for that of a node.
func (m members) credentialOf(name string) string {
	return filepath.Join(filepath.Dir(m.AuthorityDir()), "nodes", name, "credential")
}

func (m members) start(name string) *localnet.Node {
	m.Helper()
	n, err := m.Add(localtest.Context(m.T), localnet.Spec{Name: name, Campus: "north", NoStore: true})
	m.must(err)
	return n
}

func (m members) tokenOf(dir, server string, flags ...string) enrol.Token {
	m.Helper()
	token, err := enrol.ParseToken(m.expect(0, "dw1_", append([]string{"authority", "invite", dir, "--campus", "north", "--server", server}, flags...)...))
	m.must(err)
	return token
}

// joined starts a node that has joined by a token.
func (m members) joined(name string, token enrol.Token) *localnet.Node {
	m.Helper()
	c, err := enrol.Join(m.Context(), token)
	m.must(err)
	m.must(keyfile.Save(m.credentialOf(name), c))
	return m.start(name)
}

// reads waits until a node gets a blob that it cannot have had.
func (m members) reads(n *localnet.Node) {
	m.Helper()
	key := m.Put(m.labs()[0], fmt.Append(nil, time.Now())).Key
	localtest.Eventually(m.T, func() error { _, err := n.Client.Get(m.Context(), key); return err })
}

func (m members) eventuallySays(says string, args ...string) {
	m.Helper()
	localtest.Eventually(m.T, func() error {
		if result := m.Program.Run(m.T, "", args...); !strings.Contains(result.Stdout+result.Stderr, says) {
			return fmt.Errorf("driftwood %q: %+v, want %q", args, result, says)
		}
		return nil
	})
}

func TestANetworkMovesToADoorAndKeepsItsTokensAndCredentials(t *testing.T) {
	t.Parallel()
	m, door := members{localtest.Start(t, 3), t}, filepath.Join(t.TempDir(), "door")
	server, stopRoot := m.serveAuthority()
	unused, student := m.tokenOf(m.AuthorityDir(), server), m.joined("student", m.tokenOf(m.AuthorityDir(), server, "--lease", "9s"))
	lecturer := m.joined("lecturer", m.tokenOf(m.AuthorityDir(), server, "--publisher"))
	m.root(0, lecturer.ID, "door")
	m.root(0, "have moved there: 1", "door", "--out", door)
	m.eventuallySays("No member needs the root", "authority", "door", m.AuthorityDir(), "--api", m.labs()[0].API)

	stopRoot()
	m.must(os.Rename(m.AuthorityDir(), m.AuthorityDir()+"-offline"))
	_, stopDoor := m.serveFolder(door, "--listen", server)
	m.reads(m.joined("newcomer", unused))
	formerID, _ := ring.ParseID(student.ID)
	m.eventuallySays(member.DoorID(formerID).String(), "status", "--api", student.API)
	m.reads(student)
	stopDoor()
	m.reads(lecturer)
	m.Put(lecturer, []byte("with the server off"))

	m.must(os.Rename(m.AuthorityDir()+"-offline", m.AuthorityDir()))
	m.root(0, "passing it on", "revoke", student.ID) // by the id that the root has on its list
	m.eventuallySays("revoked", "status", "--api", student.API)
}

func TestADoorKeysThiefCanReadButNotPublishStoreOrOrder(t *testing.T) {
	t.Parallel()
	m, dir := members{localtest.Start(t, 3), t}, t.TempDir()
	lab := m.labs()[0]
	key := m.Put(lab, []byte("week 1")).Key
	m.root(0, "Door key 1", "door", "--out", dir)
	stolen, err := authority.OpenToAdmit(dir)
	m.must(err)
	door := stolen.Signer()
	forge := func(id ring.ID, terms member.Terms) *node.Node { // the program itself would not load most of these
		private := member.NewKey()
		terms.Campus = "north"
		n, err := node.Start(node.Config{
			Credential: member.Credential{Network: door.Network, Secret: door.Secret, Doors: door.Doors, PrivateKey: private, Certificate: door.Certify(id, member.PublicKeyOf(private), terms)},
			DataDir:    t.TempDir(), RunDir: t.TempDir(), CacheSize: 1 << 24, StoreSize: 1 << 24,
			Listen: netip.MustParseAddrPort("127.0.0.1:0"), Join: []netip.AddrPort{netip.MustParseAddrPort(lab.Addr)},
		})
		m.must(err)
		t.Cleanup(func() { _ = n.Close() })
		return n
	}
	labID, _ := ring.ParseID(m.labs()[1].ID)
	forgeries := []*node.Node{
		forge(member.DoorID(member.NewID()), member.Terms{MayPublish: true}), forge(member.DoorID(member.NewID()), member.Terms{MayStore: true}), forge(labID, member.Terms{}),
	}
	reader := forge(member.DoorID(member.NewID()), member.Terms{})
	for _, n := range forgeries {
		localtest.Eventually(t, func() error {
			if status := n.Status(); status.Ready || !slices.Contains(status.Troubles, "alone") {
				return fmt.Errorf("a forged member's status is %+v", status)
			}
			return nil
		})
	}
	if !reader.Status().Ready {
		t.Error("the same program is not met as a reader")
	}
	banned, _ := blob.ParseKey(key)
	for _, order := range []member.Order{member.Revocation(labID), member.TakedownOf(banned), member.RekeyOf(labID, 1, member.PublicKey{}), door.Doors} {
		if err := lab.Client.SubmitOrder(t.Context(), member.Issuer(door.Key).Order(order, time.Now()).Marshal()); !errors.Is(err, client.ErrForbidden) {
			t.Errorf("the order %q: %v", order, err)
		}
	}
}

func TestANodeThatSleptThroughTwoReplacementsRejoins(t *testing.T) {
	t.Parallel()
	m, door := members{localtest.Start(t, 3), t}, t.TempDir()
	m.root(0, "Door key 1", "door", "--out", door)
	server, stop := m.serveFolder(door)
	sleeper, ofRoot, token := m.joined("sleeper", m.tokenOf(door, server, "--lease", "3s")), m.start("issued"), m.tokenOf(door, server)
	m.reads(sleeper)
	m.Kill(sleeper)
	m.Kill(ofRoot)
	stop()
	asleep, err := keyfile.Load(sleeper.CredentialFile())
	m.must(err)
	m.root(0, "Door key 2", "door", "--out", door)
	m.root(0, "Door key 3", "door", "--out", door)
	m.serveFolder(door, "--listen", server)
	newcomer := m.joined("newcomer", token)
	m.reads(newcomer)
	time.Sleep(time.Until(asleep.Expires.Time()))
	sleeper = m.start("sleeper")
	m.reads(sleeper)
	if awake, err := keyfile.Load(sleeper.CredentialFile()); awake.Door != 3 || awake.ID != asleep.ID {
		t.Errorf("it is %v of door %d: %v", awake.ID, awake.Door, err)
	}
	ofRoot, err = m.Add(localtest.Context(t), localnet.Spec{Name: "issued", Flags: []string{"--data", t.TempDir()}})
	m.must(err)
	m.reads(ofRoot)

	fresh := t.TempDir()
	m.root(exitFailed, "the thief may have added tokens", "door", "--out", door, "--stolen")
	m.root(0, "up to 3 are ended", "door", "--out", fresh, "--stolen")
	m.eventuallySays("was stolen", "status", "--api", newcomer.API)
	m.expect(exitFailed, "has been ended", "authority", "serve", door, "--listen", "127.0.0.1:0", "--join", ofRoot.Addr, "--api", m.labs()[0].API)
	server, _ = m.serveFolder(fresh)
	m.reads(m.joined("again", m.tokenOf(fresh, server)))
	m.reads(ofRoot)
}

func TestMistakesWithDoorsAreRefusedAndLoseNothing(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 1), t}
	door, backup, other, foreign, full, api := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir(), m.labs()[0].API
	const nobody = "127.0.0.1:1"
	m.must(errors.Join(os.CopyFS(backup, os.DirFS(m.AuthorityDir())), os.WriteFile(filepath.Join(full, "thesis"), nil, 0o600)))
	m.expect(0, "", "authority", "init", other)
	m.expect(0, "Door key 1", "authority", "door", other, "--out", foreign, "--api", nobody)
	m.expect(exitRefused, "no order of this node's authority", "authority", "door", other, "--out", door, "--api", api)
	m.expect(exitFailed, "holds no network", "authority", "door", full, "--out", door, "--api", api)
	m.root(exitFailed, "none to end", "door", "--stolen")
	for out, says := range map[string]string{m.AuthorityDir(): "holds the root", filepath.Dir(m.AuthorityDir()): "holds the root", full: "is no door", other: "is no door", foreign: "another network"} {
		m.root(exitFailed, says, "door", "--out", out)
	}
	m.root(0, "Door key 1 of", "door", "--out", door)

	id := m.labs()[0].ID
	for _, args := range [][]string{
		{"init"}, {"issue", "--campus", "north", "--out", filepath.Join(full, "c")}, {"found", "--data", t.TempDir()}, {"door", "--out", t.TempDir()},
		{"revoke", id}, {"replace", id, "--out", filepath.Join(full, "c")}, {"takedown", strings.Repeat("a", 64)}, {"vouch", "--no-disk-was-restored"}, {"write-off", "--they-are-gone"}, {"lost"},
		{"invite", "--campus", "north", "--server", nobody, "--store"}, {"invite", "--campus", "north", "--server", nobody, "--publisher"},
	} {
		if args[0] != "init" && args[0] != "issue" && args[0] != "found" && args[0] != "invite" {
			args = append(args, "--api", api)
		}
		m.expect(exitFailed, "is a door", slices.Concat([]string{"authority", args[0], door}, args[1:])...)
	}

	m.expect(exitUnreachable, "may be an old copy", "authority", "door", backup, "--out", door, "--api", nobody)
	m.expect(exitUnreachable, "no key was ended", "authority", "door", m.AuthorityDir(), "--out", t.TempDir(), "--stolen", "--api", nobody)
	m.expect(0, "Door key 2 of", "authority", "door", backup, "--out", door, "--api", api)
	for number := 3; number <= member.MaxDoors; number++ {
		m.root(0, fmt.Sprintf("Door key %d of", number), "door", "--out", door)
	}
	m.root(exitFailed, "all 16 door keys", "door", "--out", door)
	server, _ := m.serveFolder(door)
	last := m.joined("last", m.tokenOf(door, server))
	localtest.Eventually(t, func() error { return last.Client.Ready(t.Context()) })
	m.root(0, "up to 16 are ended", "door", "--stolen")
	m.eventuallySays("was stolen", "status", "--api", last.API)
}

func TestAReplacedKeyCannotPublishAndItsCoursesGoOn(t *testing.T) {
	t.Parallel()
	m, folder, backup := members{localtest.Start(t, 4), t}, t.TempDir(), t.TempDir()
	lost, successor, student := m.start("lost"), m.start("successor"), m.start("student")
	fullName := "law@" + lost.ID
	publish := func(at *localnet.Node, text string, flags ...string) localtest.Result {
		m.must(os.WriteFile(filepath.Join(folder, "notes.txt"), []byte(text), 0o600))
		return m.Program.Run(t, "", slices.Concat([]string{"publish", folder, "--name", "law", "--title", "Contract Law", "--api", at.API, "--retry", "2m"}, flags)...)
	}
	publishes := func(at *localnet.Node, text string) {
		t.Helper()
		if result := publish(at, text); result.Code != 0 {
			t.Fatalf("%s cannot publish: %+v", at.Name, result)
		}
		m.eventuallyServes(student, "law/notes.txt", text)
	}
	isShutOut := func(n *localnet.Node) {
		t.Helper()
		m.everywhere(m.labs(), func(lab *localnet.Node) error {
			orders, err := lab.Client.Orders(t.Context())
			newest, _ := m.labs()[0].Client.Orders(t.Context())
			if len(orders) < len(newest) {
				return errors.Join(err, errors.New("it lacks the order"))
			}
			return err
		})
		if result := publish(n, "a thief's", "--retry", "1s"); result.Code == 0 {
			t.Errorf("%s has published", n.Name)
		}
		m.eventuallySays("a new key", "status", "--api", n.API)
	}
	publishes(lost, "the first")
	m.expect(0, "", "follow", "law", "--api", student.API)
	m.must(os.CopyFS(backup, os.DirFS(m.AuthorityDir())))

	out := m.credentialOf("new")
	m.root(exitUsage, "check that id", "replace", member.NewID().String(), "--out", out)
	m.root(exitFailed, "exists", "replace", lost.ID, "--out", lost.CredentialFile())
	m.root(0, "number 1", "replace", lost.ID, "--out", out)
	isShutOut(lost)
	laptop := m.start("new")
	m.eventuallySays(fullName, "course", "list", "--api", laptop.API)
	publishes(laptop, "the second")
	editions, err := student.Client.Editions(t.Context(), fullName)
	if err != nil || len(editions.Editions) != 2 {
		t.Fatalf("it has the editions %+v: %v", editions, err)
	}
	m.eventuallyServes(student, editions.Editions[1].Key+"/notes.txt", "the first")

	// The lecturer leaves, and the operator has only a backup from before that replacement.
	m.expect(0, "number 2", "authority", "replace", backup, lost.ID, "--out", m.credentialOf("operator"), "--api", m.labs()[0].API)
	isShutOut(laptop)
	operator := m.start("operator")
	m.expect(0, "", "course", "share", "law", successor.ID, "--api", operator.API)
	m.Kill(operator)
	publishes(successor, "the third")
	m.eventuallySays(fullName, "search", "contract", "--api", m.labs()[1].API)
	m.eventuallySays("whole", "following", "--api", student.API)

	m.root(0, "searches find only", "revoke", lost.ID)
	m.root(exitFailed, "has been revoked", "replace", lost.ID, "--out", m.credentialOf("never"))
}

func (m members) eventuallyServes(n *localnet.Node, path, want string) {
	m.Helper()
	localtest.Eventually(m.T, func() error {
		response, err := n.Client.Do(m.Context(), http.MethodGet, "/files/"+path, nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if got, err := io.ReadAll(response.Body); string(got) != want {
			return errors.Join(err, fmt.Errorf("%s is %q, want %q", path, got, want))
		}
		return nil
	})
}

func TestALabWhoseKeyWasReplacedStaysWrittenOffWhileTheNewKeyPublishes(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 1), t}
	lost, api := m.Grow(5, "--always-on")[0], m.labs()[0].API
	m.eventuallySays("All is well", "health", "--api", api)
	m.Kill(lost)
	m.root(0, "write it off", "replace", lost.ID, "--out", m.credentialOf("new"))
	m.eventuallySays(lost.ID, "health", "--api", api)
	m.root(0, "passing it on", "write-off", "--they-are-gone", lost.ID)
	m.eventuallySays("All is well", "health", "--api", api)
	laptop := m.start("new")
	for week := range 8 { // so that every keeper hears from it, and then counts anew
		m.Put(laptop, fmt.Append(nil, "week ", week))
	}
	localtest.Eventually(t, func() error {
		output := m.Program.Run(t, "", "health", "--api", api).Stdout
		if strings.Contains(output, lost.ID) {
			t.Fatalf("it is missed again: %s", output)
		}
		if !strings.Contains(output, "Blobs: 8.") {
			return errors.New(output)
		}
		return nil
	})
}
