package attack

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"driftwood/internal/localnet/localtest"
	"driftwood/internal/mux"
	"driftwood/internal/peer"
)

// A wormhole is one of an attacker's own ports. It passes the link's datagrams between two honest nodes, unread
// and unaltered, and drops bodies. Nothing is spoofed, and the attacker is on nobody's path.
type wormhole struct {
	*socket
	a, b peer.Contact
}

func between(t *testing.T, a, b peer.Contact) wormhole {
	w := wormhole{listen(t), a, b}
	w.do(func() {
		w.handle = func(d datagram) {
			switch d.peer {
			case a.Addr:
				w.write(b.Addr, d.bytes)
			case b.Addr:
				w.write(a.Addr, d.bytes)
			}
		}
	})
	return w
}

// lure sends a a lookup of its own id "from b, at the wormhole", so that it calls b there.
func (w wormhole) lure(r *rogue) {
	q := query{id: rand.Uint64(), target: w.a.ID, origin: peer.Contact{ID: w.b.ID, Addr: w.addr}, size: ampleQuery}
	r.send(mux.Lookups, w.a, q.bytes())
}

func (w wormhole) hasHeardFrom(node peer.Contact) bool {
	return w.hasHeard(func(d datagram) bool { return d.peer == node.Addr })
}

func TestAReaderCannotBecomeAKeepersAddress(t *testing.T) {
	n := start(t, 6)
	attacker, laptop := n.addRogue(reader), n.addLaptop()
	var holes []wormhole
	for i, a := range n.keepers {
		attacker.ping(contactOf(a))
		for _, b := range n.keepers[:i] {
			holes = append(holes, between(t, contactOf(a), contactOf(b)))
		}
	}
	for i := range 10 {
		for _, w := range holes {
			w.lure(attacker)
		}
		time.Sleep(100 * time.Millisecond) // for the lures to work; a shorter wait could only hide a fault
		for _, w := range holes {
			if w.hasHeardFrom(w.b) {
				t.Fatalf("%v has answered a call that was passed on", w.b)
			}
		}
		key := n.Put(n.keepers[i%len(n.keepers)], fmt.Append(make([]byte, 10_000), i)).Key
		if _, err := laptop.Client.Get(localtest.Context(t), key); err != nil {
			t.Fatal(err)
		}
	}
	for _, w := range holes {
		if !w.hasHeardFrom(w.a) {
			t.Fatalf("%v was not lured, so the attack has missed", w.a)
		}
	}
}
