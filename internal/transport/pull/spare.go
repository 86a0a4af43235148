package pull

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/transport/congestion"
)

const (
	// Spare copies take spareShare of a link, and have the whole pace for probeTime in every probeEvery.
	spareShare, probeTime, probeEvery = 0.5, 250 * time.Millisecond, 4 * time.Second
	// A probe goes on while it gains probeGain, and ends once it meets fullQueue near the peak.
	probeGain, fullQueue = 1.125, 4500 * time.Microsecond
)

// spare keeps spare copies from filling a link that the machine's user may want. Only a full link shows how much half of it is,
// and there may be no other traffic to fill it, so they probe now and then.
type spare struct {
	congestion.Pacer
	probedAt peer.Time
	best     float64 // that a probe has carried
}

// take pays for n chunks that come through a window, under the operator's limit.
func (s *spare) take(now peer.Time, n int, w *congestion.Window, limit float64) {
	switch carried := w.Carried(now); {
	case w.Queue(now) > fullQueue && carried > w.Peak()*3/4:
		s.probedAt, s.best = min(s.probedAt, now-probeTime), w.Peak()
	case now-s.probedAt >= probeEvery || s.best == 0 || carried > probeGain*s.best:
		s.probedAt, s.best = now, max(s.best, carried)
	}
	if now-s.probedAt < probeTime {
		s.Spend(now, n, w.Rate(now))
	} else {
		s.Spend(now, n, spareShare*min(w.Peak(), limit))
	}
}
