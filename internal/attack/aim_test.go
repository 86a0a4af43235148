package attack

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/mux"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/lookup"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// expectLittle fails if a victim has had more than so many bytes for each of the attacker's.
func expectLittle(t *testing.T, attacker, victim *socket, factor int) {
	t.Helper()
	time.Sleep(lookup.Patience) // after which no node repeats anything; a shorter wait could only hide a fault
	paid, _ := attacker.traffic()
	_, got := victim.traffic()
	if t.Logf("%d bytes drew %d", paid, got); got > factor*paid {
		t.Errorf("the victim got %.1f times the attacker's bytes", float64(got)/float64(paid))
	}
}

func TestLookupsCannotBeAimed(t *testing.T) {
	n := start(t, 12)
	attackers := map[int]*rogue{0: nil, 256: nil, 712: nil} // by the size of their queries
	victims := map[int]*socket{}
	for size := range attackers {
		attacker, victim := n.addRogue(reader), listen(t)
		attackers[size], victims[size] = attacker, victim
		entry := contactOf(n.keepers[0])
		attacker.ping(entry)
		for i := range 60 {
			origin := peer.Contact{ID: ring.ID(rand.Uint64()), Addr: victim.addr}
			q := query{id: rand.Uint64(), target: contactOf(n.keepers[i%len(n.keepers)]).ID, origin: origin, size: size}
			attacker.send(mux.Lookups, entry, q.bytes())
		}
	}
	for size, attacker := range attackers {
		expectLittle(t, attacker.socket, victims[size], 3)
	}
	if _, got := victims[712].traffic(); got == 0 {
		t.Error("no query was answered, so the attack has missed")
	}
}

func TestDialBacksCannotBeAimed(t *testing.T) {
	n := start(t, 3)
	helper := contactOf(n.keepers[0])
	for _, kind := range []gossip.Kind{gossip.DialAsk, gossip.DialRelay, gossip.DialSent} {
		attacker, victim := n.addRogue(reader), listen(t)
		attacker.ping(helper)
		for range 300 {
			var errand wire.Writer
			errand.U64(rand.Uint64())
			errand.Flags(true)
			errand.Addr(victim.addr)
			errand.U64(rand.Uint64())
			errand.Addr(victim.addr)
			attacker.send(mux.Overlay, helper, pose{Advertise: victim.addr}.gossip(kind, errand))
		}
		expectLittle(t, attacker.socket, victim, 2)
	}
}

// holderOf puts a large blob, and returns a node that offers it.
func (n *network) holderOf(asker *rogue) (holder peer.Contact, key blob.Key) {
	body := make([]byte, 10<<20)
	n.Put(n.keepers[0], body)
	holder, key = contactOf(n.keepers[0]), blob.KeyOf(body)
	eventually(n.t, "the node offers the blob", func() bool { return asker.ticket(holder, key) != nil })
	return holder, key
}

// spoof sends a datagram that bears another socket's address.
func (r *rogue) spoof(as *socket, to netip.AddrPort, datagram []byte) {
	r.do(func() { r.sent += len(datagram) })
	_, _ = as.conn.WriteToUDPAddrPort(datagram, to)
}

// The attacker asks in a victim's name, so that the ticket is for the victim's address. The victim cannot
// open the answer, and returns it. If the holder then sends it to the attacker, that has a body to aim.
func TestABodyCannotBeAimed(t *testing.T) {
	n := start(t, 3)
	attacker, victim := n.addRogue(reader), n.addRogue(reader)
	holder, key := n.holderOf(attacker)
	var react func(datagram)
	victim.do(func() { react, victim.handle = victim.handle, nil }) // for as long as a round trip would take

	a := newAsk(key)
	attacker.spoof(victim.socket, holder.Addr, attacker.prepare(mux.Storage, holder, a))
	eventually(t, "the holder answers the victim", func() bool { return victim.hasHeard(func(datagram) bool { return true }) })
	attacker.ping(holder)
	victim.do(func() { react(victim.heard[0]) })
	for range 3 { // a new handshake may come first
		attacker.ping(holder)
	}

	if answer := attacker.take(func(m message) bool { return m.layer == mux.Storage && a.isAnsweredBy(m.bytes) }); answer != nil {
		attacker.do(func() { attacker.write(holder.Addr, ticketIn(answer).pull(8000, report{})) })
	}
	expectLittle(t, attacker.socket, victim.socket, 1)
}
