package rpc

import "driftwood/internal/peer"

// A call's waits are long enough for a busy peer, so a lost datagram would cost a client ten round trips. A request that
// is answered at once is therefore sent again after one, like TCP's probe for a lost tail. That blames nobody, and has
// a small allowance of its own, so peers that are only slow get few such repeats.
const hasteBurst, hasteByAnswer = 8, 0.05

// hasten plans that repeat. A request that waits for a handshake has a round trip for each.
func (e *Endpoint) hasten(now peer.Time, c *outgoing) {
	at, met, number := now+e.Peers.Timeout(c.to.Campus), e.Peers.Met(now, c.to.Contact), c.number
	if at >= c.began+firstWait {
		return
	}
	moot := func() bool { return e.open[number] != c || c.heard || c.doubted || c.unwanted != nil && c.unwanted() }
	e.Alarms.SetUnless(at, moot, func(now peer.Time) {
		switch {
		case !met && e.Peers.Met(now, c.to.Contact):
			e.hasten(now, c)
		case e.Peers.hastened+1 <= hasteBurst && !e.Peers.Troubled(now) && !e.Peers.Silent(now, c.to.ID):
			e.Peers.hastened++
			c.hastened = true
			e.transmit(now, c, frameRequest, c.request)
		}
	})
}
