// Package congestion decides how fast bodies may move. It does no I/O and reads no clock.
//
// A Gauge belongs to one direction of a node's own link. It remembers that link's rate from one
// transfer to the next, which spares each its slow start. A Window belongs to one path, and answers
// for everything between the two ends: it takes what is idle, as FAST TCP does (Wei et al., 2006),
// and where a queue stands it behaves as CUBIC does (RFC 9438). A Trunk does the same for
// a queue that all of a node's paths share.
//
// Amounts are full datagrams, and rates are datagrams a second: 100 Mbit/s is about 10,000.
package congestion

import (
	"time"

	"driftwood/internal/peer"
)

const (
	// catchUp is how much unused time a pacer makes good, as when its process had to wait for a core.
	catchUp = 20 * time.Millisecond
	// After idleAfter the time was not missed but not wanted, and a pacer starts with just firstBurst.
	idleAfter, firstBurst = 100 * time.Millisecond, 4 * time.Millisecond
)

// Pacer is a token bucket that may go into debt, so that a batch need not fit it. Its zero is ready.
type Pacer struct{ paidUntil peer.Time }

// Ready reports whether something may be sent now.
func (p *Pacer) Ready(now peer.Time) bool { return p.paidUntil <= now }

// ReadyAt is when Ready turns true.
func (p *Pacer) ReadyAt() peer.Time { return p.paidUntil }

// Spend pays for n datagrams at a rate.
func (p *Pacer) Spend(now peer.Time, n int, rate float64) {
	if now-p.paidUntil > idleAfter {
		p.paidUntil = now - firstBurst
	}
	p.paidUntil = max(p.paidUntil, now-catchUp) + time.Duration(float64(n)/rate*float64(time.Second))
}

// A tally counts the datagrams of one stretch of time.
type tally struct {
	began         peer.Time
	arrived, lost int
}

func (t tally) rate(now peer.Time) float64 { return float64(t.arrived) / (now - t.began).Seconds() }

// overflowed reports more loss than a bad radio explains: a tenth, and a margin for small numbers.
func (t tally) overflowed() bool { return t.lost > (t.arrived+t.lost)/10+4 }
