package gossip

import (
	"math"
	"time"

	"driftwood/internal/peer"
)

const (
	// lossyAbove is more than a tenth of all datagrams lost explains. lossWeight follows the last few dozen samples.
	lossyAbove, lossWeight = 0.4, 1.0 / 16
	// sampleGap makes only a lasting loss count. A campus that restarts answers many requests late, but all at once.
	sampleGap = 500 * time.Millisecond
	// lossMemory is for a node that no longer hears any other campus.
	lossMemory = 20 * time.Second
	// The gauge is often off by lossError. A live peer may be given up once in 1/wronglyLost times.
	lossError, wronglyLost = 0.1, 1e-6
)

// Loss is the share of requests to other campuses that had to be repeated. Only peers that spoke in the end count,
// so deaths and cuts do not raise it. A full uplink does, though its short queue delays nothing.
type Loss struct {
	share          float64
	steady         float64 // follows share, but not through a run of luck
	lostAt, nextAt peer.Time
}

// Note takes whether a live peer has missed a request, or has answered it.
func (l *Loss) Note(now peer.Time, missed bool) {
	if now < l.nextAt {
		return
	}
	l.share, l.nextAt = l.share*(1-lossWeight), now+sampleGap
	if missed {
		l.share, l.lostAt = l.share+lossWeight, now
	}
	l.steady += (l.share - l.steady) * lossWeight
}

// Heavy reports whether so many are lost that silence says little, and haste only adds to the loss.
func (l *Loss) Heavy(now peer.Time) bool { return l.share > lossyAbove && now-l.lostAt < lossMemory }

// Explains reports whether the loss alone could have left so many requests in a row unanswered.
func (l *Loss) Explains(now peer.Time, tries int) bool {
	return now-l.lostAt < lossMemory && math.Pow(max(l.share, l.steady)+lossError, float64(tries)) > wronglyLost
}
