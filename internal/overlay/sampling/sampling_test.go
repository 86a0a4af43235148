package sampling

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
)

// lastMessage is a peer.Sender.
type lastMessage []byte

func (l *lastMessage) Send(_ peer.Time, _ peer.Contact, message []byte) int {
	*l = slices.Clone(message)
	return 0
}

func TestABoomPassesOnItsFreshestSamples(t *testing.T) {
	const now = 30 * time.Second
	port := &gossip.Port{Self: peer.Info{Contact: peer.Contact{ID: 100}}, Rand: rand.New(rand.NewPCG(1, 1)), Peers: new(rpc.Peers)}
	v := New(port, nil, new(Reservoir))
	for i := range ViewSize {
		v.Add(gossip.Descriptor{Info: peer.Info{Contact: peer.Contact{ID: ring.ID(i + 1)}}, Heard: peer.Time(i) * time.Second})
	}
	picksFreshest := func() bool { return slices.Equal(idsOf(v.pick(now, 3, 0)), []ring.ID{24, 23, 22}) }
	if picksFreshest() {
		t.Error("a calm's draw is not fair")
	}
	var reply lastMessage
	(&gossip.Port{Sender: &reply}).Reply(now, new(gossip.Message), nil) // by a process that is as young
	for id := range ring.ID(3) {
		port.Open(now, peer.Identity{Contact: peer.Contact{ID: id + 1}}, reply, new(gossip.Message))
	}
	if !picksFreshest() {
		t.Error("a boom's is")
	}
}
