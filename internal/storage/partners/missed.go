package partners

import (
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/presence"
)

// Missed is a lab machine that has stopped answering, or keeping, and has not been given up.
type Missed struct {
	peer.Contact
	Campus peer.Campus
	State  presence.State // Late, Resting, or Away if its campus is dark
	Guess  bool           // it is no partner of the node that misses it, which therefore does not know its hours
	Laptop bool           // it is no lab machine after all, but has said that it has copies
}

// Missed lists such partners.
func (t *Table) Missed(now peer.Time) (missed []Missed) {
	for _, p := range t.list {
		if t.isMissed(p) {
			missed = append(missed, Missed{Contact: p.Contact, Campus: p.Campus, State: t.missedAs(now, p)})
		}
	}
	return missed
}

// missedAs does not go by whether the copies are still waited for, since a lab is missed until it is written off.
func (t *Table) missedAs(now peer.Time, p *partner) presence.State {
	switch {
	case t.presence.IsClosed(t.moment(now), &p.Peer):
		return presence.Resting
	case p.IsDark():
		return presence.Away
	}
	return presence.Late
}

func (t *Table) isMissed(p *partner) bool {
	return p.IsKnownLab() && p.AbsentFrom != 0 && !p.WrittenOff && t.Inventory.Shared(p.ID).Count > 0
}

// Contact is where a partner last was. The address may be missing.
func (t *Table) Contact(id ring.ID) peer.Contact {
	if k, inView := t.Directory.InView(id); inView {
		return k.Contact
	}
	if p := t.find(id); p != nil {
		return p.Contact
	}
	return peer.Contact{ID: id}
}
