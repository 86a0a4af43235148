package link_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/link"
	"driftwood/internal/member"
	"driftwood/internal/peer"
)

var elsewhere = netip.MustParseAddrPort("192.0.2.1:1000")

func (w *world) keeper() *node {
	return w.start(w.issue(member.Terms{Campus: "north", MayStore: true}))
}

// through settles while change rewrites each datagram's addresses, as a NAT or a relay does.
func (w *world) through(change func(*packet)) (trips int) {
	for ; len(w.flying) > 0; trips++ {
		for _, p := range w.take() {
			change(&p)
			w.bring(p)
		}
	}
	return trips
}

// natOf shows a node to each peer at the address that outside gives.
func natOf(n *node, outside func(peer netip.AddrPort) netip.AddrPort) func(*packet) {
	return func(p *packet) {
		if p.from == n.addr {
			p.from = outside(p.to)
		} else if p.to == outside(p.from) {
			p.to = n.addr
		}
	}
}

func fixed(netip.AddrPort) netip.AddrPort { return elsewhere }

func (n *node) sayAt(to *node, addr netip.AddrPort, text string) {
	n.Send(n.world.now, peer.Contact{ID: to.credential.ID, Addr: addr}, []byte(text), n)
}

func TestAHelloThatIsPassedOnOpensNothing(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	for _, to := range []peer.Contact{{ID: b.credential.ID, Addr: elsewhere}, {Addr: elsewhere}} {
		a.Send(w.now, to, []byte("question?"), a)
		hello := w.take()[0].bytes
		w.expectHarmless(packet{elsewhere, b.addr, hello})
		w.expectHarmless(packet{a.addr, b.addr, hello})
		if w.bring(packet{elsewhere, b.addr, hello}); len(w.take()) > 0 {
			t.Errorf("a hello to %v was answered", to)
		}
	}
	a.ask(b, 2)
}

func TestOnlyTwoKeepersCanTellANodeItsAddress(t *testing.T) {
	w := newWorld(t)
	n, first, second := w.add("south"), w.keeper(), w.keeper()
	witnesses := []*node{w.add("south"), w.add("south"), first, first, second}
	for i, witness := range witnesses {
		if n.Owns(elsewhere) {
			t.Fatalf("it believed %d witnesses", i)
		}
		w.now += 10 * time.Minute // so that each call is a new session
		n.say(witness, "hello")
		w.through(natOf(n, fixed))
	}
	stranger := w.add("east")
	w.now += time.Hour
	stranger.sayAt(n, elsewhere, "question?")
	if trips := w.through(natOf(n, fixed)); trips != 2 {
		t.Errorf("a first contact took %d one-way trips", trips)
	}
	stranger.expect("question!")
}

func TestAGuestIsCalledBackThroughANATThatShowsEachPeerAnotherPort(t *testing.T) {
	w := newWorld(t)
	guest, a, b := w.add("home"), w.add("north"), w.add("north")
	outside := func(peer netip.AddrPort) netip.AddrPort {
		return netip.AddrPortFrom(elsewhere.Addr(), uint16(peer.Addr().As4()[3]))
	}
	w.now += time.Minute
	for _, n := range []*node{a, b} {
		guest.say(n, "hello")
		w.through(natOf(guest, outside))
		n.restart()
		n.sayAt(guest, outside(n.addr), "question?")
		w.through(natOf(guest, outside))
		n.expect("hello", "question!")
	}
}

// large answers with more than an unproved address may be sent.
type large struct{ *node }

func (l large) Deliver(now peer.Time, from peer.Identity, _ []byte) {
	l.Send(now, from.Contact, slices.Repeat([]byte("x"), link.MaxMessage), l)
}

func TestALargeReplyToAFirstHelloPassesANAT(t *testing.T) {
	w := newWorld(t)
	guest, n := w.pair()
	guest.say(n, "?")
	n.Receive(w.now, elsewhere, w.take()[0].bytes, large{n})
	if w.through(natOf(guest, fixed)); len(guest.inbox) != 1 {
		t.Errorf("the guest was given %d messages", len(guest.inbox))
	}
}

func TestAFounderBehindAForwardedPortIsCalledAtTheOperatorsAddress(t *testing.T) {
	w := newWorld(t)
	founder := w.keeper()
	for _, n := range []*node{w.keeper(), w.keeper()} {
		w.now += time.Minute
		n.Trusted = []netip.AddrPort{elsewhere}
		n.Send(w.now, peer.Contact{Addr: elsewhere}, []byte("question?"), n)
		w.through(natOf(founder, fixed))
		n.expect("question!")
	}
	if !founder.Owns(elsewhere) {
		t.Error("it has not learnt its address")
	}
}

func TestANewcomerBehindAForwardedPortBelievesTheMemberThatItJoinsThrough(t *testing.T) {
	w := newWorld(t)
	newcomer, founder := w.pair()
	newcomer.Trusted = []netip.AddrPort{founder.addr}
	newcomer.Send(w.now, peer.Contact{Addr: founder.addr}, []byte("hello"), newcomer)
	if w.through(natOf(newcomer, fixed)); !newcomer.Owns(elsewhere) {
		t.Error("it has not learnt its address")
	}
}
