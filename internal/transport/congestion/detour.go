package congestion

import (
	"time"

	"driftwood/internal/peer"
)

const (
	// A queue of leastDetour or more that stays within levelQueue for some half round trips is a detour.
	leastDetour, levelQueue = 2 * allowedQueue, 2 * time.Millisecond
	// That takes earlyRounds in a window's first earlyTime. Later it takes lateRounds, in which clients have under starvedShare of the peak.
	earlyRounds, earlyTime   = 2, time.Second
	lateRounds, starvedShare = 12, 1.0 / 6
)

// A detour is what a route has gained over its campus's floor, which would else pass for a queue until that floor lapses.
// Unlike a queue it does not move, so one that turns out shorter was none.
type detour struct {
	length time.Duration

	rounds            int // that were level
	roundAt           peer.Time
	first, roundLeast time.Duration
}

// note takes a round trip and how far that is above the floor. It believes in a detour after so many level rounds, or never if that is zero.
func (d *detour) note(now peer.Time, rtt, above time.Duration, rounds int) {
	switch age := now - d.roundAt; {
	case above < max(leastDetour, d.length-2*levelQueue):
		*d = detour{}
	case d.length > 0:
	case rounds == 0, age > forgetTime+rtt:
		*d = detour{roundAt: now, roundLeast: above}
	case age < max(rtt/2, leastRound):
		d.roundLeast = min(d.roundLeast, above)
	default:
		if d.rounds == 0 || (d.roundLeast-d.first).Abs() > levelQueue {
			d.first, d.rounds = d.roundLeast, 0
		}
		if d.rounds++; d.rounds >= rounds {
			d.length = d.roundLeast
		}
		d.roundAt, d.roundLeast = now, above
	}
}

// levelRounds is how many the window takes for a detour just now, or zero. A full buffer is level too, and so is the window's own queue.
func (w *Window) levelRounds(now peer.Time) int {
	switch {
	case w.sample.overflowed(), w.loss > dueLoss:
		return 0
	case now-w.wokeAt < earlyTime && w.cutAt < w.wokeAt:
		return earlyRounds
	case w.demand.clients() && w.usual < starvedShare*w.capacity.peak:
		return lateRounds
	}
	return 0
}
