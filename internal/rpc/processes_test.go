package rpc

import (
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

func TestRequestsAndRepliesShowANewProcessOnce(t *testing.T) {
	p := newPair(nil)
	p.keepers = true
	Handle(p.callee, Greet, func(now peer.Time, _ peer.Identity, _ Raw, respond Respond) { respond(now, Raw{}) })
	seen := map[ring.ID]int{}
	for _, process := range []uint32{0, 7, 7, 8, 8} {
		for _, e := range []*Endpoint{p.caller, p.callee} {
			e.Process = func() uint32 { return process }
			e.Restarted = func(_ peer.Time, id ring.ID) { seen[id]++ }
		}
		Call(p.caller, 0, calleeID.Contact, Greet, Raw{}, func(peer.Time, Raw, Reply) {})
		for p.alarms.Next() != peer.Never {
			p.alarms.Ring(p.alarms.Next())
		}
	}
	if seen[callerID.ID] != 1 || seen[calleeID.ID] != 1 || p.caller.LastProcess(calleeID.ID) != 8 {
		t.Errorf("starts seen: %v, and the last process is %d", seen, p.caller.LastProcess(calleeID.ID))
	}
}
