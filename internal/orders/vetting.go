package orders

import (
	"slices"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// A node that is briefed by the shortcut may lack any order about a member. So it vets each member that it meets: it asks its
// partners for the orders about that one, as query.go does for a key. Their word holds until the node next falls behind,
// since later orders reach it as they reach any running node. The bytes are upkeep, and do not wait.

const (
	// vetGap gathers the members that are met together into one inquiry.
	vetGap = 10 * time.Millisecond
	// vetAhead is how many of its partners a node adds to an inquiry. In a small network those are whom it meets next,
	// and there each inquiry may have to wait for witnesses.
	vetAhead = 8
	// maxVetted is more than the consortium. Beyond it they are vetted again.
	maxVetted = 1 << 16
	// maxVettings is the inquiries under way. Further members wait.
	maxVettings = 32
	// maxHeld is the messages that wait for their senders to be vetted. Further ones are lost, and sent again.
	maxHeld = 256
)

// members is what a node knows of the orders about members, until it has them all.
type members struct {
	// isBehind holds from when a node that is catching up meets the backlog until it agrees with a partner that has it all.
	// Those may have no room to send it for minutes, so it lasts for as long as any shows that it has more, which one last did at shownAt.
	isBehind bool
	shownAt  peer.Time
	// source is the latest partner that had it all, or one that another has named. Newcomers are mostly each other's partners.
	source peer.Contact

	vetted    map[ring.ID]bool
	inquiries []*memberInquiry
	held      []heldMessage
}

// A memberInquiry is the queries about some members. It takes more of them until it is first sent.
type memberInquiry struct {
	inquiry
	members []ring.ID
}

type heldMessage struct {
	layer   peer.Layer
	from    peer.Identity
	message []byte
	at      peer.Time
}

// InformedAbout reports whether the node would have the orders about a member, if there were any. If not, it tries to find out,
// so the caller should soon call again.
func (g *Gossip) InformedAbout(now peer.Time, id ring.ID) bool {
	v := &g.catchUp.members
	switch {
	case !g.Briefed(now):
		return false
	case g.hasMembers() || id == g.config.Self || v.vetted[id] || g.isRevoked(id):
		return true
	case slices.ContainsFunc(v.inquiries, func(q *memberInquiry) bool { return slices.Contains(q.members, id) }):
		return false
	}
	if i := slices.IndexFunc(v.inquiries, func(q *memberInquiry) bool { return q.asked == nil && len(q.members) < member.MaxNamed }); i >= 0 {
		v.inquiries[i].members = append(v.inquiries[i].members, id)
	} else if len(v.inquiries) < maxVettings {
		q := &memberInquiry{inquiry{nonce: g.config.Rand.Uint32(), askAt: now + vetGap, beganAt: now}, []ring.ID{id}}
		for _, partner := range g.drawPartners(vetAhead, func(other ring.ID) bool { return other == id || v.vetted[other] }) {
			q.members = append(q.members, partner.ID)
		}
		v.inquiries = append(v.inquiries, q)
	}
	return false
}

// hasMembers reports whether the node has caught up with the orders about members.
func (g *Gossip) hasMembers() bool {
	return g.isAt(briefed) && !g.catchUp.members.isBehind
}

func (v *members) deadline() peer.Time {
	first := peer.Never
	for _, q := range v.inquiries {
		first = min(first, q.askAt)
	}
	return first
}

// vet ends the inquiries that have their witnesses, and goes on with the rest.
func (g *Gossip) vet(now peer.Time) {
	v := &g.catchUp.members
	v.inquiries = slices.DeleteFunc(v.inquiries, func(q *memberInquiry) bool {
		witnessed := g.isAnswered(now, &q.inquiry)
		if witnessed {
			v.clear(q.members)
		}
		return witnessed || g.hasMembers() || now-q.beganAt > staleAfter
	})
	for _, q := range v.inquiries {
		if now >= q.askAt {
			q.askAt = now + max(eagerPeriod, g.reach.trip/4)
			for _, partner := range g.drawPartners(witnesses+1, func(id ring.ID) bool { return slices.Contains(q.heard, id) }) {
				g.askAbout(now, q, partner)
			}
			if v.source.Addr.IsValid() && !q.hasWhole {
				g.askAbout(now, q, v.source)
			}
		}
	}
	g.release(now)
}

// release hands over the messages whose senders are vetted, and drops those of the revoked.
func (g *Gossip) release(now peer.Time) {
	v := &g.catchUp.members
	held := v.held
	v.held = nil
	for _, h := range held {
		switch {
		case g.isRevoked(h.from.ID) || now-h.at > reachTime:
			g.unread(h.from)
		case g.InformedAbout(now, h.from.ID):
			h.layer.Receive(now, h.from, h.message)
		default:
			v.held = append(v.held, h)
		}
	}
}

func (v *members) clear(members []ring.ID) {
	if v.vetted == nil || len(v.vetted) >= maxVetted {
		v.vetted = map[ring.ID]bool{}
	}
	for _, id := range members {
		v.vetted[id] = true
	}
}

// hold keeps a message from its layer until its sender is vetted.
func (g *Gossip) hold(now peer.Time, layer peer.Layer, from peer.Identity, message []byte) {
	if len(g.catchUp.members.held) == maxHeld {
		g.unread(from)
		return
	}
	g.catchUp.members.held = append(g.catchUp.members.held, heldMessage{layer, from, slices.Clone(message), now})
}

func (g *Gossip) dropHeld(from ring.ID) {
	g.catchUp.members.held = slices.DeleteFunc(g.catchUp.members.held, func(h heldMessage) bool {
		if h.from.ID == from {
			g.unread(h.from)
		}
		return h.from.ID == from
	})
}

func (g *Gossip) askAbout(now peer.Time, q *memberInquiry, to peer.Contact) {
	m := memberQuery{nonce: q.nonce, members: q.members}
	for _, at := range g.book.placesAbout(q.members) {
		m.has = append(m.has, at.mark())
	}
	m.has, q.asked = m.has[:min(len(m.has), maxMemberMarks)], withID(q.asked, to.ID)
	g.charge(now, g.config.Sender.Send(now, to, m.encode()), false)
}

func (g *Gossip) answerAbout(now peer.Time, asker peer.Contact, q memberQuery) {
	p := g.newPage(now, q.nonce, asker.ID)
	p.informed, p.lacking, p.lead = g.hasMembers(), g.fetchesMembers(), lead{}
	if g.catchUp.members.isBehind && g.catchUp.members.source.Addr.IsValid() {
		p.lead = lead{Contact: g.catchUp.members.source, has: 1}
	}
	p.orders, p.more = g.book.others(g.book.placesAbout(q.members), q.has)
	g.charge(now, g.config.Sender.Send(now, asker, p.encode()), true)
}

// receiveAbout reports whether the page answers a query about members.
func (g *Gossip) receiveAbout(now peer.Time, from peer.Identity, p page) bool {
	i := slices.IndexFunc(g.catchUp.members.inquiries, func(q *memberInquiry) bool { return q.nonce == p.nonce && slices.Contains(q.asked, from.ID) })
	if i < 0 {
		return false
	}
	q := g.catchUp.members.inquiries[i]
	g.charge(now, from.Cost, false)
	news, genuine := g.take(now, p.orders, false)
	q.members = slices.DeleteFunc(q.members, g.isRevoked) // nothing more need be known of those
	switch {
	case !genuine:
		q.dismiss(from.ID)
	case p.more && len(news) > 0:
		g.askAbout(now, q, from.Contact)
	case !p.more:
		isWhole, look := p.informed && !p.lacking, inquiryPatience
		if isWhole {
			g.catchUp.members.source = from.Contact
		} else if !g.catchUp.members.source.Addr.IsValid() && p.lead.ID != g.config.Self {
			g.catchUp.members.source = p.lead.Contact
		}
		if g.catchUp.members.source.Addr.IsValid() {
			look = leadPatience
		}
		q.take(now, from, isWhole, g.stretch(look))
	}
	return true
}

func (g *Gossip) isRevoked(id ring.ID) bool { return !g.RevokedAt(id).IsZero() }

// RevokedAt is when the authority first expelled a member, by the orders that the node has, or the zero time.
func (g *Gossip) RevokedAt(id ring.ID) (at time.Time) {
	for _, p := range g.book.about[id] {
		if order := g.book.at(p); order.Kind == member.Revoke && (at.IsZero() || order.Time().Before(at)) {
			at = order.Time()
		}
	}
	return at
}
