package partners

import (
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Missed is a lab machine that has stopped answering, or keeping, and has not been given up.
type Missed struct {
	peer.Contact
	Campus peer.Campus
	Closed bool // see placement.Habit.IsClosed
	Guess  bool // it is no partner of the node that misses it, which therefore does not know its hours
	Laptop bool // it is no lab machine after all, but has said that it has copies
}

// Missed lists such partners.
func (t *Table) Missed(now peer.Time) (missed []Missed) {
	for _, p := range t.list {
		if t.isMissed(p) {
			missed = append(missed, Missed{Contact: p.Contact, Campus: p.Campus, Closed: p.habit().IsClosed(p.Role, now-p.absentFrom, t.Wall(now), t.labs)})
		}
	}
	return missed
}

func (p *partner) isKnownLab() bool { return p.Stable && !p.heardAt.IsZero() && p.Addr.IsValid() }

func (t *Table) isMissed(p *partner) bool {
	return p.isKnownLab() && p.absentFrom != 0 && !p.writtenOff && t.Inventory.Shared(p.ID).Count > 0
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
