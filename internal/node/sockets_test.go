package node

import (
	"net/netip"
	"testing"
	"time"
)

func TestANodeThatFallsBehindSkipsItsBacklog(t *testing.T) {
	var now time.Time
	inbox := make(chan *arrival, 3)
	inbox <- &arrival{datagram: []byte("a"), at: now}
	inbox <- &arrival{datagram: []byte("b"), at: now}
	inbox <- &arrival{datagram: []byte("c"), at: now.Add(2 * staleAfter)}
	close(inbox)

	s, handled := new(sockets), ""
	s.drain(inbox, func(at time.Time) time.Duration { return now.Sub(at) }, func(_ netip.AddrPort, datagram []byte) {
		handled += string(datagram)
		now = now.Add(2 * staleAfter)
	})
	if handled != "ac" || s.dropped.Load() != 1 {
		t.Errorf("handled %q and dropped %d, want \"ac\" and 1", handled, s.dropped.Load())
	}
}
