package overlay_test

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/ring"
	"driftwood/internal/sim/engine"
	"driftwood/internal/sim/fleet"
)

// needs plays a story with all the gossip, when it must end well, and again without one kind, when it must not.
func needs(t *testing.T, kind gossip.Kind, endsWell func(w world) bool) {
	for name, want := range map[string]bool{"with": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0.1, 0)
			if !want {
				w.Mute = func(k gossip.Kind) bool { return k == kind }
			}
			if got := endsWell(w); got != want {
				t.Errorf("it ended well: %v (%d successors wrong, keepers %+v)", got, w.WrongSuccessors(), w.CheckKeepers(1))
			}
		})
	}
}

// startCold starts members that each remember a few others, and gives them twenty rounds.
func (w world) startCold(count int) {
	var nodes []*fleet.Node
	for range count {
		nodes = append(nodes, w.NewMember())
	}
	for _, n := range nodes {
		w.Start(n, nil, w.Strangers(nodes, 8))
	}
	w.Run(20 * w.Round)
}

func TestWithoutPeerSamplingASplitNeverHeals(t *testing.T) {
	needs(t, gossip.Shuffle, func(w world) bool {
		w.startCold(150)
		w.Blocked = func(from, to *engine.Host) bool { return from.Campus%2 != to.Campus%2 }
		w.Run(3 * time.Minute)
		w.Blocked = nil
		w.Run(20 * w.Round)
		return w.ringRight()
	})
}

func TestWithoutTheRingsExchangesThereIsNoRing(t *testing.T) {
	needs(t, gossip.Ring, func(w world) bool {
		w.startCold(150)
		return w.ringRight()
	})
}

func TestWithoutTheFingersExchangesLookupsCrawlRoundTheRing(t *testing.T) {
	needs(t, gossip.Finger, func(w world) bool {
		w.startCold(400)
		w.Run(time.Minute)
		var records []*fleet.Lookup
		for _, n := range w.Running() {
			records = append(records, w.Lookup(n, ring.ID(w.Rand.Uint64()), false))
		}
		w.Run(2 * time.Second)
		hops := 0
		for _, l := range records {
			hops += l.Found.Hops
		}
		w.t.Logf("%.1f hops", float64(hops)/float64(len(records)))
		return hops < 3*len(records)
	})
}

func TestWithoutTheKeepersExchangesKeepersDoNotKnowEachOther(t *testing.T) {
	needs(t, gossip.Keeper, func(w world) bool {
		w.startCold(200)
		return w.keepersOwnViewsRight()
	})
}

func TestWithoutCopiesOtherNodesKnowNoKeeper(t *testing.T) {
	needs(t, gossip.Copy, func(w world) bool {
		w.startCold(200)
		w.Run(20 * w.Round)
		return w.keepersRight()
	})
}

// The two had been given up for dead before the cut, so the node has no reason to prefer them to the others.
func TestANodeThatIsCutOffFindsThoseItHadLostOnItsOwnSide(t *testing.T) {
	w := grown(t, 58, 1, 0)
	nodes := slices.Clone(w.Running())
	n, lost := nodes[20], []*engine.Host{nodes[12].Host, nodes[36].Host}
	w.Blocked = func(from, to *engine.Host) bool { return slices.Contains(lost, from) || slices.Contains(lost, to) }
	w.Run(40 * time.Second)
	w.Kill(nodes[12]) // so that it is the node that must look
	w.Kill(nodes[36])
	for _, i := range []int{12, 36} {
		w.Start(nodes[i], nil, nil)
	}
	island := append(lost, n.Host)
	w.Blocked = func(from, to *engine.Host) bool { return slices.Contains(island, from) != slices.Contains(island, to) }
	w.within(20*w.Round, "it has found one", func() bool {
		return n.Overlay.Successor() == nodes[36].ID || n.Overlay.Successor() == nodes[12].ID
	})
}
