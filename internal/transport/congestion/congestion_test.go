package congestion

import (
	"testing"
	"time"

	"driftwood/internal/peer"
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
