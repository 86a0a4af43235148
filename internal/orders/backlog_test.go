package orders

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/sim/shift"
)

var backlog = sync.OnceValue(func() []member.Order { return takedowns(0, 3000) })

// amidTakedowns returns a fleet whose first node was given thousands of takedowns in the last seconds.
func amidTakedowns(seed uint64) *fleet {
	f := newFleet(9)
	*f.dice = *rand.New(rand.NewPCG(shift.Seed(seed), 0))
	for i, order := range backlog() {
		if f.nodes[0].Submit(f.now, order); i%8 == 0 {
			f.step()
		}
	}
	f.run(15 * time.Second)
	return f
}

func TestNodesServeEachOtherSoonAfterAPowerCutAmidTakedowns(t *testing.T) {
	for _, firstReturns := range []bool{true, false} {
		f := amidTakedowns(1)
		for _, n := range f.nodes {
			n.start(false)
		}
		if f.nodes[0].asleep = !firstReturns; !firstReturns { // No node is left that has them all.
			for i, n := range f.nodes[1:] {
				for _, order := range takedowns(3000+i*400, 400) {
					n.Restore(f.now, order)
				}
			}
		}
		f.run(5 * time.Second)
		for _, n := range f.nodes[1:] {
			var layer listener
			if n.Guard(&layer).Receive(f.now, peer.Identity{}, nil); layer.heard == 0 {
				t.Fatalf("node %d hears nobody, with %d orders", n.id, n.Len())
			}
			f.await(t, time.Second, func(m *node) bool { return m != n || n.InformedOf(f.now, blob.Key{0, 200}) })
		}
	}
}
