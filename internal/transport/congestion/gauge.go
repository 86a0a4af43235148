package congestion

import (
	"time"

	"driftwood/internal/peer"
)

const (
	// firstPeak is 16 Mbit/s. With full headroom a node's first transfer starts at twice that.
	firstPeak = 1600
	// leastPeak is 1 Mbit/s. On a slower link the windows do the limiting.
	leastPeak = 100
	// A sample is long enough to average out timers and jitter, and large enough to be more than luck.
	sampleTime, sampleSize = 20 * time.Millisecond, 16
	// gaugeQueue is the queue at which a gauge paces at exactly its peak: enough to ride out jitter,
	// and too little to hold up a lookup.
	gaugeQueue = 6 * time.Millisecond
	// Headroom is how far above the peak an empty queue lets the pace go. The least builds under 10 ms
	// of queue in a round trip of 60; the most doubles the pace, as slow start does.
	leastHeadroom, mostHeadroom = 0.125, 1.0
	// drainGain is the lowest pace, as a share of the peak. Yielding further is up to the windows.
	drainGain = 0.875
	// flushGain empties a full buffer within feedbackTime.
	flushGain = 0.75
	// drainTime is enough to drain a queue of the node's own making. One that outlasts it is somebody
	// else's, and to go on yielding to it would be to starve.
	drainTime = time.Second
	// bloatedQueue is as bad as overflow, on a link whose buffer is too deep to overflow.
	bloatedQueue = 100 * time.Millisecond
	// feedbackTime is how long the effects of a pace may take to show.
	feedbackTime = 250 * time.Millisecond
)

// Gauge paces all that a source sends by one way out, so that the asks wait in the source, where it decides their order.
type Gauge struct {
	Pacer
	limit      float64 // the operator's, or zero
	least      float64 // stands in for a lower peak, until leastUntil
	leastUntil peer.Time
	peak       float64 // the best rate that two samples in a row have shown
	headroom   float64
	mark       float64       // the peak when the headroom was last set
	queue      time.Duration // the mean of the last sample

	proof          proof
	sample         tally
	queueSum       time.Duration
	heardAt        peer.Time
	lastRate       float64
	lastSwamped    bool
	troubled       bool      // the last sample shows a full link
	bindsUntil     peer.Time // before this, what is observed may be the pace's doing
	contendedUntil peer.Time // see Contend
	owesUntil      peer.Time // see aim
	lossyUntil     peer.Time
	drainedAt      peer.Time // when the queue was last short
	loweredAt      peer.Time
}

// NewGauge knows nothing of its link yet. A limit of zero is none.
func NewGauge(limit float64) *Gauge {
	return &Gauge{limit: limit, peak: firstPeak, headroom: mostHeadroom, heardAt: -feedbackTime}
}

// Rate is the pace: above the peak while the queue is short, and below it to drain a long one.
func (g *Gauge) Rate(now peer.Time) float64 {
	rate := g.peak * g.gain(now, g.headroom)
	if now < g.leastUntil {
		rate = max(rate, g.least*g.gain(now, leastHeadroom))
	}
	return g.capped(rate)
}

func (g *Gauge) gain(now peer.Time, headroom float64) float64 {
	stood := now - g.drainedAt
	if now < g.contendedUntil { // the classes' shares hold only while the queue is this node's, so it tries again and again
		stood %= drainTime + feedbackTime
	}
	if now < g.contendedUntil && now < g.lossyUntil { // transfers that have begun in a full buffer see no queue, and it would never drain
		return flushGain
	}
	if now-g.heardAt < feedbackTime && stood < drainTime {
		return max(1+headroom*(1-float64(g.queue)/float64(g.aim(now))), drainGain)
	}
	return 1 + headroom
}

// aim is shorter while a blob at risk is owed its share. Its reader gives way to a queue that the usual aim can exceed, for reports understate it.
func (g *Gauge) aim(now peer.Time) time.Duration {
	if now < g.owesUntil {
		return gaugeQueue / 3
	}
	return gaugeQueue
}

func (g *Gauge) capped(rate float64) float64 {
	if g.limit > 0 {
		return min(rate, g.limit)
	}
	return rate
}

// Standing is the queue that a transfer starting now is likely to meet, and would mistake for distance.
// It is counted a little short, lest a wrong guess be handed from one transfer to the next for ever.
func (g *Gauge) Standing(now peer.Time) time.Duration {
	if now-g.heardAt > feedbackTime {
		return 0
	}
	return g.queue * 3 / 4
}

// Full reports whether transfers meet a queue.
func (g *Gauge) Full(now peer.Time) bool { return g.Standing(now) > gaugeQueue/2 }

// Take pays for n datagrams.
func (g *Gauge) Take(now peer.Time, n int) {
	if g.Spend(now, n, g.Rate(now)); !g.Ready(now) {
		g.bindsUntil = now + feedbackTime
	}
}

// Contend has the gauge take trouble for its own link's, though the windows and not the pace are holding transfers back.
// The classes get their shares only where the pace binds, so on a link that has become slower it must come down.
func (g *Gauge) Contend(now peer.Time) { g.contendedUntil = now + feedbackTime }

// Lost notes datagrams that never arrived.
func (g *Gauge) Lost(n int) { g.sample.lost += n }

// Arrived notes datagrams that have crossed the link, and the queue that they met.
func (g *Gauge) Arrived(now peer.Time, arrived int, queue time.Duration) {
	idle := now-g.heardAt > 2*sampleTime
	g.heardAt = now
	if idle {
		g.sample, g.queueSum, g.queue, g.lastRate, g.lastSwamped = tally{began: now}, 0, 0, 0, false
		g.drainedAt, g.troubled = now, false
		return
	}
	g.sample.arrived += arrived
	g.queueSum += queue * time.Duration(arrived)
	if now-g.sample.began >= g.sampleTime(now) && g.sample.arrived >= sampleSize {
		g.learn(now)
		g.sample, g.queueSum = tally{began: now}, 0
	}
}

// sampleTime is short while the pace doubles and meets no queue at all.
func (g *Gauge) sampleTime(now peer.Time) time.Duration {
	clear := g.queueSum < time.Duration(g.sample.arrived)*gaugeQueue/8
	if clear && g.headroom == mostHeadroom && g.sample.rate(now) > 1.5*g.peak {
		return sampleTime / 4
	}
	return sampleTime
}

// learn trusts only what two samples in a row agree on: a process that was held up for a moment sees
// one that is both too fast and too late.
func (g *Gauge) learn(now peer.Time) {
	g.queue = g.queueSum / time.Duration(g.sample.arrived)
	rate, binds := g.sample.rate(now), now < g.bindsUntil
	contended := now < g.contendedUntil
	overflows := g.sample.overflowed() && (g.queue > 2*gaugeQueue || contended) // transfers that begin in a full buffer see no queue
	overflows = overflows || contended && g.queue > 2*gaugeQueue && g.sample.lost > g.sample.arrived/32
	bloated := g.queue > bloatedQueue && rate < g.peak/2
	swamped := overflows || bloated || contended && g.queue > 2*gaugeQueue && rate < g.peak/3
	shown := min(rate, g.lastRate, g.peak*(1+g.headroom))
	g.peak = max(g.peak, shown)
	g.troubled = g.queue > 4*gaugeQueue || g.sample.overflowed()
	if g.queue < 2*gaugeQueue {
		g.drainedAt = now
	}
	switch {
	case (binds || contended) && g.queue > gaugeQueue:
		g.headroom, g.mark = leastHeadroom, g.peak
	case g.peak > g.mark*(1+g.headroom*2/3):
		g.headroom, g.mark = min(2*g.headroom, mostHeadroom), g.peak
	}
	if g.sample.lost > g.sample.arrived/32 {
		g.lossyUntil = now + feedbackTime
	}
	g.heedProof(shown, now-g.sample.began, overflows)
	due := contended || binds && now-g.loweredAt > feedbackTime
	if due && swamped && g.lastSwamped {
		g.peak, g.loweredAt = max(min(g.peak, max(rate, g.lastRate)), g.peak/4, leastPeak), now
		g.mark, g.drainedAt = g.peak, now
	}
	g.lastRate, g.lastSwamped = rate, swamped
}

func (g *Gauge) heedProof(shown float64, took time.Duration, overflows bool) {
	if g.proof.note(shown, took); overflows {
		g.peak = max(g.proof.bound(g.peak), leastPeak)
		g.mark = min(g.mark, g.peak)
	}
}
