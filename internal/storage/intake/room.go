package intake

import (
	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
)

// A request that displaces other copies waits here until repair has made room for it. Repair deletes no more than the Shortfall,
// so no copy goes but for a blob that is at the door.

// longestWait is well within the time that the sender gives a call which makes no progress.
const longestWait = budget.Refresh / 2

// claims is the room that such requests need: those that still wait for it, and those that are being fetched.
type claims struct{ waiting, admitted int64 }

// Shortfall is how many bytes must be freed for the requests that wait. It is not above zero if they fit.
func (n *Intake) Shortfall() int64 {
	if n.claims.waiting == 0 {
		return 0
	}
	used, limit := n.Bodies.Space()
	return used + n.claims.waiting - limit
}

// awaitRoom fetches a body once it fits, and refuses it once nothing more can make way.
func (n *Intake) awaitRoom(now peer.Time, from peer.Identity, r Request, a *arrival) {
	room, deadline := placement.Footprint(r.Size), now+longestWait
	n.claims.waiting += room
	var look func(peer.Time)
	look = func(now peer.Time) {
		used, limit := n.Bodies.Space()
		fits := used+n.claims.admitted+room <= limit
		isWanted := !n.Inventory.Has(r.Key) && n.Role.TakesCopies()
		if !fits && isWanted && used+room <= limit+n.Yielding() && now < deadline {
			n.Alarms.Set(now+budget.Beat, look)
			return
		}
		switch n.claims.waiting -= room; {
		case n.Inventory.Has(r.Key):
			n.store(now, from, r, a)
		case fits && isWanted:
			n.claims.admitted += room
			a.waiters = append(a.waiters, func(peer.Time, Receipt) { n.claims.admitted -= room })
			n.pull(now, from, r, a)
		default:
			n.finish(now, r.Key, a, NoRoom)
		}
	}
	look(now)
}
