package gossip

import (
	"testing"

	"driftwood/internal/peer"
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
