package sampling

import (
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

func TestChurnOnOurSideNeverPushesOutTheFarSide(t *testing.T) {
	var r Reservoir
	random := rand.New(rand.NewPCG(1, 1))
	const farSide, farCampus = 1, 99
	r.Add(peer.Info{Contact: peer.Contact{ID: farSide}, Campus: farCampus}, random)
	for i := range 10_000 {
		r.Add(peer.Info{Contact: peer.Contact{ID: ring.ID(100 + i)}, Campus: peer.Campus(i % 20)}, random)
	}
	if len(r.Peers()) != reservoirSize || !slices.ContainsFunc(r.Peers(), func(p peer.Info) bool { return p.ID == farSide }) {
		t.Errorf("the reservoir has %v", r.Peers())
	}
}
