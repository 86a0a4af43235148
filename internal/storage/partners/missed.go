package partners

import (
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/presence"
)

// Missed lists the partners that are.
func (t *Table) Missed(now peer.Time) (missed []presence.Missed) {
	for _, p := range t.list {
		if t.isMissed(p) {
			missed = append(missed, presence.Missed{Contact: p.Contact, Campus: p.Campus, State: t.missedAs(now, p)})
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
