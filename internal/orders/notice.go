package orders

import (
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// An order that shuts many members out would never reach them, since whoever has it talks to them no more. They would go on
// hearing each other, and not know why nothing works. So a node tells a few of them as it obeys, and each of those does likewise.

// Notify sends an order to a few of the members that it is about to shut out.
func (g *Gossip) Notify(now peer.Time, shutOut []peer.Contact, order member.Order) {
	g.config.Rand.Shuffle(len(shutOut), func(i, j int) { shutOut[i], shutOut[j] = shutOut[j], shutOut[i] })
	for _, to := range shutOut[:min(len(shutOut), rumourLength)] {
		w := wire.Writer{kindNotice}
		order.Write(&w)
		g.charge(now, g.config.Sender.Send(now, to, w), false)
	}
}

func (g *Gossip) receiveNotice(now peer.Time, r *wire.Reader) {
	if order := member.ReadOrder(r); r.OK() && !g.book.has(order) && g.pace.notices.Allows(now) {
		g.pace.notices.Spend(now, 1)
		g.learn(now, order, true)
	}
}
