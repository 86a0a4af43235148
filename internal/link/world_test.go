package link_test

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/link"
	"driftwood/internal/link/fake"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// world is a network that moves a datagram only when the test says so.
type world struct {
	t      testing.TB
	now    peer.Time
	suite  link.Suite
	issue  func(member.Terms) member.Credential
	random *rand.ChaCha8
	nodes  map[netip.AddrPort]*node
	flying []packet
	record []packet // all that was ever sent
}

type packet struct {
	from, to netip.AddrPort
	bytes    []byte
}

// node answers a message that ends in "?" with the same text and "!".
type node struct {
	*link.Link
	world      *world
	credential member.Credential
	addr       netip.AddrPort
	records    link.Records
	skew       time.Duration
	inbox      []string
	lastFrom   peer.Identity
}

func newWorld(t testing.TB) *world {
	return &world{
		t: t, suite: link.Standard{}, issue: member.NewIssuer().Issue,
		random: rand.NewChaCha8([32]byte{}), nodes: map[netip.AddrPort]*node{},
	}
}

func newFakeWorld(t testing.TB) *world {
	w := newWorld(t)
	w.suite = fake.Suite{}
	w.issue = func(terms member.Terms) member.Credential { return fake.Credential(ring.ID(len(w.nodes)+1), terms) }
	return w
}

// pair returns two members that have been up for a while, and have never met.
func (w *world) pair() (a, b *node) {
	a, b = w.add("north"), w.add("south")
	w.now += time.Minute
	return a, b
}

func (w *world) add(campus string) *node { return w.start(w.issue(member.Terms{Campus: campus})) }

func (w *world) start(credential member.Credential) *node {
	i := len(w.nodes) + 1
	n := &node{world: w, credential: credential, addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 7471)}
	w.nodes[n.addr] = n
	n.restart()
	return n
}

func (n *node) restart() {
	n.Link = link.New(n.world.now, link.Config{
		Credential: n.credential, Suite: n.world.suite, Random: n.world.random,
		Addresses: []netip.AddrPort{n.addr}, Records: n.records,
		Wall: func(now peer.Time) time.Time { return fake.Wall(now).Add(n.skew) },
	})
}

func (n *node) contact() peer.Contact { return peer.Contact{ID: n.credential.ID, Addr: n.addr} }

func (n *node) say(to *node, text string) int {
	return n.Send(n.world.now, to.contact(), []byte(text), n)
}

func (n *node) Transmit(to netip.AddrPort, datagram []byte) {
	const firstBulkKind = 0x80 // the socket gives datagrams that start with this or more to the transport
	if len(datagram) > peer.MaxDatagram || datagram[0] >= firstBulkKind {
		n.world.t.Fatalf("sent %d bytes that start with %#x", len(datagram), datagram[0])
	}
	p := packet{n.addr, to, bytes.Clone(datagram)}
	n.world.flying, n.world.record = append(n.world.flying, p), append(n.world.record, p)
}

func (n *node) IsPublic(message []byte) bool { return !bytes.HasPrefix(message, []byte("secret")) }

func (n *node) IsForKeepers(message []byte) bool {
	return bytes.HasSuffix(message, []byte("for keepers"))
}

func (n *node) Deliver(now peer.Time, from peer.Identity, message []byte) {
	n.inbox, n.lastFrom = append(n.inbox, string(message)), from
	if text, isQuestion := bytes.CutSuffix(message, []byte("?")); isQuestion {
		n.Send(now, from.Contact, []byte(string(text)+"!"), n)
	}
}

// expect checks and empties the inbox.
func (n *node) expect(want ...string) {
	n.world.t.Helper()
	if !slices.Equal(n.inbox, want) {
		n.world.t.Fatalf("%v was given %.60q, want %.60q", n.addr, n.inbox, want)
	}
	n.inbox = nil
}

// take removes what is in flight, to lose it or to bring it in another order.
func (w *world) take() (taken []packet) {
	taken, w.flying = w.flying, nil
	return taken
}

func (w *world) bring(packets ...packet) {
	for _, p := range packets {
		if n := w.nodes[p.to]; n != nil {
			n.Receive(w.now, p.from, p.bytes, n)
		}
	}
}

// settle brings datagrams until none is left, and counts the one-way trips that this took.
func (w *world) settle() (trips int) {
	for ; len(w.flying) > 0; trips++ {
		if trips == 20 {
			w.t.Fatal("the nodes do not stop talking")
		}
		w.bring(w.take()...)
	}
	return trips
}

// ask checks that a question and its answer arrive, once each, after the given number of one-way trips.
func (n *node) ask(to *node, wantTrips int) {
	n.world.t.Helper()
	n.say(to, "question?")
	trips := n.world.settle()
	to.expect("question?")
	n.expect("question!")
	if trips != wantTrips {
		n.world.t.Fatalf("took %d one-way trips, want %d", trips, wantTrips)
	}
}

func (w *world) overheard(text string) bool {
	return slices.ContainsFunc(w.record, func(p packet) bool { return bytes.Contains(p.bytes, []byte(text)) })
}

// expectHarmless brings a datagram that must deliver nothing, open no session and draw no larger reply.
func (w *world) expectHarmless(p packet) {
	w.t.Helper()
	n := w.nodes[p.to]
	before := n.Stats().Handshakes
	w.bring(p)
	n.expect()
	replied := 0
	for _, reply := range w.take() {
		replied += len(reply.bytes)
	}
	if opened := n.Stats().Handshakes - before; opened > 0 || replied > len(p.bytes) {
		w.t.Fatalf("%d bytes of kind %.1x opened %d sessions and drew %d bytes", len(p.bytes), p.bytes, opened, replied)
	}
}
