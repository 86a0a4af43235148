package congestion

import (
	"math"
	"time"

	"driftwood/internal/peer"
)

// TCP fills a buffer until it overflows, and would starve a window that only aimed at a queue. So each may always have in flight
// what a TCP download would.
const (
	// CUBIC's constants (RFC 9438): the cut, the curve's scale, and the growth per round that matches Reno.
	cubicBeta, cubicC, renoGrowth = 0.7, 0.4, 0.53
	// pacedBeta cuts deeper, for a paced flow meets fewer of a buffer's overflows than TCP's bursts do.
	pacedBeta = 0.6
	// A long download that carries under rivalShare of its peak and has a loss has met a rival. rivalTime is longer than TCP takes from one loss to the next.
	rivalShare, rivalTime = 0.85, 10 * time.Second
	// If cuts down to leastShallow of the peak have not ended the losses, a shallow buffer must be shown anew.
	leastShallow = 1.0 / 6
)

// cubic is the window of a TCP download, in datagrams.
type cubic struct {
	size      float64
	plateau   float64 // W_max
	plateauAt peer.Time
	cutAt     peer.Time // what was asked for before is no reason for another cut
}

func newCubic(now peer.Time, size float64) cubic {
	return cubic{size: max(size, leastWindow), plateauAt: now, cutAt: now}
}

// cut aims below the size that has had the loss, as CUBIC's fast convergence does.
func (c *cubic) cut(now peer.Time, from, beta float64) {
	to := max(beta*from, leastWindow)
	plateau := max(from*(1+beta)/2, to)
	*c = cubic{to, plateau, now + time.Duration(math.Cbrt((plateau-to)/cubicC)*float64(time.Second)), now}
}

// grow takes a part of a round trip, for a window that stands for so many flows.
func (c *cubic) grow(now peer.Time, rounds, flows float64) {
	curve := c.plateau + cubicC*math.Pow((now-c.plateauAt).Seconds(), 3)
	c.size += min(flows*max(curve-c.size, renoGrowth), c.size/2) * rounds
}

// compete answers a loss that a full buffer explains.
func (w *Window) compete(now peer.Time, p *Path) {
	download := w.long && w.demand.Oldest == 0 && w.flows() > 0
	from := max(float64(w.demand.Flying), w.carried*w.rtt.Seconds())
	if !download {
		from = min(from, w.fair.size)
	}
	w.fair.cut(now, from, 1-(1-pacedBeta)/max(w.flows(), 1))                     // only one of its flows has had the loss
	doubts := w.long && w.blind && now-w.wokeAt > longTime && now > w.rivalUntil // a long run of gets may have found its floors in a rival's queue
	switch size := w.fair.size * p.weight(); {
	case w.shallow && size < leastShallow*w.capacity.peak:
		w.brim.forget()
		w.size, w.usual, w.growth, w.rivalUntil, w.shallow = w.capacity.peak, w.capacity.peak, 1, 0, false
	case (download || doubts) && w.demand.clients() && w.usual < rivalShare*w.capacity.peak:
		w.cut(now, size, w.sampled) // which lets the queue run down, and shows the true floors
		w.rivalUntil = now + rivalTime
	}
}

// heedBrim ends a sample. Behind a shallow buffer no queue warns of others, so a long download keeps to CUBIC. A get is over before that would matter.
func (w *Window) heedBrim(now peer.Time) {
	was := w.shallow
	if w.shallow = w.brim.shallow && w.long && w.demand.Oldest == 0; w.shallow && !was {
		w.fair.cut(now, max(max(w.carried, w.last)*w.rtt.Seconds(), float64(w.demand.Flying)), cubicBeta)
	}
}
