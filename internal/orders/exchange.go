package orders

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// pageCost is the IP bytes of a full page and the ask for it, and as much again, so that a download leaves room for
// the ring's gossip. The few bytes of an exchange that finds nothing new do not wait: they come at a fixed pace.
const pageCost = 2*peer.MaxDatagram + 1000

type pendingAsk struct {
	nonce    uint32
	to       peer.Contact
	from     int
	sentAt   peer.Time
	fruitful bool // it follows a page of which much was new
	held     bool // it has yet to be sent, for want of room under the ceiling
}

func (g *Gossip) ask(now peer.Time, a pendingAsk) {
	if len(g.asks) == maxAsks {
		g.asks = slices.Delete(g.asks, 0, 1)
	}
	a.nonce, a.sentAt = g.config.Rand.Uint32(), now
	if a.from > 0 && !g.config.Ceiling.Fits(now, upkeep.Ring, pageCost) {
		if a.held = a.held || a.fruitful; !a.held {
			return
		}
	}
	if g.asks = append(g.asks, a); !a.held {
		g.send(now, a.to, ask{a.nonce, a.from, g.book.ladder()}.encode())
	}
}

func (g *Gossip) send(now peer.Time, to peer.Contact, message []byte) {
	g.config.Ceiling.Charge(now, g.config.Sender.Send(now, to, message))
}

// resume goes on with the downloads that were held. The node has not caught up while there is one.
func (g *Gossip) resume(now peer.Time) {
	held := slices.DeleteFunc(slices.Clone(g.asks), func(a pendingAsk) bool { return !a.held })
	g.asks = slices.DeleteFunc(g.asks, func(a pendingAsk) bool { return a.held })
	for _, a := range held {
		a.held, g.heardAt, g.settleAt = false, now, now+settleTime
		g.ask(now, a)
	}
}

func (g *Gossip) awaits(id ring.ID) bool {
	return slices.ContainsFunc(g.asks, func(a pendingAsk) bool { return a.to.ID == id })
}

// downloading reports whether some partner is giving us page after page. No other need do so too.
func (g *Gossip) downloading(now peer.Time) bool {
	return slices.ContainsFunc(g.asks, func(a pendingAsk) bool { return a.held || a.fruitful && now-a.sentAt < eagerPeriod })
}

// Receive implements peer.Layer.
func (g *Gossip) Receive(now peer.Time, from peer.Identity, message []byte) {
	g.notice(now)
	g.config.Ceiling.Charge(now, from.Cost)
	switch r := wire.NewReader(message); r.U8() {
	case kindAsk:
		if a := readAsk(r); r.OK() {
			g.answer(now, from.Contact, a)
		}
	case kindPage:
		if p := readPage(r); r.OK() {
			g.receivePage(now, from.Contact, p)
		}
	}
}

func (g *Gossip) answer(now peer.Time, asker peer.Contact, a ask) {
	shared, all := g.book.shared(a.ladder), g.book.orders
	start := min(max(shared, a.from), len(all))
	end := start + fitting(all[start:])
	catchingUp := !g.informed && g.downloading(now) // then its room is for that, or one eager asker could use it all up
	if catchingUp || !g.config.Ceiling.FitsAnswer(now, upkeep.Ring, pageCost) {
		end = start // an empty page says "later"
	}
	g.send(now, asker, page{
		nonce: a.nonce, informed: g.Informed(now), length: len(all), digest: g.book.digest(len(all)),
		next: end, orders: all[start:end],
	}.encode())
	if shared < a.ladder.length && len(all) < MaxOrders && !g.awaits(asker.ID) { // It has one that we lack.
		g.ask(now, pendingAsk{to: asker})
	}
}

func (g *Gossip) receivePage(now peer.Time, from peer.Contact, p page) {
	i := slices.IndexFunc(g.asks, func(a pendingAsk) bool { return a.nonce == p.nonce && a.to.ID == from.ID })
	if i < 0 {
		return
	}
	asked := g.asks[i]
	var news wire.Writer
	for _, order := range p.orders {
		if g.book.has(order) {
			continue
		}
		if !g.Submit(now, order) {
			// The ask stays open, and unanswerable, so that a forger is not soon asked again: each forgery costs a signature check.
			g.asks[i].nonce = g.config.Rand.Uint32()
			return
		}
		order.Write(&news)
	}
	g.asks = slices.Delete(g.asks, i, i+1)
	switch {
	case p.next == p.length || g.book.startsWith(p.length, p.digest):
		g.caughtUp(now, from.ID, p.informed)
	case len(p.orders) == 0:
		if asked.fruitful {
			g.ask(now, pendingAsk{to: asked.to, from: asked.from, held: true})
		}
	case p.next > asked.from && !g.downloading(now):
		fruitful := len(news) >= pageRoom/2 // or a partner could keep the node from all others with one order at a time
		if fruitful {
			g.heardAt, g.settleAt = now, now+settleTime
		}
		g.ask(now, pendingAsk{to: asked.to, from: p.next, fruitful: fruitful})
	}
}
