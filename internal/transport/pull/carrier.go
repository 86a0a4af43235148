package pull

import (
	"time"

	"driftwood/internal/mark"
	"driftwood/internal/peer"
)

// Some networks let UDP trickle, or drop its large datagrams, and let TCP run freely. Messages still pass there, and bodies do not.
// So a reader whose bodies are slow and lose much, with no queue to explain it, sends its pulls by TCP for a while, and keeps to that if it is far faster.
// A source answers by the way that the latest pull came.

const (
	// UDP is judged after each udpSpan in which bodies were awaited, and TCP after each tcpSpan, which allows for its handshake and slow start.
	udpSpan, tcpSpan = 300 * time.Millisecond, 1500 * time.Millisecond
	// UDP is in doubt under throttledRate, which is 4 Mbit/s, once leastMissing datagrams have not come, and one for every missingAmong that have.
	throttledRate, leastMissing, missingAmong = 400, 16, 3
	// TCP must carry tcpGain times as much, and leastByTCP. The rates are in datagrams a second.
	tcpGain, leastByTCP = 3, 40
	// It is then kept for tcpLife. A trial that fails is repeated after firstRetry, and twice as late each time.
	tcpLife, firstRetry = 10 * time.Minute, 15 * time.Second
)

type way uint8

const (
	byUDP way = iota
	tryingTCP
	byTCP
)

// A carrier chooses the way.
type carrier struct {
	way      way
	until    peer.Time // TCP is kept, or is not tried
	retryGap time.Duration
	udpRate  float64

	awaited       time.Duration // in this span
	arrived       int
	came, missing int // since UDP was last fast, or met a queue
}

// pass counts time in which bodies were awaited. It reports whether a trial of TCP has begun.
func (c *carrier) pass(now peer.Time, elapsed time.Duration, queues bool) (tries bool) {
	if c.way == byTCP && now >= c.until {
		*c = carrier{}
	}
	if c.awaited += elapsed; c.awaited < udpSpan || c.way != byUDP && c.awaited < tcpSpan {
		return false
	}
	rate := float64(c.arrived) / c.awaited.Seconds()
	c.came, c.awaited, c.arrived = c.came+c.arrived, 0, 0
	switch {
	case c.way != byUDP:
		c.judgeTCP(now, rate)
	case queues || rate >= throttledRate:
		c.came, c.missing = 0, 0
	case now >= c.until && c.missing >= max(leastMissing, c.came/missingAmong):
		mark.Hit("a reader tried TCP for its bodies")
		c.way, c.udpRate = tryingTCP, rate
		return true
	}
	return false
}

func (c *carrier) judgeTCP(now peer.Time, rate float64) {
	switch {
	case c.way == byTCP && rate > c.udpRate:
	case rate >= max(tcpGain*c.udpRate, leastByTCP):
		c.way, c.until, c.retryGap = byTCP, now+tcpLife, 0
	default:
		gap := min(max(2*c.retryGap, firstRetry), tcpLife)
		*c = carrier{until: now + gap, retryGap: gap}
	}
}

// chooseWay ends a tick's review.
func (r *Reader) chooseWay(now peer.Time, elapsed time.Duration) {
	var awaited bool
	for _, s := range r.streams {
		awaited = awaited || s.fault == NoFault && s.outstanding > 0
		missing := max(s.lost, s.unarrived)
		r.carrier.missing += int(missing - s.missed)
		s.missed = missing
	}
	if r.SendByTCP != nil && awaited && r.carrier.pass(now, elapsed, r.near.Queues(now) || r.far.Queues(now)) {
		r.near.Reopen(now, tcpGain*throttledRate)
		r.far.Reopen(now, tcpGain*throttledRate)
	}
}

// sendPull takes the way that is chosen, or UDP while no tunnel is open.
func (r *Reader) sendPull(now peer.Time, s *stream, done bool) {
	pull := s.pull(now, r.scratch[:], done)
	if r.carrier.way == byUDP || !r.SendByTCP(s.Addr, pull) {
		r.send(s.Addr, pull)
	}
}
