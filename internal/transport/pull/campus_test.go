package pull

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/sim/luck"
	"driftwood/internal/uplink"
)

// A campus has one link from the rest of the world. Its nodes are 2 ms apart.
type campus struct {
	*network
	id     peer.Campus
	trunk  queue
	usher  *node // nil if its labs do not share the trunk
	claims uplink.Usher
	out    *queue        // the other direction, or nil if that has no limit
	rtt    time.Duration // to the middle of the star
}

func (n *network) campus(rate float64) *campus {
	return &campus{network: n, id: onSite, trunk: queue{rate: rate, depth: 50 * ms}}
}

func (c *campus) add(rate float64) *node {
	h := c.network.add(rate, ms)
	h.site, h.server.campus = c, c.id
	return h
}

// holders are labs on twelve other campuses, which know how fast they are.
func (n *network) holders() (list []*node) {
	for i := range 12 {
		h := n.add(lab, time.Duration(10+4*i)*ms)
		rate, _ := firstRates(true)
		h.server.beyond.Guess(rate, rate)
		list = append(list, h)
	}
	return list
}

func (n *network) twoOf(list []*node) []*node {
	order := n.random.Perm(len(list))
	return []*node{list[order[0]], list[order[1]]}
}

// bell has random homes fetch so many bodies within 200 ms. It returns their times over that of all on the trunk, and the shares of their bytes that were dropped, and that crossed.
func (c *campus) bell(homes, holders []*node, bodies int) (mean, last, dropped, crossed float64) {
	var transfers []*transfer
	began, drops, passed, total := c.now, c.trunk.drops, c.trunk.passed, 0
	for range bodies {
		size := twoMB/4 + c.random.IntN(twoMB)
		transfers, total = append(transfers, homes[c.random.IntN(len(homes))].get(size, c.twoOf(holders)...)), total+size
		c.runFor(200 * ms / time.Duration(bodies))
	}
	least := float64(wireTime(total, c.trunk.rate))
	for _, t := range transfers {
		if !t.wait().whole() {
			return 0, 99, 0, 0
		}
		mean, last = mean+float64(t.took)/least/float64(bodies), max(last, float64(t.began+t.took-began)/least)
	}
	c.runFor(5 * time.Second)
	return mean, last, float64((c.trunk.drops-drops)*ChunkSize) / float64(total), float64(c.trunk.passed-passed) / float64(total)
}

// A rush is a bell on a campus with so many homes.
type rush struct {
	homes, bodies int
	used          bool // each has had the trunk to itself before
}

func (c rush) check(t *testing.T, mostDropped float64) {
	const seeds = 4
	var mean, last, worst, dropped, crossed float64
	for seed := range uint64(seeds) {
		n := newNetwork(seed)
		site, holders := n.campus(laptop), n.holders()
		var homes []*node
		for range c.homes {
			homes = append(homes, site.add(lab))
			if c.used {
				homes[len(homes)-1].get(2*twoMB, n.twoOf(holders)...).wait()
				for _, holder := range holders {
					homes[len(homes)-1].get(1, holder).wait()
				}
				n.runFor(2 * time.Second)
			}
		}
		m, l, d, x := site.bell(homes, holders, c.bodies)
		mean, last, worst, dropped, crossed = mean+m/seeds, last+l/seeds, max(worst, l), dropped+d/seeds, crossed+x/seeds
	}
	t.Logf("mean %.2f, last %.2f (at worst %.2f) times the trunk's time; %.3f dropped; %.3f crossings", mean, last, worst, dropped, crossed)
	if worst > 1.35 || crossed > 1.08 {
		t.Fatal("the last body was late, or bodies crossed too often")
	}
	if dropped > mostDropped {
		t.Errorf("the trunk dropped %.0f%%", 100*dropped)
	}
}

func TestHomesBehindOneTrunkFillItAndLoseLittle(t *testing.T) {
	t.Parallel()
	for c, mostDropped := range map[rush]float64{{1, 8, false}: 0.1, {1, 8, true}: 0.1, {11, 8, false}: 0.2, {11, 8, true}: 0.2, {11, 40, true}: 0.1} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			c.check(t, mostDropped)
		})
	}
}

func TestElevenFreshHomesLoseUnderATenthAtTheirTrunk(t *testing.T) {
	t.Parallel()
	rush{11, 8, false}.check(t, 0.1)
}

func TestFortyHomesBehindOneTrunkLoseLittle(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "ff820281", Missed: 16, Of: 40, Logs: "^mean "}, luck.UpTo(14, `the trunk dropped (\d+)%`)) {
		return
	}
	t.Parallel()
	rush{40, 40, false}.check(t, 0.1)
}

func TestHomesKnowAFullTrunkByTheRoundTripsOfTheirGossip(t *testing.T) {
	t.Parallel()
	const seeds = 8
	var dropped float64
	for seed := range uint64(seeds) {
		n := newNetwork(seed)
		site, holders := n.campus(laptop), n.holders()
		homes := make([]*node, 11)
		for i := range homes {
			homes[i] = site.add(lab)
			homes[i].gossips = true
			homes[i].get(twoMB/4, holders[0]).wait() // so it is no longer new, and starts at full speed
			n.runFor(time.Second)
		}
		_, _, d, _ := site.bell(homes, holders, 8)
		dropped += d / seeds
	}
	if dropped > 0.15 {
		t.Errorf("the trunk dropped %.0f%%", 100*dropped)
	}
}

func TestAColdReadIsFastAfterTroubleElsewhere(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(c *campus, home *node, holders []*node){
		"none": func(*campus, *node, []*node) {},
		"a bell": func(c *campus, home *node, holders []*node) {
			c.bell([]*node{home, c.add(lab), c.add(lab)}, holders, 12)
		},
		"a slow source": func(c *campus, home *node, _ []*node) { home.get(twoMB, c.network.add(laptop/20, 31*ms)).wait() },
		"one that is still sending": func(c *campus, home *node, _ []*node) {
			home.get(8*twoMB, c.network.add(laptop/20, 31*ms))
			c.runFor(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(1)
			site, holders := n.campus(laptop), n.holders()
			home := site.add(lab)
			for _, holder := range holders {
				home.get(twoMB, holder).wait()
				n.runFor(time.Second)
			}
			trouble(site, home, holders)
			endsWithin(t, home.get(twoMB, holders[7]), floor(twoMB, holders[7].rtt)*13/10)
		})
	}
}

// relay has a node pass on what a transfer brings, and returns a function that starts another's fetch of it.
func (t *transfer) relay() func(reader *node) *transfer {
	h, r := t.at, &Relay{Size: t.size}
	t.grew = func() { h.server.Grow(r, t.taken) }
	return func(reader *node) *transfer {
		next := reader.get(int(t.size))
		source := Source{ID: h.contact().ID, Campus: h.campusID(), Addr: h.addr, Ticket: h.server.GrantRelay(h.now, r, reader.contact()), RTT: 2 * ms, Near: true, Patience: 200 * ms}
		reader.reader.AddSource(h.now, next.Fetch, source)
		next.add()
		return next
	}
}

func TestAChainOfFreshLaptopsAddsLittleToAFetch(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "854f7b1f", Missed: 4, Of: 40, Logs: shares, Issue: true}, luck.UpTo(0.34, lateTwoMB)) {
		return
	}
	t.Parallel()
	checkChainOfLaptops(t, 25*ms)
}

func TestARelayAddsUnderFifteenMilliseconds(t *testing.T) {
	t.Parallel()
	known.Issue(t, `got 2000000 of 2000000 bytes in`)
	checkChainOfLaptops(t, 15*ms)
}

func checkChainOfLaptops(t *testing.T, perHop time.Duration) {
	const hops = 4
	n := newNetwork(1)
	site, holder := n.campus(lab), n.warm(lab, 30*ms)
	home := site.add(lab)
	home.get(8*twoMB, holder).wait()
	n.runFor(time.Second)
	tr := home.get(twoMB, holder)
	for range hops {
		tr = tr.relay()(site.add(laptop))
	}
	endsWithin(t, tr, floor(twoMB, 30*ms)*11/10+hops*perHop)
}

func TestAFreshLabServesAHallAtItsLinksRate(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	site := n.campus(laptop)
	home := site.add(lab)
	var transfers []*transfer
	for range 20 {
		transfers = append(transfers, site.add(laptop).get(twoMB, home))
	}
	for _, tr := range transfers {
		tr.wait()
	}
	endsWithin(t, slices.MaxFunc(transfers, func(a, b *transfer) int { return int(a.took - b.took) }), wireTime(20*twoMB, lab)*12/10)
}

func TestARelayThatWaitsIsToldFromOneThatHasDied(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		wait        time.Duration // for its own source
		dies        bool
		least, most time.Duration // until the reader gives up, if it does
	}{
		"waits":          {wait: 2 * time.Second},
		"dies":           {wait: time.Hour, dies: true, least: 650 * ms, most: 720 * ms},
		"waits for ever": {wait: time.Hour, least: 6 * time.Second, most: 6100 * ms},
	} {
		n := newNetwork(1)
		site := n.campus(laptop)
		home := site.add(lab)
		n.loss = 0.01
		upstream := home.get(3*blob.PieceSize, n.add(lab, 30*ms))
		upstream.paused = true
		n.after(c.wait, func() { upstream.paused = false; upstream.drain() })
		n.after(500*ms, func() { home.gone = c.dies })
		tr := upstream.relay()(site.add(laptop)).wait()
		if tr.whole() != (c.most == 0) || c.most > 0 && (tr.took < c.least || tr.took > c.most) {
			t.Errorf("%s: %d bytes after %v", name, tr.got, tr.took)
		}
		if silent := tr.Shares()[0].Fault == Silent; silent != c.dies {
			t.Errorf("%s: it is called silent: %v", name, silent)
		}
	}
}

// The floors then say that there is a queue, and the radio's losses seem to bear that out.
func TestARouteThatHasBecomeLongerIsNoQueue(t *testing.T) {
	t.Parallel()
	const parts = 8
	n := newNetwork(1)
	reader, a, b := n.warm(laptop, 0), n.warm(lab, 10*ms), n.warm(lab, 20*ms)
	reader.get(twoMB, a, b).wait()
	n.runFor(time.Second)
	reader.rtt, n.loss = 60*ms, 0.01
	var last *transfer
	for range parts {
		last = reader.get(twoMB, a, b)
	}
	endsWithin(t, last, floor(parts*twoMB, 70*ms)*4/3)
}

func TestOnlyItsOwnLinkLowersALabsCapacity(t *testing.T) {
	t.Parallel()
	for _, port := range []float64{lab, laptop} {
		n := newNetwork(1)
		site, elsewhere := n.campus(laptop), n.add(laptop/10, 30*ms)
		home := site.add(lab)
		home.up.rate = port
		elsewhere.get(twoMB, home)
		n.add(laptop/10, 40*ms).get(twoMB, home).wait()
		for range 20 {
			site.add(laptop).get(twoMB, home)
			n.runFor(10 * ms)
		}
		if bits := 8 * float64(home.server.Capacity(n.now)); bits < 0.8*port || bits > 1.3*port {
			t.Errorf("a port of %.0f Mbit/s is taken for %.0f", port/1e6, bits/1e6)
		}
	}
}

func TestHeavyLossWithNoQueueDoesNotHoldAllTransfersToACrawl(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, a, b := n.warm(laptop, 0), n.warm(laptop, 20*ms), n.warm(laptop, 40*ms)
	n.loss = 0.2
	var last *transfer
	for range 30 {
		last = reader.get(twoMB/2, a, b)
		n.runFor(250 * ms)
	}
	endsWithin(t, last, time.Second)
}

func TestAReaderKnowsWhetherItOrItsRelayIsTheSlowOne(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ trunk, link float64 }{{laptop / 10, laptop}, {laptop / 10, laptop / 50}, {lab, laptop / 10}} {
		n := newNetwork(1)
		site, holder := n.campus(c.trunk), n.warm(lab, 30*ms)
		tr := site.add(lab).get(2*twoMB, holder).relay()(site.add(c.link))
		trailing := 0
		tr.grew = func() {
			if tr.Trails() {
				trailing++
			}
		}
		tr.wait()
		if slow := c.link < c.trunk; !tr.whole() || slow && trailing < tr.pieces*3/4 || !slow && trailing > tr.pieces/4 {
			t.Errorf("%+v: it trailed at %d of %d pieces, and got %d bytes", c, trailing, tr.pieces, tr.got)
		}
	}
}

func TestASmallGetFromAfarOvertakesALargeOneFromTheCampusOnALinkThatHasBecomeSlow(t *testing.T) {
	t.Parallel()
	for seed := range 4 {
		n := newNetwork(uint64(seed + 1))
		site, reader, holder := n.campus(10*lab), n.warm(laptop, ms), n.warm(lab, 40*ms)
		reader.site, reader.gossips, reader.down.rate = site, true, laptop/10
		large := reader.get(4*twoMB, site.add(lab))
		n.runFor(time.Duration(seed+1) * 500 * ms)
		endsWithin(t, reader.get(twoMB/2, holder), 2*time.Second)
		endsWithin(t, large, 9*time.Second)
	}
}
