// Package congestion decides how fast bodies may move. It does no I/O and reads no clock.
//
// The reader is in charge. All that it asks of other campuses goes through one Window, and all that it asks of its own through another.
// A Window steers by the queue that its datagrams meet, as Swift does (Kumar et al., 2020): the more urgent its oldest transfer, the longer the queue
// that it puts up with. Beside TCP it has what CUBIC would (RFC 9438). It remembers its peak from one transfer to the next, which spares each its slow start.
//
// A source only sends what it is asked for. Its Gauge spaces that out at the rate of its link.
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
	p.Draw(now, n, rate, catchUp)
}

// Draw is Spend for one who may save up for some time.
func (p *Pacer) Draw(now peer.Time, n int, rate float64, saves time.Duration) {
	p.paidUntil = max(p.paidUntil, now-saves) + time.Duration(float64(n)/rate*float64(time.Second))
}

// A tally counts the datagrams of one stretch of time.
type tally struct {
	began         peer.Time
	arrived, lost int
	answered      int // the losses that a cut has already answered
}

func (t tally) rate(now peer.Time) float64 { return float64(t.arrived) / (now - t.began).Seconds() }

// overflowed reports more loss than a bad radio explains: a tenth, and a margin for small numbers.
func (t tally) overflowed() bool { return t.lost > (t.arrived+t.lost)/10+4 }
