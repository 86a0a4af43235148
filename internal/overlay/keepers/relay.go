package keepers

import (
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
)

// In a boom each keeper has too many followers to meet, so its list passes along the ring, from neighbour to neighbour.

// relay is a copier's part in that.
type relay struct {
	pick     func(peer.Time) (peer.Info, bool) // see Host
	asking   bool                              // the poll in flight is to a member that pick has named
	referred bool                              // that one has named a keeper, who gets the next poll
	// distrusts is set once a member that may only read has offered its list to one that may store, whose word others take for their copies.
	distrusts bool
}

// next names the member to poll, unless a keeper is to be.
func (r *relay) next(now peer.Time, self peer.Info) (peer.Contact, bool) {
	to, relays := r.pick(now)
	r.asking, r.referred = relays && !r.distrusts && !r.referred && !self.Keeper, false
	return to.Contact, r.asking
}

// takeRelayed reports whether a listing is a relay's, and has been dealt with.
func (c *copier) takeRelayed(now peer.Time, m *gossip.Message, l *listing) bool {
	r := &c.relay
	r.distrusts = r.distrusts || l.relayed && c.port.MayStore && !m.MayStore
	namesKeeper := !l.covers && len(l.list) > 0
	if r.distrusts || !l.relayed && (!r.asking || namesKeeper) {
		l.covers, r.referred = l.covers && !l.relayed, r.asking
		return false
	}
	c.asked, c.source, c.pollAt = 0, peer.Contact{}, now+minPause/2
	if l.covers && len(l.list) > 0 {
		// Keepers are multiplying, so a short list of them all is an early one.
		if c.pollAt = now + 2*minPause; !l.whole || len(l.list) >= len(c.list) {
			c.take(l)
		}
	}
	return true
}

// relayed is a node's own list for a neighbour. One that would lack its end is left out, and the neighbour asks again.
func relayed(l listing, list []peer.Info, picture peer.Keepers, asker peer.Info) listing {
	if !picture.Arc.Contains(asker.ID) || len(list) == 0 || len(list) < peer.WindowSize && !picture.Arc.IsWhole() {
		return listing{}
	}
	l.covers, l.relayed, l.whole, l.list = true, true, picture.Arc.IsWhole() && len(list) == len(picture.List), list
	return l
}
