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

	// The reader's own campus shows an outage a second sooner, before its first failing get has asked dozens.
	homes  int // that have been silent since a get was last helped
	homeAt peer.Time
}

const (
	// outageMisses is all of a blob's holders.
	outageMisses = 4
	// outageMemory spans the gap between two gets at a laptop.
	outageMemory = 10 * time.Second
	// darkHomes seldom fail together unless all do. A campus passes them over for darkFor, and then tries them again.
	darkHomes, darkFor = 2, 3 * time.Second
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

// NoteSilentHome says that a machine which a get asks first has not answered.
func (p *Peers) NoteSilentHome(now peer.Time) {
	o := &p.outage
	if now-o.homeAt >= darkFor {
		o.homes = 0
	}
	o.homes, o.homeAt = o.homes+1, now
}

// NoteHelp says that a home has answered, or that a keeper has offered or denied a blob. To name holders that are silent too is no help.
func (p *Peers) NoteHelp() { p.outage.homes = 0 }

// Dark reports whether the node's homes are silent, and nobody has helped it since. All labs may then be restarting,
// and every node would spend its budget in the same second. So a request only goes on asking the few who should answer it.
func (p *Peers) Dark(now peer.Time) bool {
	return p.outage.homes >= darkHomes && now-p.outage.homeAt < darkFor
}

// Unanswered reports whether no keeper has answered this node's latest calls.
func (p *Peers) Unanswered(now peer.Time) bool {
	return p.Dark(now) || p.outage.misses >= outageMisses && now-p.outage.missedAt < outageMemory
}

// Troubled reports whether a request had better keep to those who should answer it, and try no other way.
// The fault is then not one peer's, or one route's.
func (p *Peers) Troubled(now peer.Time) bool { return p.Congested(now) || p.Unanswered(now) }
