package tman

import (
	"time"

	"driftwood/internal/peer"
)

// newsPace is how many exchanges a view begins in a round just after a loss. Each pause is then twice the last.
const newsPace = 16

// trickle is the timer of a view's exchanges, after RFC 6206. News shortens the pause between them, and it
// then doubles until it is back at its calm length. Unlike in the RFC, no exchange is suppressed.
type trickle struct {
	shortest, calm, pause time.Duration
	lastAt, nextAt        peer.Time
}

func newTrickle(now peer.Time, round time.Duration, shape Shape) trickle {
	shortest, calm := time.Duration(float64(round)/shape.Fastest), time.Duration(float64(round)/shape.Calm)
	return trickle{shortest: shortest, calm: calm, pause: calm, lastAt: now - shortest, nextAt: now}
}

// news is for the loss of a member, which the others will want to hear of.
func (v *View) news(now peer.Time) {
	v.pause = min(v.pause, max(v.shortest, v.port.Round/newsPace))
	v.lookAgain(max(now, v.lastAt+v.pause))
}

// hurry is for a peer that waits to be asked.
func (v *View) hurry(now peer.Time) { v.lookAgain(max(now, v.lastAt+v.shortest)) }

func (v *View) lookAgain(at peer.Time) {
	v.nextAt = min(v.nextAt, at)
	v.port.WakeAt(v.nextAt)
}

// Tick is the paper's active thread. It also handles timeouts.
func (v *View) Tick(now peer.Time) {
	v.retry(now)
	if now >= v.nextAt {
		v.step(now)
	}
	v.port.WakeAt(v.nextAt)
}

// mayMeet reports whether a peer of some rank may be asked sooner than the calm pace would have it.
func (v *View) mayMeet(now peer.Time, rank int) bool {
	return v.port.Spare(now) > 0 || (rank == 0 || v.Urgent) && v.port.AtEase(now, true)
}

// step begins an exchange if it is time to. In an overload only the calm pace is kept up. A node that is short of
// bytes goes faster only after a loss, for signs of life, and as mayMeet allows.
func (v *View) step(now peer.Time) {
	v.ranking.review(now)
	partner, rank, waiting := v.selectPeer(now)
	since := now - v.lastAt
	if partner != nil && !partner.doubted && since < v.calm && !v.mayMeet(now, rank) {
		partner = nil
	}
	early := (partner != nil || since >= v.pause) && v.port.AtEase(now, false)
	if !early && since < v.calm || !v.port.Affords(now) {
		if v.nextAt = now + v.calm/4; since < v.pause {
			v.nextAt = min(v.nextAt, v.lastAt+v.pause)
		}
		return
	}
	if partner != nil {
		v.ask(now, partner)
	} else if partner = v.ranking.idlePeer(now); partner != nil {
		v.ask(now, partner)
		v.pause = min(2*v.pause, v.calm)
	}
	if v.lastAt, v.nextAt = now, now+v.pause; waiting {
		v.nextAt = now + v.shortest
	}
}
