package admission

import (
	"time"

	"driftwood/internal/peer"
)

// InboxSize rides out a few thousand handshakes' worth of delay. Beyond it datagrams are dropped,
// as the network might have.
const InboxSize = 2048

// StaleAfter is how long a message may wait in this machine. A caller gives up after about a second, for both
// ways, so a node that works through an older backlog is busy and of use to nobody (journal/overload.md).
const StaleAfter = 500 * time.Millisecond

// LagGauge averages how long messages wait for this process.
type LagGauge struct {
	mean       time.Duration
	nextSample peer.Time
}

// Note takes few samples and caps them, so that the backlog of one pause does not pass for an overload.
func (g *LagGauge) Note(now peer.Time, waited time.Duration) {
	const gap, ceiling, samples = 100 * time.Millisecond, 250 * time.Millisecond, 8
	if now >= g.nextSample {
		g.nextSample = now + gap
		g.mean += (min(waited, ceiling) - g.mean) / samples
	}
}

// Recent is the average.
func (g *LagGauge) Recent() time.Duration { return g.mean }
