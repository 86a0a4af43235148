package pull

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/luck"
	"driftwood/internal/traffic"
)

// All times here are simulated, and the same on every run.

const twoMB = 2_000_000

// floor is a round trip plus the body's time on a laptop's link, headers not counted.
func floor(size int, rtt time.Duration) time.Duration { return rtt + wireTime(size, laptop) }

// These are the log of endsWithin, and its complaint of a transfer that is whole but late.
const shares, lateTwoMB, lateLong = `^\d+ bytes in \S+ shares`, `got 2000000 of 2000000 bytes in (\S+),`, `got 33554432 of 33554432 bytes in (\S+),`

func endsWithin(t *testing.T, tr *transfer, limit time.Duration) {
	t.Helper()
	tr.wait()
	t.Logf("%d bytes in %v, shares %v", tr.got, tr.took.Round(ms), tr.Shares())
	if !tr.whole() || tr.took > limit {
		t.Errorf("got %d of %d bytes in %v, want all within %v", tr.got, tr.size, tr.took, limit)
	}
}

func costsAtMost(t *testing.T, n *network, delivered int, limit float64) {
	t.Helper()
	cost := float64(n.bytes) / float64(delivered)
	t.Logf("%.3f bytes on the wire per byte", cost)
	if cost > limit {
		t.Errorf("%.3f bytes on the wire per byte, want at most %.2f", cost, limit)
	}
}

func TestRandomLossCostsLittle(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		loss        float64
		worst, cost float64 // times the floor, and times the body
	}{{0, 1.08, 1.06}, {0.001, 1.4, 1.06}, {0.01, 1.45, 1.08}, {0.05, 1.8, 1.15}} {
		t.Run(fmt.Sprint(c.loss), func(t *testing.T) {
			const tries = 20
			n := newNetwork(1)
			reader, source := n.warm(laptop, 0), n.warm(laptop, 60*ms)
			n.loss = c.loss
			var times []time.Duration
			for range tries {
				tr := reader.get(twoMB, source).wait()
				if !tr.whole() || c.loss == 0 && tr.FirstByte() > 62*ms {
					t.Fatalf("got %d bytes, the first after %v", tr.got, tr.FirstByte())
				}
				times = append(times, tr.took)
				n.runFor(time.Second)
			}
			slices.Sort(times)
			t.Logf("median %v, worst %v, floor %v", times[tries/2], times[tries-1], floor(twoMB, 60*ms))
			if ratio := float64(times[tries-1]) / float64(floor(twoMB, 60*ms)); ratio > c.worst {
				t.Errorf("the worst took %.2f times the floor, want at most %.2f", ratio, c.worst)
			}
			costsAtMost(t, n, tries*twoMB, c.cost)
		})
	}
}

func TestTheFirstTransferRampsUp(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		rate  float64
		limit time.Duration
		cost  float64
	}{{laptop, 500 * ms, 1.1}, {10e6, 2200 * ms, 1.2}, {1e6, 19 * time.Second, 1.4}} {
		n := newNetwork(1)
		reader, source := n.add(c.rate, 0), n.add(laptop, 60*ms)
		endsWithin(t, reader.get(twoMB, source), c.limit)
		costsAtMost(t, n, twoMB, c.cost)
	}
}

func TestALinkThatSlowsDownIsLearntAnew(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.warm(laptop, 0), n.warm(laptop, 40*ms)
	reader.down.rate = laptop / 10
	for range 3 {
		reader.get(twoMB, source).wait()
		n.runFor(time.Second)
	}
	n.bytes = 0
	endsWithin(t, reader.get(twoMB, source), 1900*ms)
	costsAtMost(t, n, twoMB, 1.1)
}

func TestTheNearestSourceDoesTheWork(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, far, near := n.warm(laptop, 0), n.warm(laptop, 60*ms), n.warm(laptop, 2*ms)
	tr := reader.get(twoMB, far, near)
	endsWithin(t, tr, floor(twoMB, 2*ms)*11/10)
	if share := tr.Shares()[0]; share.Bytes > twoMB/10 {
		t.Errorf("%d bytes came from afar", share.Bytes)
	}
}

func TestSlowSourcesAddUp(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader := n.warm(laptop, 0)
	tr := reader.get(4*twoMB, n.warm(laptop/4, 10*ms), n.warm(laptop/4, 30*ms), n.warm(laptop/4, 60*ms))
	endsWithin(t, tr, floor(4*twoMB*4/3, 60*ms)*11/10)
}

func TestABadSourceIsPassedOver(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*node){
		"vanishes":   func(h *node) { h.gone = true },
		"drips":      func(h *node) { h.diskTime = 8 * ms },
		"stutters":   func(h *node) { h.diskTime = 200 * ms },
		"loses disk": func(h *node) { h.diskBad = true },
	} {
		for _, when := range []time.Duration{0, 80 * ms, 160 * ms} {
			t.Run(fmt.Sprint(name, " at ", when), func(t *testing.T) {
				n := newNetwork(1)
				reader, bad, good := n.warm(laptop, 0), n.warm(laptop, 20*ms), n.warm(laptop, 40*ms)
				n.after(when, func() { spoil(bad) })
				endsWithin(t, reader.get(twoMB, bad, good), floor(twoMB, 4*40*ms))
				costsAtMost(t, n, twoMB, 1.15)
			})
		}
	}
}

func TestASourceMayJoinLate(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, slow, fast := n.warm(laptop, 0), n.warm(laptop/20, 20*ms), n.warm(laptop, 40*ms)
	tr := reader.get(twoMB, slow)
	n.after(200*ms, func() { tr.add(fast) })
	endsWithin(t, tr, 200*ms+floor(twoMB, 50*ms))
}

func TestASmallFetchOvertakesALargeOne(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, a, b := n.warm(laptop, 0), n.warm(laptop, 40*ms), n.warm(laptop, 20*ms)
	large := reader.get(4*twoMB, a)
	n.runFor(100 * ms)
	endsWithin(t, reader.get(twoMB/2, b), floor(twoMB, 20*ms))
	endsWithin(t, large, floor(9*twoMB/2, 40*ms)*11/10)
	if reader.down.drops > 0 {
		t.Errorf("the downlink dropped %d datagrams", reader.down.drops)
	}
}

func TestACrowdDoesNotOverflowASource(t *testing.T) {
	t.Parallel()
	const readers = 12
	n := newNetwork(1)
	source := n.warm(laptop, 0)
	var crowd []*node
	for i := range readers {
		crowd = append(crowd, n.warm(laptop, time.Duration(5+5*i)*ms))
	}
	var transfers []*transfer
	for _, reader := range crowd {
		transfers = append(transfers, reader.get(twoMB, source))
		n.runFor(120 * ms)
	}
	if !source.server.Busy(n.now) || crowd[0].server.Busy(n.now) {
		t.Error("the source, and it alone, should say that it is busy")
	}
	for _, tr := range transfers {
		endsWithin(t, tr, floor(readers*twoMB, 0)/2)
	}
	t.Logf("longest queue %v", source.up.longest)
	if source.up.drops > 0 || source.up.longest > 30*ms {
		t.Errorf("the uplink dropped %d datagrams, and queued for %v", source.up.drops, source.up.longest)
	}
}

func TestRepairYieldsAtBothEnds(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "ff820281", Missed: 1, Of: 40, Logs: shares}, luck.UpTo(0.23, lateTwoMB)) {
		return
	}
	t.Parallel()
	n := newNetwork(1)
	a, b, c := n.warm(laptop, 10*ms), n.warm(laptop, 10*ms), n.warm(laptop, 10*ms)
	repair := a.start(10*twoMB, traffic.Background, b)
	n.runFor(300 * ms)
	early := repair.got
	n.runFor(200 * ms)
	first := repair.got
	n.runFor(300 * ms)
	if limit := int(laptop / 8 / 2 * 0.6); max(first, repair.got-early) > limit {
		t.Errorf("repair alone took %d and then %d bytes in half a second, want at most %d", first, repair.got-early, limit)
	}
	endsWithin(t, a.get(twoMB, c), floor(twoMB, 20*ms)*12/10)
	endsWithin(t, c.get(twoMB, b), floor(twoMB, 20*ms)*12/10)
	endsWithin(t, repair, 5*time.Second)
}

func TestLimitsAreKept(t *testing.T) {
	t.Parallel()
	const limit = 1_000_000
	for _, atReader := range []bool{true, false} {
		n := newNetwork(1)
		reader, source := n.add(laptop, 0), n.add(laptop, 20*ms)
		if atReader {
			reader.reader.limit = float64(limit) / peer.MaxDatagram
		} else {
			source.server = NewServer(source, source.server.random, limit)
		}
		tr := reader.get(2*limit, source)
		if endsWithin(t, tr, 2200*ms); tr.took < 2*time.Second {
			t.Errorf("two seconds' worth took %v", tr.took)
		}
	}
}

// TestWaitingForACoreIsNotCongestion has both ends on machines that are busy with something else.
func TestWaitingForACoreIsNotCongestion(t *testing.T) {
	t.Parallel()
	for _, rtt := range []time.Duration{2 * ms, 40 * ms} {
		const tries = 20
		n := newNetwork(1)
		reader, source := n.warm(laptop, 0), n.warm(lab, rtt)
		reader.starved, source.starved, n.loss = 10*ms, 10*ms, 0.001
		var total time.Duration
		for range tries {
			total += reader.get(twoMB, source).wait().took
			n.runFor(time.Second)
		}
		t.Logf("at %v: mean %v, %d drops", rtt, total/tries, reader.down.drops)
		if total/tries > floor(twoMB, rtt)*5/2 {
			t.Errorf("at %v the mean was %v", rtt, total/tries)
		}
		costsAtMost(t, n, tries*twoMB, 1.15)
	}
}

func TestANewLaptopSoonFindsThatItsLinkIsFast(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	h, other := n.add(10*lab, 0), n.warm(lab, 0)
	h.reader.Locate(false)
	h.server.Locate(onSite, false)
	endsWithin(t, h.get(twoMB, other), 100*ms)
	endsWithin(t, other.get(twoMB, h), 100*ms)
}
