package congestion

import (
	"math"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

const (
	// allowedQueue is the queue that a window may build without answering to loss. Below it a loss is
	// taken for noise on the line, which is how 1% of it comes to cost 1%.
	allowedQueue = 8 * time.Millisecond
	// maxHostDelay is how long asks may wait inside the two machines, for a core or their turn, without
	// starving the path. Such waiting fills no buffer on the way.
	maxHostDelay = 40 * time.Millisecond
	// leastRound keeps a LAN's rounds long enough to measure a rate in.
	leastRound = 10 * time.Millisecond
	// leastWindow keeps enough in flight for a later datagram to reveal a loss.
	leastWindow = 4
	// MaxWindow fills 1 Gbit/s at 80 ms.
	MaxWindow = 8192
	// idleGain is the growth in a round that met no queue at all. A window that is larger than its source
	// has use for shrinks only by idleShrink, for one slow round may be chance.
	idleGain, idleShrink = 1.5, 0.9
	// waryRounds is how long a window that overflowed a buffer keeps to CUBIC, queue or none.
	waryRounds = 16
	// CUBIC's constants: the cut, the curve's scale, and the growth per round that matches Reno.
	cubicBeta, cubicC, renoGrowth = 0.7, 0.4, 0.53
)

// Window bounds what is asked of one source and has not yet arrived. It changes once a round trip.
type Window struct {
	Patient bool // see Trunk.Patient

	size     float64
	base     time.Duration // the least round trip seen; until one is, a guess
	measured bool
	queue    time.Duration // the least of the last round
	class    traffic.Class

	round      tally
	roundLeast time.Duration
	hostDelay  time.Duration // the most of this round
	filled     bool          // the window held something back in this round
	recovering bool          // this round's losses date from before the last cut
	wary       int
	longest    time.Duration // of the rounds' least round trips
	doubtful   bool          // it has met a full buffer, which its base may include
	cubic      cubic
}

// cubic is CUBIC's curve, in datagrams.
type cubic struct {
	plateau   float64 // W_max
	plateauAt peer.Time
}

func (c *cubic) cut(now peer.Time, from, to float64) {
	*c = cubic{from, now + time.Duration(math.Cbrt((from-to)/cubicC)*float64(time.Second))}
}

// growth is that of one round.
func (c *cubic) growth(now peer.Time, size float64) float64 {
	curve := c.plateau + cubicC*math.Pow((now-c.plateauAt).Seconds(), 3)
	return min(max(curve-size, renoGrowth), size/2)
}

// NewWindow starts at a rate that both ends' links are known to carry. A background copy never competes for a queue, and one at risk is patient.
func NewWindow(rate float64, rtt time.Duration, class traffic.Class) Window {
	w := Window{base: rtt, class: class}
	w.resize(rate * (rtt + allowedQueue).Seconds())
	return w
}

// Base is the path's round trip without queues.
func (w *Window) Base() time.Duration { return w.base }

// RTT is the path's round trip as it is now.
func (w *Window) RTT() time.Duration { return w.base + w.queue }

// Admits reports whether there is room for one more, and notes when there is not.
func (w *Window) Admits(outstanding int) bool {
	room := float64(outstanding) < w.size
	w.filled = w.filled || !room
	return room
}

// Room is how many may be asked for at once, if it Admits one. It goes a little over, so that batches stay whole.
func (w *Window) Room(outstanding int) int {
	return max(int(w.size)-outstanding, int(w.size/8), 1)
}

// Overflows reports whether a loss is likely to be a full buffer's, which no smaller window can prevent.
func (w *Window) Overflows(outstanding int) bool {
	return outstanding < 2*leastWindow && w.RTT() > bloatedQueue && w.queue > allowedQueue
}

// Lost notes one datagram's loss.
func (w *Window) Lost() { w.round.lost++ }

// Arrived notes datagrams with their time on the network and in the two machines.
// Shared is the part of their queue that a Trunk answers for.
func (w *Window) Arrived(now peer.Time, count int, rtt, hostDelay, shared time.Duration) {
	if !w.measured {
		w.longest, w.base, w.measured = rtt, rtt, true
		w.round, w.roundLeast, w.cubic = tally{began: now}, rtt, cubic{w.size, now}
	}
	w.base, w.roundLeast = min(w.base, rtt), min(w.roundLeast, rtt)
	w.round.arrived += count
	w.hostDelay = max(w.hostDelay, hostDelay)
	if now-w.round.began >= max(w.roundLeast, leastRound) {
		w.queue, w.longest = w.roundLeast-w.base, max(w.longest, w.roundLeast)
		w.endRound(now, min(shared, w.queue))
		w.round, w.roundLeast, w.hostDelay, w.filled = tally{began: now}, rtt, 0, false
	}
}

func (w *Window) endRound(now peer.Time, shared time.Duration) {
	// This much keeps up the round's rate, with no more than the allowed queue.
	rate := w.round.rate(now)
	queue, harmless := w.queue-shared, rate*(w.base+shared+allowedQueue).Seconds()
	recovering := w.recovering
	w.recovering, w.wary = false, max(w.wary-1, 0)
	if w.RTT()+2*allowedQueue < w.longest { // the buffer is deep enough to give warning
		w.wary = 0
	}
	switch {
	case recovering:
	case w.round.overflowed():
		w.cut(now, min(cubicBeta*w.size, harmless))
		w.wary, w.doubtful = waryRounds, true
	case w.class == traffic.LastCopy && !w.Patient: // its trunk answers for its share
		if w.filled {
			w.resize(idleGain * w.size)
		}
	case queue <= allowedQueue && w.wary == 0:
		if w.filled {
			gain := idleGain - (idleGain-1)*float64(queue)/float64(allowedQueue)
			enough := gain*harmless + rate*min(2*w.hostDelay, maxHostDelay).Seconds() + leastWindow
			w.resize(min(max(enough, idleShrink*w.size), gain*w.size))
		}
		w.cubic = cubic{w.size, now}
	case w.class == traffic.Background, w.class == traffic.Stranded:
		w.resize(min(w.size, harmless+1))
	case w.round.lost > 0 && w.doubtful && queue > allowedQueue:
		w.cut(now, cubicBeta*w.size)
	case w.round.lost > 0:
		w.cut(now, min(w.size, max(cubicBeta*w.size, harmless)))
	case w.class.AtRisk() && w.Patient:
		w.resize(min(w.size+renoGrowth, harmless+patientQueue/2))
	case w.filled:
		w.resize(w.size + w.cubic.growth(now, w.size))
	}
}

func (w *Window) cut(now peer.Time, size float64) {
	before := w.size
	w.resize(size)
	w.cubic.cut(now, before, w.size)
	w.recovering = true
}

func (w *Window) resize(size float64) { w.size = min(max(size, leastWindow), MaxWindow) }
