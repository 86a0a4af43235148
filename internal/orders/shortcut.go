package orders

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Orders about members come by the thousand, and share a section of the book with the general ones, which every node needs
// before it serves. So a node that meets such a backlog takes a shortcut: it compares the book as if those were not in it.
// Once partners agree with it there, it serves, and asks about each member that it meets (vetting.go).
// The backlog then comes at the pace of upkeep, and nobody waits for it.

// maxShortcutAsks is two rounds of asks.
const maxShortcutAsks = 2 * (witnesses + 1)

type shortcut struct {
	since peer.Time // when it met the backlog, if isOn
	isOn  bool
	askAt peer.Time
	asks  []pendingAsk

	general, takedowns panel
	hasTakedowns       bool
}

// shortLadder describes the whole book but for the orders about members.
func (g *Gossip) shortLadder() ladder {
	general := slices.DeleteFunc(slices.Clone(g.general.ladder()), rung.ofTakedowns)
	whole := g.book.ladder()
	return append(general, whole[slices.IndexFunc(whole, rung.ofTakedowns):]...)
}

// bookFor is where a span's orders are, for an ask of either kind.
func (g *Gossip) bookFor(s span, isShort bool) *book {
	if isShort && !s.ofTakedowns() {
		return &g.general
	}
	return &g.book
}

// noteBacklog takes the shortcut if a partner has many orders about members, or knows of them, and this node is far from having them.
func (g *Gossip) noteBacklog(now peer.Time, from peer.Contact, asked pendingAsk, p page) {
	s, v := &g.catchUp.short, &g.catchUp.members
	if p.crowded && (asked.hidesTakedowns(p) || !g.book.isCrowded()) {
		if asked.hidesTakedowns(p) || !v.isBehind {
			v.shownAt = now
		}
		if v.isBehind = v.isBehind || !g.hasMembers(); !s.isOn {
			s.isOn, s.since, s.askAt = true, now, now
		}
	}
	if p.informed && !p.lacking {
		v.source = from
		v.isBehind = v.isBehind && !(asked.whole && asked.agreesOnOthers(p))
	}
}

// needsShortcut holds for a running node too, or a general order would wait behind all later revocations.
func (g *Gossip) needsShortcut() bool { return !g.hasMembers() || g.fetchesMembers() }

// fetchesMembers reports whether the download is in the section that has the orders about members.
func (g *Gossip) fetchesMembers() bool { return g.downloading() && !g.fetch.missing.ofTakedowns() }

func (s *shortcut) deadline() peer.Time {
	if !s.isOn {
		return peer.Never
	}
	return s.askAt
}

func (g *Gossip) takeShortcut(now peer.Time) {
	s := &g.catchUp.short
	if now < s.deadline() {
		return
	}
	switch v := &g.catchUp.members; {
	case v.isBehind && now-v.shownAt > slowLife: // the last node that had them all may be gone
		v.isBehind = false
	case v.isBehind && now-v.shownAt > slowLeadGap && v.source.Addr.IsValid():
		g.ask(now, pendingAsk{to: v.source})
	}
	if !g.needsShortcut() {
		s.isOn = false
		return
	}
	partners := witnesses + 1 // one to spare
	switch isDone := g.isAt(vetting) && (s.hasTakedowns || now-s.since > offlineAfter); {
	case isDone || g.isAt(informed):
		partners, s.askAt = 1, now+calmPeriod
	case g.mayHurry(now):
		s.askAt = now + max(eagerPeriod, g.reach.trip/4)
	default:
		s.askAt = now + pulse
	}
	s.asks = slices.DeleteFunc(s.asks, func(a pendingAsk) bool { return now-a.sentAt > g.stretch(askLife) })
	for _, partner := range g.drawPartners(partners, func(id ring.ID) bool { return awaits(s.asks, id) }) {
		g.askShort(now, pendingAsk{to: partner})
	}
}

// drawPartners returns up to count different ones.
func (g *Gossip) drawPartners(count int, skip func(ring.ID) bool) (drawn []peer.Contact) {
	for tries := 0; len(drawn) < count && tries < 3*count; tries++ {
		if partner, ok := g.config.Partner(); ok && !skip(partner.ID) && !slices.Contains(drawn, partner.Contact) {
			drawn = append(drawn, partner.Contact)
		}
	}
	return drawn
}

func (g *Gossip) askShort(now peer.Time, a pendingAsk) {
	if a.whole = a.ladder == nil; a.whole {
		a.ladder = g.shortLadder()
	}
	a.nonce, a.sentAt = g.config.Rand.Uint32(), now
	s := &g.catchUp.short
	g.expect(a.to.ID)
	s.asks = append(s.asks[max(0, len(s.asks)+1-maxShortcutAsks):], a)
	g.charge(now, g.config.Sender.Send(now, a.to, ask{nonce: a.nonce, follows: true, isShort: true, ladder: a.ladder}.encode()), false)
}

// receiveShort reports whether the page answers an ask of the shortcut. As in exchange.go, each search narrows down to an order.
func (g *Gossip) receiveShort(now peer.Time, from peer.Identity, p page) bool {
	s := &g.catchUp.short
	i := slices.IndexFunc(s.asks, func(a pendingAsk) bool { return a.nonce == p.nonce && a.to.ID == from.ID })
	if i < 0 {
		return false
	}
	asked := s.asks[i]
	s.asks = slices.Delete(s.asks, i, i+1)
	g.charge(now, from.Cost, false)
	news, genuine := g.take(now, p.orders, !p.more)
	if !genuine {
		return true
	}
	g.noteLeads(now, from.Contact, p)
	g.noteReach(now, asked)
	lacksGeneral := p.rung < len(asked.ladder) && !asked.ladder[p.rung].ofTakedowns()
	if asked.whole && !lacksGeneral {
		s.noteAgreement(now, from, asked, p)
	}
	switch next := (pendingAsk{to: asked.to, promised: lacksGeneral}); {
	case p.rung >= len(asked.ladder):
	case !lacksGeneral && p.has > g.book.takedowns()+recent: // many takedowns are a backlog too, and are asked about by key
	case asked.ladder[p.rung].count > 0:
		next.ladder = g.bookFor(asked.ladder[p.rung].span, true).split(asked.ladder[p.rung].span)
		g.askShort(now, next)
	case len(news) > 0 || asked.whole && !slices.Equal(asked.ladder, g.shortLadder()): // another partner may have been first
		g.askShort(now, next)
	}
	g.notice(now)
	return true
}

// noteAgreement takes the answer to a whole ladder from a partner that has no more general orders.
func (s *shortcut) noteAgreement(now peer.Time, from peer.Identity, asked pendingAsk, p page) {
	s.general.hear(now, settleTime)
	if p.informed && asked.agreesOnOthers(p) {
		s.general.witness(now, from)
	}
	if p.informed && !p.lacking && p.agreed >= len(asked.ladder) {
		s.takedowns.witness(now, from)
	}
}

func (g *Gossip) reviewShortcut(now peer.Time) {
	s := &g.catchUp.short
	if len(g.leads.all()) > 0 {
		s.takedowns, s.hasTakedowns = panel{}, false
	}
	if s.general.isOpen && g.agrees(now, &s.general, slices.ContainsFunc(s.asks, func(a pendingAsk) bool { return a.promised })) {
		g.catchUp.stage = max(g.catchUp.stage, vetting)
	}
	s.hasTakedowns = s.hasTakedowns || g.isAt(vetting) && s.takedowns.isOpen && g.agrees(now, &s.takedowns, false)
}
