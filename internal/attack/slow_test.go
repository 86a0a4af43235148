package attack

import (
	"bytes"
	"testing"
	"time"

	"driftwood/internal/localnet/localtest"
	"driftwood/internal/mux"
	"driftwood/internal/overlay/gossip"
)

func TestFalseReportsDoNotSlowAHolderForOthers(t *testing.T) {
	n := start(t, 3)
	liar, honest := n.addRogue(reader), n.addRogue(reader)
	holder, key := n.holderOf(honest)
	before := honest.ticket(holder, key).rate

	// A ticket says what pace its reader may expect.
	ticket, its := liar.ticket(holder, key), before
	for ctx := localtest.Context(t); its > before/16; its = liar.ticket(holder, key).rate {
		if ctx.Err() != nil {
			t.Fatal("the liar was not believed even about itself, so the attack has missed")
		}
		lie := report{arrived: 16 * ticket.pulls, lost: 100 * ticket.pulls, queue: 3 * time.Second}
		liar.do(func() { liar.write(holder.Addr, ticket.pull(8000, lie)) })
		time.Sleep(10 * time.Millisecond) // reports that come together would show a fast link
	}

	after := honest.ticket(holder, key).rate // of which the liar may still be having its half
	if t.Logf("datagrams a second: %d before; then %d for the liar and %d for another", before, its, after); after < before/4 {
		t.Error("the holder has slowed down for another reader")
	}
}

// A node that is busy with forgeries makes every caller prove its address first, which costs a round trip.
func TestAStrangersFloodCostsMembersNothing(t *testing.T) {
	n := start(t, 3)
	target := contactOf(n.keepers[0])
	isChallenged := func(caller *rogue) bool {
		const challenge = 4
		caller.ping(target)
		return caller.hasHeard(func(d datagram) bool { return d.bytes[0]&0xf == challenge })
	}
	eventually(t, "the node has got over its start", func() bool { return !isChallenged(n.addRogue(reader)) })

	var ports []*socket
	for range 100 {
		ports = append(ports, listen(t))
	}
	for range 10 {
		// The stranger has overheard a hello, and changes its signature.
		caller, overheard := n.addRogue(reader), n.addRogue(reader).prepare(mux.Overlay, target, pose{}.gossip(gossip.Shuffle, nil))
		for i := range 250 {
			forged, port := bytes.Clone(overheard), ports[i%len(ports)]
			forged[len(forged)-40] += byte(1 + i)
			port.do(func() { port.write(target.Addr, forged) })
		}
		if isChallenged(caller) {
			t.Fatal("a member had to call twice")
		}
	}
}
