package tman

import (
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// A node is the first to miss its successor. It then names its silent members to all the others, whose views had them too.
// A notice evicts nobody: it only has its receiver ask for itself. It is not answered, and summaries make up for one that is lost.

// maxNamed is a run of dead successors that even the loss of half the fleet seldom makes.
const maxNamed = 8

// mourn sends notices if another successor has fallen silent. In an overload it must first have had all its tries.
func (n *Nearest) mourn(now peer.Time) {
	live := slices.IndexFunc(n.members, func(e Entry) bool { return !e.silent })
	if live <= 0 || n.members[live-1].ID == n.mourned {
		return
	}
	if n.members[live].Heard < n.members[live-1].askedAt { // it may be dead too, and one notice can name the whole row
		return
	}
	if n.port.Peers.Congested(now) && n.members[live-1].tries < n.Tries {
		return
	}
	n.mourned = n.members[live-1].ID
	var names wire.Writer
	for _, e := range n.members[max(0, live-maxNamed):live] {
		names.U32(uint32(e.ID))
	}
	var told Table // by the ring's view, if that has the same row. Each notice is for all of a node's views
	if n.Kind != gossip.Ring {
		if near := n.host.Known()[1]; live <= len(near) && near[live-1].ID == n.mourned {
			told = near
		}
	}
	for i := range n.members {
		if e := &n.members[i]; !e.silent && told.Find(n.port.Self.ID, e.ID) == nil {
			n.port.Send(now, e.Contact, gossip.Notice, func(w *wire.Writer) { w.Raw(names) })
		}
	}
}

// TakeNotice has the members asked that another has missed. For each that answers, the sender loses credit.
func (n *Nearest) TakeNotice(now peer.Time, m *gossip.Message) {
	source, names := gossip.SourceOf(m.From.ID), m.Body
	if n.members.Find(n.port.Self.ID, m.From.ID) == nil || !n.port.Credit.Believes(now, source) {
		return
	}
	for named := 0; named < maxNamed && names.More(); named++ {
		name := names.U32()
		for i := range n.members {
			// The sender cannot yet have missed one that has only just spoken.
			if e := &n.members[i]; uint32(e.ID) == name && now-e.Heard > n.port.Patience(e.Campus) {
				e.accused, e.source = true, source
				n.doubt(now, e)
			}
		}
	}
}
