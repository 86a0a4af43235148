package pull

import (
	"cmp"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/congestion"
)

const (
	// Spare copies take spareShare of a link, and have the whole pace for probeTime in every probeEvery.
	spareShare, probeTime, probeEvery = 0.5, 250 * time.Millisecond, 4 * time.Second
	// A probe goes on while it gains probeGain, and ends once it meets fullQueue near the peak.
	probeGain, fullQueue = 1.125, 4500 * time.Microsecond
	// At a busy hour they give way to each run of gets, and make up for as much as busySaves afterwards.
	busySaves = time.Second
	// usualLabs stands in for the number that share the uplink.
	usualLabs = 5
)

// spare keeps spare copies from filling a link that the machine's user may want. Only a full link shows how much half of it is,
// and there may be no other traffic to fill it, so they probe now and then.
// At a busy hour it also holds them, and stranded copies, to the little that their window spares.
type spare struct {
	congestion.Pacer
	busy     congestion.Pacer
	labs     int // on the campus, or zero if that is unknown
	probedAt peer.Time
	best     float64 // that a probe has carried
}

// allows reports whether a fetch may ask for more.
func (s *spare) allows(now peer.Time, f *Fetch) bool {
	return (f.class != traffic.Background || s.Ready(now)) && (!canWait(f.class) || f.owed || s.busy.Ready(now))
}

// take pays for n chunks that come through a window, under the operator's limit.
func (s *spare) take(now peer.Time, class traffic.Class, n int, w *congestion.Window, limit float64) {
	if rate := w.Spared(now, cmp.Or(s.labs, usualLabs)); rate > 0 && canWait(class) {
		s.busy.Draw(now, n, rate, busySaves)
	}
	if class != traffic.Background {
		return
	}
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

func canWait(class traffic.Class) bool {
	return class == traffic.Background || class == traffic.Stranded
}
