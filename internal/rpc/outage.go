package rpc

import (
	"time"

	"driftwood/internal/peer"
)

// outage counts the calls to keepers that have gone unanswered in a row. Keepers that are starting, or are seconds behind,
// tell nobody of their lag. To their callers they look dead, and every way round a dead keeper leads to another of them.
type outage struct {
	from, missedAt peer.Time // calls that began before the first do not count
	misses         int
}

const (
	// outageMisses is all of a blob's holders.
	outageMisses = 4
	// outageMemory spans the gap between two gets at a laptop.
	outageMemory = 10 * time.Second
)

func (o *outage) noteAnswer(now peer.Time) { o.from, o.misses = now, 0 }

// noteMiss leaves out a call during which another keeper has answered. No miss prolongs an outage: the node may only
// have an old list of keepers, so now and then a get must try every way again.
func (o *outage) noteMiss(now, began peer.Time) {
	if end := o.missedAt + outageMemory; now >= end && o.misses > 0 {
		if o.misses == outageMisses {
			o.from = end
		}
		o.misses = 0
	}
	if began > o.from && o.misses < outageMisses {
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
