package chord

import (
	"slices"

	"driftwood/internal/overlay/tman"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Hop is where a lookup goes next.
type Hop struct {
	To peer.Info // the node itself, if it knows nobody between the target and itself
	// Owner is set if To is thought to own the target, and is not merely nearer to it.
	Owner bool
	// Silent is set if To has already ignored the node's own gossip for most of a second.
	Silent bool
}

// Route is Chord's rule. If the target lies among the node's neighbours, go to the first at or after it;
// otherwise to the peer nearest before it. Those in avoid are no use as a step on the way, and those in
// dead are no use at all.
func (t *Table) Route(target ring.ID, avoid, dead []ring.ID) Hop {
	owner := t.firstFrom(target, dead)
	if owner == nil {
		return Hop{To: t.port.Self, Owner: true}
	}
	if !t.Ring.Arc().Contains(target) && owner.ID != target {
		if step, ok := t.Toward(target, avoid, dead); ok {
			return Hop{To: step}
		}
	}
	return Hop{To: owner.Info, Owner: true, Silent: owner.Silent()}
}

// Toward finds the peer nearest before a target, if that is nearer than the node itself.
func (t *Table) Toward(target ring.ID, avoid, dead []ring.ID) (peer.Info, bool) {
	if e := t.lastBefore(target, avoid, dead); e != nil && e.ID.DistanceTo(target) < t.port.Self.ID.DistanceTo(target) {
		return e.Info, true
	}
	return peer.Info{}, false
}

// Neighbour finds a member of the ring view, unless it has missed a request.
func (t *Table) Neighbour(id ring.ID) (peer.Info, bool) {
	if e := t.Ring.Members().Find(t.port.Self.ID, id); e != nil && !e.Missed() {
		return e.Info, true
	}
	return peer.Info{}, false
}

// Relay picks a member to look up a target for a node that has no place on the ring.
func (t *Table) Relay(target ring.ID, avoid []ring.ID) (peer.Info, bool) {
	if e := t.lastBefore(target, avoid, nil); e != nil {
		return e.Info, true
	}
	d, ok := t.Random()
	return d.Info, ok
}

// firstFrom finds the first peer at or after target, or nil if the node itself comes first.
func (t *Table) firstFrom(target ring.ID, dead []ring.ID) (first *tman.Entry) {
	shortest := target.DistanceTo(t.port.Self.ID)
	for _, peers := range [...]tman.Table{t.Ring.Members(), t.Fingers.Members()} {
		i, _ := peers.Search(t.port.Self.ID, target)
		for i < len(peers) && slices.Contains(dead, peers[i].ID) {
			i++
		}
		if i < len(peers) && target.DistanceTo(peers[i].ID) < shortest {
			first, shortest = &peers[i], target.DistanceTo(peers[i].ID)
		}
	}
	return first
}

// lastBefore finds the usable peer nearest before target, all the way round if need be.
func (t *Table) lastBefore(target ring.ID, avoid, dead []ring.ID) (last *tman.Entry) {
	for _, peers := range [...]tman.Table{t.Ring.Members(), t.Fingers.Members()} {
		end, _ := peers.Search(t.port.Self.ID, target)
		for back := 1; back <= len(peers); back++ {
			e := &peers[(end-back+len(peers))%len(peers)]
			if e.Missed() || slices.Contains(avoid, e.ID) || slices.Contains(dead, e.ID) {
				continue
			}
			if last == nil || e.ID.DistanceTo(target) < last.ID.DistanceTo(target) {
				last = e
			}
			break
		}
	}
	return last
}
