package orders

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

// poorAfter is four round trips of a link that works well, which is a challenge, a handshake, a comparison and one question.
const poorAfter = 4 * promptTrip

// IsPoor is for a client that is waiting for the orders. It reports that the link passes too little for a comparison:
// since the first such wait no datagram has come for a good link's round trip, or the comparison has had all its time.
// A laptop on such a link opens its followed courses as one with none does. But a node that knows of orders which it lacks goes on waiting.
func (g *Gossip) IsPoor(now, lastDatagram peer.Time) bool {
	if g.Informed(now) || g.lacks() || g.lists.isBehind(now) {
		return false
	}
	if g.catchUp.neededAt == 0 {
		g.catchUp.neededAt = max(now, time.Nanosecond)
	}
	hasCalled := g.reach.hasCalled || now-g.reach.awakeSince > firstHello
	return hasCalled && now-max(g.catchUp.neededAt, g.reach.calledAt, lastDatagram) > promptTrip || now-g.catchUp.neededAt >= poorAfter
}

// MayServeFollowed reports whether the node's own user may have a key of a followed course. Those open with no network too,
// so they wait for the silent no longer than a good link takes.
func (g *Gossip) MayServeFollowed(now peer.Time, key blob.Key, lastDatagram peer.Time) bool {
	return g.InformedOf(now, key) || g.Unanswered(now) || g.IsPoor(now, lastDatagram) || !g.isAt(vetting) && g.hasHeardAllBut(now, promptTrip)
}
