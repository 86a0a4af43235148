package congestion

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

// These pin single rules. Package pull tries them together, on simulated links.

const ms = time.Millisecond

// run sends at the gauge's pace for a while, and reports back that a rate got through.
func run(g *Gauge, now *peer.Time, duration time.Duration, rate, lostRate int, queue time.Duration) {
	for end := *now + duration; *now < end; *now += ms {
		for g.Ready(*now) {
			g.Take(*now, 1)
		}
		g.Lost(lostRate / 1000)
		g.Arrived(*now, rate/1000, queue)
	}
}

func TestAGaugeRemembersItsLink(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*Gauge, *peer.Time)
		peak float64
	}{
		"through idleness":      {func(_ *Gauge, now *peer.Time) { *now += time.Hour }, 10_000},
		"through a slow source": {func(g *Gauge, now *peer.Time) { run(g, now, time.Second, 1000, 0, 0) }, 10_000},
		"through random loss":   {func(g *Gauge, now *peer.Time) { run(g, now, time.Second, 8000, 2000, 0) }, 10_000},
		"through a burst":       {func(g *Gauge, now *peer.Time) { g.Arrived(*now, 5000, 0); run(g, now, time.Second, 10_000, 0, 0) }, 10_000},
		"until it overflows":    {func(g *Gauge, now *peer.Time) { run(g, now, time.Second, 2000, 8000, 50*ms) }, 2000},
		"until it bloats":       {func(g *Gauge, now *peer.Time) { run(g, now, time.Second, 2000, 0, 400*ms) }, 2500},
	} {
		g, now := NewGauge(0), time.Second
		run(g, &now, time.Second, 10_000, 0, 8*ms)
		if c.then(g, &now); g.peak < 0.95*c.peak || g.peak > 1.05*c.peak {
			t.Errorf("%s: the peak is %.0f, want %.0f", name, g.peak, c.peak)
		}
	}
}

func TestAGaugeDrainsAQueueButDoesNotYieldForEver(t *testing.T) {
	g, now := NewGauge(0), time.Second
	run(g, &now, time.Second, 10_000, 0, 8*ms)
	if run(g, &now, drainTime/2, 9000, 0, 40*ms); g.Rate(now) >= g.peak {
		t.Errorf("pace %.0f with a new queue", g.Rate(now))
	}
	if run(g, &now, drainTime, 9000, 0, 40*ms); g.Rate(now) <= g.peak {
		t.Errorf("pace %.0f with somebody else's queue", g.Rate(now))
	}
}

func TestWhatAWindowMakesOfALoss(t *testing.T) {
	const base = 40 * ms
	for name, c := range map[string]struct {
		queue       time.Duration
		lost        int // in each round
		class       traffic.Class
		least, most float64 // times the size before
	}{
		"noise on an idle path":      {0, 10, traffic.Client, 1.3, 3},
		"a loss in a queue":          {40 * ms, 1, traffic.Client, 0.69, 0.71},
		"a queue without loss":       {40 * ms, 0, traffic.Client, 1, 1.05},
		"the same, to a scavenger":   {40 * ms, 0, traffic.Background, 0.3, 0.7},
		"overflow of a small buffer": {0, 150, traffic.Client, 0.4, 0.71},
	} {
		w, now := NewWindow(10_000, base, c.class), time.Second
		w.Arrived(now, 1, base, 0, 0)
		w.roundLeast = base + c.queue
		before := w.size
		for range 2 {
			size := int(w.size)
			w.Admits(size + 1)
			w.round.lost = c.lost
			w.round.arrived = size - c.lost
			now += base + c.queue
			w.Arrived(now, 1, base+c.queue, 0, 0)
		}
		if ratio := w.size / before; ratio < c.least || ratio > c.most {
			t.Errorf("%s: two rounds made it %.2f times the size, want %.2f to %.2f", name, ratio, c.least, c.most)
		}
	}
}
