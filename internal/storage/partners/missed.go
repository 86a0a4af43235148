package partners

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Missed is a lab machine that has stopped answering.
type Missed struct {
	peer.Contact
	Campus peer.Campus
	Closed bool // it did so at its usual hour
	Since  time.Time
}

// Missed lists such partners.
func (t *Table) Missed(now peer.Time) (missed []Missed) {
	for _, p := range t.list {
		isKnownLab := p.Stable && !p.heardAt.IsZero() && p.Addr.IsValid()
		if isKnownLab && p.silent && !p.writtenOff && t.Inventory.Shared(p.ID).Count > 0 {
			since := t.Wall(now).Add(p.absentFrom - now)
			missed = append(missed, Missed{p.Contact, p.Campus, p.off.Around(since), since})
		}
	}
	return missed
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
