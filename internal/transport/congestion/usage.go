package congestion

import (
	"time"

	"driftwood/internal/peer"
)

// Usage is measured over usageTime, and is low under lowUsage of its best.
const usageTime, lowUsage = 250 * time.Millisecond, 0.75

// Usage compares what a node's own link carries with the most that it has since it was idle. Its zero is ready.
type Usage struct {
	sample     tally
	heardAt    peer.Time
	last, best float64
}

// Arrived notes some datagrams.
func (u *Usage) Arrived(now peer.Time, count int) {
	if now-u.heardAt > 2*usageTime {
		*u = Usage{sample: tally{began: now}}
	}
	u.heardAt = now
	u.sample.arrived += count
	if now-u.sample.began >= usageTime {
		u.last, u.sample = u.sample.rate(now), tally{began: now}
		u.best = max(u.best, u.last)
	}
}

// Low reports whether the link has room, so that any queue is elsewhere, and shared with other nodes.
func (u *Usage) Low() bool { return u.last < lowUsage*u.best }
