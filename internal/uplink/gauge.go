package uplink

import (
	"math"
	"time"

	"driftwood/internal/peer"
)

// A gauge reckons in steps, and takes its rates over the last few, since reports are bunched by the queues on their way.
const step, steps = 50 * time.Millisecond, 5

const (
	// A queue is the uplink's only if all bodies meet it, of which some are those of different campuses. The link is taken to be full
	// once all have met fullQueue for fullSteps in a row at over fullShare of the peak, and then for busyTime, which outlasts the lulls of a busy hour.
	fullQueue, fullSteps, fullShare, busyTime = 6 * time.Millisecond, 4, 0.7, 10 * time.Second
	// The peak is the best rate in the last one or two stretches of peakLife. A rate that was carried is proof, and a short queue may well
	// be at the other ends. So only steps in which all have met longQueue count towards that, and not those that the pace has held down.
	peakLife, longQueue = 750 * time.Millisecond, 15 * time.Millisecond
	// While the pace binds and meets no queue it rises by firstProbe, and twice as much after each probeDoubling. At twice the peak, the link is not full.
	firstProbe, probeDoubling = 0.02, 150 * time.Millisecond
)

// A queue that outlasts mostFull steps is TCP's or an overload's, and to hold back would only be to give way.
const mostFull = 60

// Under leastPeak, which is 10 Mbit/s, no order has a usual get in time.
const leastPeak = 1000

// gains are the pace over the peak. What leaves is paced just under the link's rate, so that readers meet no queue there.
var gains = [directions]float64{In: 1, Out: 0.95}

// drainGain lowers that further while they do meet one, in case the peak is too high.
const drainGain = 0.93

// A gauge finds out whether one direction of the uplink is full, and at what rate.
type gauge struct {
	began  peer.Time      // the present step
	recent [steps + 1]Use // claims are still coming in for the last
	this   Use

	full      int       // steps in a row
	witnesses Witnesses // of those
	busyUntil peer.Time

	peaks   [2]float64 // of the last stretch and this one
	stretch time.Duration
	clear   time.Duration // for how long the pace has bound and met no queue
}

func (g *gauge) note(now peer.Time, span time.Duration, u Use) {
	for g.began = max(g.began, now-2*steps*step); now-g.began >= step; g.began += step {
		g.endStep()
	}
	if span <= 2*step { // or it tells of a time that is over
		// Whole claims would put up to one more in some steps' time, and the peak would be that much too high.
		early := 1 - min(float64(now-g.began)/float64(span+1), 1)
		moved, arrived := int(early*float64(u.Moved)), int(early*float64(u.Arrived))
		g.recent[steps].add(moved, arrived)
		g.this.add(u.Moved-moved, u.Arrived-arrived)
		g.this.Held = g.this.Held || u.Held
		g.this.Meet(u.Queue, u.Witnesses.list()...)
	}
}

func (g *gauge) endStep() {
	ended := g.this
	copy(g.recent[:], g.recent[1:])
	g.recent[steps], g.this = ended, Use{}
	if ended.queues() {
		g.full, g.clear = g.full+1, 0
		g.witnesses.add(ended.Witnesses.list()...)
	} else {
		g.full, g.witnesses = 0, Witnesses{}
	}
	switch {
	case g.full >= fullSteps && g.witnesses.agree() && g.rate() > fullShare*g.peak():
		g.busyUntil = g.began + busyTime
	case g.full == 0 && ended.Held:
		g.clear += step
	case g.full == 0:
		g.clear = max(g.clear-step, 0)
	}
	if g.probe() > 1 {
		g.busyUntil, g.clear = 0, 0
	}
	g.notePeak(ended.Witnesses.agree() && ended.Queue >= longQueue && !ended.Held)
}

func (g *gauge) notePeak(ages bool) {
	if ages {
		g.stretch += step
	}
	if g.stretch > peakLife {
		g.peaks, g.stretch = [2]float64{g.peaks[1]}, 0
	}
	g.peaks[1] = max(g.peaks[1], g.rate())
}

func (g *gauge) peak() float64 { return max(g.peaks[0], g.peaks[1]) }

func (g *gauge) rate() float64 {
	var moved, arrived int
	for _, u := range g.recent[:steps] {
		moved, arrived = moved+u.Moved, arrived+u.Arrived
	}
	return float64(min(moved, arrived)) / (steps * step).Seconds()
}

func (g *gauge) probe() float64 {
	return firstProbe * (math.Exp2(float64(g.clear)/float64(probeDoubling)) - 1)
}

// pace is zero if the link is not full.
func (g *gauge) pace(now peer.Time, direction int) float64 {
	peak := g.peak()
	if now >= g.busyUntil || peak < leastPeak || g.full > mostFull {
		return 0
	}
	if g.full > 0 && direction == Out {
		peak *= drainGain
	}
	return peak * (gains[direction] + g.probe())
}
