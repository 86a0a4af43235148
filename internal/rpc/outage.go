package rpc

import (
	"time"

	"driftwood/internal/peer"
)

// outage counts the calls to keepers that have gone unanswered in a row. Keepers that are starting, or are seconds behind,
// tell nobody of their lag. To their callers they look dead, and every way round a dead keeper leads to another of them.
type outage struct {
	answeredAt, missedAt peer.Time
	misses               int
}

const (
	// outageMisses is all of a blob's holders.
	outageMisses = 4
	// outageMemory spans the gap between two gets at a laptop.
	outageMemory = 10 * time.Second
)

func (o *outage) noteAnswer(now peer.Time) { o.answeredAt, o.misses = now, 0 }

// noteMiss leaves out a call during which another keeper has answered.
func (o *outage) noteMiss(now, began peer.Time) {
	if now-o.missedAt > outageMemory {
		o.misses = 0
	}
	if began > o.answeredAt {
		o.missedAt, o.misses = now, o.misses+1
	}
}

// Unanswered reports whether no keeper has answered this node's latest calls.
func (p *Peers) Unanswered(now peer.Time) bool {
	return p.outage.misses >= outageMisses && now-p.outage.missedAt < outageMemory
}

// Troubled reports whether a request had better keep to those who should answer it, and try no other way.
// The fault is then not one peer's, or one route's.
func (p *Peers) Troubled(now peer.Time) bool { return p.Congested(now) || p.Unanswered(now) }
