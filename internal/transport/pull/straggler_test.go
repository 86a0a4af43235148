package pull

import (
	"testing"
	"time"

	"driftwood/internal/sim/luck"
	"driftwood/internal/traffic"
)

func TestNoHomeOfABellIsLeftFarBehind(t *testing.T) {
	t.Parallel()
	checkStragglers(t, true)
}

// Its usher has died, or has yet to be upgraded. At 51aabf68 this missed on no seed of 20.
func TestNoHomeOfABellIsLeftFarBehindWithNoUsher(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "ff820281", Missed: 6, Of: 40, Issue: true}, luck.UpTo(7, `in 24 bells, (\d+) bodies took over`)) {
		return
	}
	t.Parallel()
	checkStragglers(t, false)
}

// The bodies and their times are those of a real class. All need 1,030 ms of the trunk.
func checkStragglers(t *testing.T, hasUsher bool) {
	const seeds, limit = 24, 1100 * ms
	opened := []struct {
		at  time.Duration
		kiB int
	}{{5 * ms, 759}, {9 * ms, 661}, {14 * ms, 2085}, {23 * ms, 3127}, {108 * ms, 1401}, {113 * ms, 448}, {138 * ms, 402}, {312 * ms, 2743}}
	stragglers := 0
	for seed := range uint64(seeds) {
		n := newNetwork(seed)
		n.loss = 0.001
		site, holders := n.campus(laptop), n.holders()
		var homes []*node
		for range 11 {
			homes = append(homes, site.add(lab))
		}
		if hasUsher {
			site.usher = homes[0]
		}
		var transfers []*transfer
		began := n.now
		for _, file := range opened {
			n.runFor(began + file.at - n.now)
			transfers = append(transfers, homes[n.random.IntN(len(homes))].get(file.kiB<<10, n.twoOf(holders[:8])[:1+seed%2]...))
		}
		for _, tr := range transfers {
			if tr.wait().took > limit {
				stragglers++
			}
		}
	}
	if stragglers > seeds/8 {
		t.Errorf("in %d bells, %d bodies took over %v", seeds, stragglers, limit)
	}
}

func TestAGetDoesNotInheritTheWindowOfASpareCopyThatHasGivenWay(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 5, Of: 20}, luck.UpTo(0.6, `a get takes (\S+) beside a spare copy`)) {
		return
	}
	t.Parallel()
	meanTime := func(copies bool) (mean time.Duration) {
		const seeds = 8
		for seed := range uint64(seeds) {
			n := newNetwork(seed)
			site, holders := n.campus(laptop), n.holders()
			reader := site.add(laptop)
			if copies {
				reader.start(16*twoMB, traffic.Background, holders[0])
			}
			for range 18 {
				site.add(lab).get(twoMB, n.twoOf(holders)...)
				n.runFor(150 * ms)
			}
			mean += reader.get(twoMB/2, holders[3]).wait().took / seeds
		}
		return mean
	}
	if with, without := meanTime(true), meanTime(false); with > without*11/10 {
		t.Errorf("a get takes %v beside a spare copy, and %v with none", with, without)
	}
}
