package pull

import (
	"testing"
	"time"

	"driftwood/internal/traffic"
)

// repairsAtOnce is how many bodies a keeper fetches side by side.
const repairsAtOnce = 32

// repair keeps a keeper fetching bodies of one size, and returns a count of those that have arrived.
func (h *node) repair(size int, sources ...*node) *int {
	var done, started int
	var next func()
	next = func() {
		t := &transfer{at: h}
		t.Fetch = h.reader.Start(h.now, int64(size), traffic.Background, func() {
			h.after(0, func() {
				if t.over {
					return
				}
				if t.drain(); t.whole() {
					done++
				}
				if t.over {
					next()
				}
			})
		})
		started++
		t.add(sources[started%len(sources)])
	}
	for range repairsAtOnce {
		next()
	}
	return &done
}

func TestAFreshKeeperFindsOutWhatItsLinkCanRepair(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		link        float64
		rtt         time.Duration
		size        int
		least, most float64 // bodies a second
	}{
		"near":          {lab, 2 * ms, twoMB, 20, 45},
		"far":           {lab, 60 * ms, twoMB, 20, 45},
		"tiny":          {lab, 2 * ms, 64, 5000, 20_000},
		"half a laptop": {laptop, 20 * ms, twoMB, 2.5, 4.5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const ramp, span = 2 * time.Second, 4 * time.Second
			n := newNetwork(1)
			keeper := n.add(c.link, 0)
			done := keeper.repair(c.size, n.add(lab, c.rtt), n.add(lab, c.rtt), n.add(lab, c.rtt))
			n.runFor(ramp)
			*done = 0
			n.runFor(span)
			rate := float64(*done) / span.Seconds()
			t.Logf("%.1f bodies a second, %d drops", rate, keeper.down.drops)
			if rate < c.least || rate > c.most {
				t.Errorf("%.1f bodies a second, want %.1f to %.1f", rate, c.least, c.most)
			}
		})
	}
}

func TestManyRepairsYieldAsOne(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	keeper, source, other := n.warm(laptop, 10*ms), n.warm(laptop, 10*ms), n.warm(laptop, 10*ms)
	n.warm(lab, 10*ms).repair(twoMB, source)
	keeper.repair(twoMB, n.warm(lab, 10*ms))
	for range 3 {
		n.runFor(700 * ms)
		endsWithin(t, keeper.get(4*twoMB, other), floor(4*twoMB, 20*ms)*5/4)
		endsWithin(t, other.get(4*twoMB, source), floor(4*twoMB, 20*ms)*5/4)
	}
}
