package sampling

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

func TestABoomPassesOnItsFreshestSamples(t *testing.T) {
	const now = 30 * time.Second
	port := &gossip.Port{Self: peer.Info{Contact: peer.Contact{ID: 100}}, Rand: rand.New(rand.NewPCG(1, 1))}
	v := New(port, nil, new(Reservoir))
	for i := range ViewSize {
		v.Add(gossip.Descriptor{Info: peer.Info{Contact: peer.Contact{ID: ring.ID(i + 1)}}, Heard: peer.Time(i) * time.Second})
	}
	picksFreshest := func() bool { return slices.Equal(idsOf(v.pick(now, 3, 0)), []ring.ID{24, 23, 22}) }
	if picksFreshest() {
		t.Error("a calm's draw is not fair")
	}
	port.Thronged = func(peer.Time) bool { return true }
	if !picksFreshest() {
		t.Error("a boom's is")
	}
}
