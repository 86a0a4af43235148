package gossip

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/wire"
)

func TestOnlyAMemberThatMayStoreIsBelievedToBeAKeeper(t *testing.T) {
	claim := Header{Kind: Keeper, Standing: Member, Role: peer.Role{Keeper: true, Stable: true}}
	var message wire.Writer
	claim.write(&message)
	for mayStore, want := range map[bool]peer.Role{true: claim.Role, false: {}} {
		var m Message
		from := peer.Identity{Contact: peer.Contact{ID: 1}, MayStore: mayStore}
		if !new(Port).Open(0, from, message, &m) || m.Role != want || m.From.Role != want {
			t.Errorf("with MayStore %t, it is taken for %+v and %+v", mayStore, m.Role, m.From.Role)
		}
	}
}

func TestTheWaitForAHandshakeIsNoRoundTrip(t *testing.T) {
	const sent, now = time.Second, 1800 * time.Millisecond
	var reply wire.Writer
	(&Header{Kind: RingReply, Stamp: Stamp(sent)}).write(&reply)
	for welcomed, counts := range map[peer.Time]bool{0: true, now: false} {
		p := Port{Peers: new(rpc.Peers)}
		p.Open(now, peer.Identity{Contact: peer.Contact{ID: 1}, Welcomed: welcomed}, reply, new(Message))
		if p.Patience(0) > now-sent != counts {
			t.Errorf("welcomed at %v, it now waits %v for a reply", welcomed, p.Patience(0))
		}
	}
}
