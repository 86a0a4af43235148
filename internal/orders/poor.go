package orders

import (
	"time"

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
	if g.neededAt == 0 {
		g.neededAt = max(now, time.Nanosecond)
	}
	hasCalled := g.hasCalled || now-g.awakeSince > firstHello
	return hasCalled && now-max(g.neededAt, g.calledAt, lastDatagram) > promptTrip || now-g.neededAt >= poorAfter
}
