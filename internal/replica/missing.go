package replica

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// writeOffWindow is how near its own date a write-off must arrive to be acted on.
const writeOffWindow = 5 * time.Minute

// WriteOff acts on the operator's word, given at the time issued, that a machine will not come back.
// A fresh order gives up all the seats that are missing now.
func (n *Node) WriteOff(now peer.Time, id ring.ID, issued time.Time) {
	if n.Wall(now).Sub(issued).Abs() <= writeOffWindow {
		n.writeOffUntil = now + orderInForce
		delete(n.duty.seen, id)
	}
}

// Missing lists the keepers that have left this node's view, and have not been written off.
func (n *Node) Missing() []ring.ID {
	view := n.Overlay.Keepers()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.duty.seen)), func(id ring.ID) bool {
		return n.isSelf(id) || slices.ContainsFunc(view.List, func(k peer.Info) bool { return k.ID == id })
	})
}

func (d *duty) noteKeepers(view peer.Keepers) {
	if d.seen == nil {
		d.seen = map[ring.ID]bool{}
	}
	maps.DeleteFunc(d.seen, func(id ring.ID, _ bool) bool { return !view.Arc.Contains(id) })
	for _, keeper := range view.List {
		d.seen[keeper.ID] = true
	}
}
