package overlay_test

import (
	"sync/atomic"
	"testing"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/sim/engine"
)

func TestACutInTwoCostsAFewRequestsForEachNeighbour(t *testing.T) {
	const nodes, neighbours, most = 200, 24, 3
	w := grown(t, nodes, 0.1, 0)
	w.Run(90 * time.Second)
	var requests atomic.Int64
	w.Mute = func(kind gossip.Kind) bool {
		if kind == gossip.Ring {
			requests.Add(1)
		}
		return false
	}
	w.Blocked = func(from, to *engine.Host) bool { return from.Campus%2 != to.Campus%2 }
	w.Run(15 * time.Second)
	if each := float64(requests.Load()) / nodes / neighbours; each > most {
		t.Errorf("%.1f requests for each", each)
	}
}
