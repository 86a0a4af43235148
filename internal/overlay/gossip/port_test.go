package gossip

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

func TestAKeeperSavesUntilItHasMadeUpForABurst(t *testing.T) {
	const burstAt = 2 * oldAfter
	for _, c := range []struct {
		keeper    bool
		bytes     int
		savingFor time.Duration
	}{
		{false, maxStrain, 0},
		{true, minStrain, 0},
		{true, minStrain + 10*budgetRate, 10 * time.Second},
		{true, 100 * maxStrain, 22 * time.Second}, // a flood is not held against it for ever
	} {
		var p Port
		p.Self.Keeper = c.keeper
		p.charge(burstAt, Keeper, c.bytes)
		var saved time.Duration
		for p.Saving(burstAt + saved) {
			saved += time.Second
		}
		if saved != c.savingFor {
			t.Errorf("%+v: it saved for %v", c, saved)
		}
	}
}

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
