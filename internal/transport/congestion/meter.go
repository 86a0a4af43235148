package congestion

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const (
	// queueMemory is how many datagrams the present queue looks back.
	queueMemory = 16
	// usualTime evens out the bursts in which several sources' datagrams come.
	usualTime = 500 * time.Millisecond
	// forgetTime without traffic, and what was measured is of no use any more.
	forgetTime = 250 * time.Millisecond
	// longestSample ends one on a link that carries next to nothing.
	longestSample = time.Second
)

// A meter measures what comes through a Window.
type meter struct {
	heardAt    peer.Time
	queue, rtt time.Duration // of the latest datagrams
	shortest   recentLeast   // of the paths' queues

	witness ring.ID // the last source to meet a queue, since a datagram met none
	agreed  bool    // another had met it before

	sample        tally
	sampled       ring.ID // the one source in it, or zero
	carried, last float64 // in the last sample, and the one before
	usual, best   float64 // over usualTime; and the most of that since the window was idle
	loss          float64 // over about lossMemory datagrams
}

func (m *meter) idle(now peer.Time) bool { return now-m.heardAt >= forgetTime+m.rtt }

// Carried is what has just come.
func (m *meter) Carried(now peer.Time) float64 {
	if m.idle(now) {
		return 0
	}
	return m.carried
}

// Queue is the one that the latest datagrams have met.
func (m *meter) Queue(now peer.Time) time.Duration {
	if m.idle(now) {
		return 0
	}
	return m.queue
}

// Queues reports whether that is more than is allowed.
func (m *meter) Queues(now peer.Time) bool { return m.Queue(now) > allowedQueue }

// Lossy reports whether more is being lost than on a usual radio.
func (m *meter) Lossy() bool { return m.loss > dueLoss }

// Standing is that queue if two sources bear it out, so that it is probably on all paths.
func (m *meter) Standing(now peer.Time) time.Duration {
	if !m.agreed {
		return 0
	}
	return m.Queue(now)
}

// measure notes some datagrams of a path.
func (m *meter) measure(now peer.Time, p *Path, count int, queue time.Duration) {
	paused := now-m.heardAt > 2*sampleTime+m.rtt && m.sample.lost == 0 && m.carried > leastPeak
	if m.idle(now) || paused {
		m.sample, m.sampled, m.queue, m.rtt = tally{began: now}, p.source, queue, p.RTT()
	} else {
		m.sample.arrived += count
	}
	if m.sampled != p.source {
		m.sampled = 0
	}
	if queue < allowedQueue {
		m.witness, m.agreed = 0, false
	} else {
		m.witness, m.agreed = p.source, m.agreed || m.witness != 0 && m.witness != p.source
	}
	m.heardAt, m.queue, m.rtt = now, smooth(m.queue, queue, count, queueMemory), smooth(m.rtt, p.RTT(), count, queueMemory)
	m.shortest.note(now, p.queue, m.rtt)
}

// smooth adds count readings to a mean that looks back so many.
func smooth(mean, reading time.Duration, count, memory int) time.Duration {
	return mean + (reading-mean)*time.Duration(count)/time.Duration(memory+count)
}

// endSample returns the sample, if it is long and large enough.
func (m *meter) endSample(now peer.Time, next ring.ID) (s tally, from ring.ID, ended bool) {
	s, from = m.sample, m.sampled
	took, count := now-s.began, s.arrived+s.lost
	if took < max(m.rtt/2, sampleTime) || count < sampleSize && took < longestSample {
		return s, from, false
	}
	m.last, m.carried = m.carried, s.rate(now)
	m.usual += (m.carried - m.usual) * min(float64(took)/float64(usualTime), 1)
	m.best = max(m.best, min(m.usual, m.carried))
	m.loss += (float64(s.lost) - float64(count)*m.loss) / float64(count+lossMemory)
	m.sample, m.sampled = tally{began: now}, next
	return s, from, true
}

// recentLeast is the least of the last one or two stretches of time.
type recentLeast struct {
	last, this time.Duration
	since      peer.Time
}

func (r *recentLeast) note(now peer.Time, d, stretch time.Duration) {
	if age := now - r.since; age > 4*stretch {
		*r = recentLeast{d, d, now}
	} else if age > stretch {
		*r = recentLeast{r.this, d, now}
	}
	r.this = min(r.this, d)
}

func (r *recentLeast) least() time.Duration { return min(r.last, r.this) }
