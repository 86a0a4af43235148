package gossip

import (
	"time"

	"driftwood/internal/peer"
)

const (
	// lossyAbove is more than a tenth of all datagrams lost explains. lossWeight follows the last few dozen requests.
	lossyAbove, lossWeight = 0.33, 1.0 / 32
	// mostLost of one peer's tries count, since it may have been paused, or may lie.
	mostLost = 3
	// lossMemory is for a node that no longer hears any other campus.
	lossMemory = 20 * time.Second
)

// Loss is the share of requests to other campuses that were lost. Only peers that answered in the end count,
// so deaths and cuts do not raise it. A full uplink does, though its short queue delays nothing.
type Loss struct {
	share  float64
	lostAt peer.Time
}

// Note takes the number of tries that an answer took.
func (l *Loss) Note(now peer.Time, tries int) {
	for range min(tries-1, mostLost) {
		l.share, l.lostAt = l.share+lossWeight*(1-l.share), now
	}
	l.share *= 1 - lossWeight
}

// Heavy reports whether so many are lost that silence says little, and haste only adds to the loss.
func (l *Loss) Heavy(now peer.Time) bool { return l.share > lossyAbove && now-l.lostAt < lossMemory }
