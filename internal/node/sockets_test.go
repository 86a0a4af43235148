package node

import (
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

func TestANodeThatFallsBehindSkipsItsBacklog(t *testing.T) {
	var now time.Time
	inbox := newInbox()
	inbox.put(&arrival{datagram: []byte("a"), at: now})
	inbox.put(&arrival{datagram: []byte("b"), at: now})
	inbox.put(&arrival{datagram: []byte("c"), at: now.Add(2 * admission.StaleAfter)})
	inbox.close()

	s, handled := new(sockets), ""
	s.drain(inbox, func(at time.Time) time.Duration { return now.Sub(at) }, func(_ netip.AddrPort, _ time.Duration, datagram []byte) {
		handled += string(datagram)
		now = now.Add(2 * admission.StaleAfter)
	})
	if handled != "ac" || s.dropped.Load() != 1 {
		t.Errorf("handled %q and dropped %d, want \"ac\" and 1", handled, s.dropped.Load())
	}
}

func TestAFloodOfHellosHoldsUpNoSession(t *testing.T) {
	const hello, data = 0x00, 0x02
	inbox := newInbox()
	for inbox.put(&arrival{datagram: []byte{hello}}) {
	}
	if !inbox.put(&arrival{datagram: []byte{data}}) {
		t.Fatal("there was no room for data")
	}
	for ahead := 0; inbox.take().datagram[0] != data; ahead++ {
		if ahead == 64 {
			t.Fatal("the data waits behind the hellos")
		}
	}
}

func TestKeepersThatAreMostOfTheNetworkAreNotStrandedWithoutALab(t *testing.T) {
	missing := func(count int) func() []ring.ID { return func() []ring.ID { return make([]ring.ID, count) } }
	desktops, lab := make([]peer.Info, 8), []peer.Info{{Role: peer.Role{Stable: true}}}
	if isStranded(desktops, false, missing(3)) || isStranded(lab, true, missing(6)) {
		t.Error("a sound side would give UDP up")
	}
	if !isStranded(desktops[:3], false, missing(6)) || !isStranded(nil, true, missing(0)) {
		t.Error("an island would not")
	}
}
