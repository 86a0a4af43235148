package congestion

import (
	"time"

	"driftwood/internal/peer"
)

const (
	// The present queue looks back levelMemory datagrams, to even out jitter, and the usual one some round trips.
	levelMemory, usualMemory = 2, 2048
	// A queue is low under this part of the usual one.
	lowShare = 0.8
	// evidenceFade is what each loss leaves of the counts before it.
	evidenceFade = 1 - 1.0/32
	// A buffer is shallow once chance would have put leastMissed more losses at low queues than twice those that there were.
	leastMissed = 5
	// It no longer is after about four losses in five that came at under half of its depth.
	doubtFade, mostDoubt = 0.8, 2.5
	// drainRounds is how long a cut takes to show in full.
	drainRounds = 2
	// A dip holds the pace to dipShare of what is carried. Dips come half as often each time, down to longestDipGap.
	dipShare, longestDipGap = 0.875, 4 * time.Second
)

// Level is the queue that datagrams met at some moment.
type Level struct {
	queue time.Duration
	low   bool
}

// A brim tells a buffer that overflows before it holds the allowed queue from a bad radio.
// The radio loses datagrams whatever the queue is, and the buffer only when it is full.
type brim struct {
	shallow bool
	depth   time.Duration // the mean queue at the losses that it may have caused

	level, lastLoss Level
	usual           float64 // nanoseconds
	all, low        evidence
	doubt           float64
	weighedAt       peer.Time
}

type evidence struct{ arrived, lost float64 }

func (e *evidence) fade() { e.arrived, e.lost = e.arrived*evidenceFade, e.lost*evidenceFade }

func (b *brim) arrived(count int, queue time.Duration) {
	n := float64(count)
	b.all.arrived += n
	if b.level.low {
		b.low.arrived += n
	}
	b.usual += (float64(queue) - b.usual) * n / (usualMemory + n)
	b.level.queue += (queue - b.level.queue) * time.Duration(count) / time.Duration(levelMemory+count)
	b.level.low = float64(b.level.queue) <= lowShare*b.usual
}

// full reports whether a shallow buffer explains a loss.
func (b *brim) full(at Level) bool { return b.shallow && at.queue >= b.depth/2 }

// lost counts a run of losses as one, for a radio may lose many in a row.
func (b *brim) lost(now peer.Time, at Level) {
	if at == b.lastLoss {
		return
	}
	b.lastLoss = at
	switch {
	case !b.shallow:
		b.weigh(at)
		b.weighedAt = now
	case now-b.weighedAt > floorLife:
		b.forget()
	default:
		b.review(at)
	}
}

func (b *brim) weigh(at Level) {
	b.all.fade()
	b.low.fade()
	b.all.lost++
	if at.low {
		b.low.lost++
	} else {
		b.depth += time.Duration(float64(at.queue-b.depth) / min(b.all.lost-b.low.lost, 8))
	}
	byChance := b.all.lost * b.low.arrived / (b.all.arrived + 1)
	b.shallow = byChance > 2*b.low.lost+leastMissed && b.depth < 2*allowedQueue
}

func (b *brim) review(at Level) {
	b.doubt *= doubtFade
	if b.full(at) {
		b.depth += (at.queue - b.depth) / 4
	} else {
		b.doubt++
	}
	if b.doubt > mostDoubt || b.depth > 3*allowedQueue {
		b.forget()
	}
}

func (b *brim) forget() { *b = brim{level: b.level, usual: b.usual} }

// needsDip reports whether a shallow buffer might be full.
func (b *brim) needsDip() bool {
	return !b.shallow && b.level.queue < 2*allowedQueue
}

// A dip lets the queue run down for a moment. While it stays level, losses show nothing of their cause.
type dip struct {
	until peer.Time
	gap   time.Duration // before the next
	pace  float64
}

func (d *dip) beginIfDue(now peer.Time, span time.Duration, carried float64) {
	if now > d.until+d.gap {
		*d = dip{now + drainRounds*span, min(max(2*d.gap, span), longestDipGap), dipShare * carried}
	}
}

func (d *dip) limit(now peer.Time, pace float64) float64 {
	if now < d.until {
		return min(pace, d.pace)
	}
	return pace
}
