package orders

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Thousands of takedowns take minutes to fetch under the ceiling. Meanwhile a node that has all other orders serves
// its user and other nodes, and asks its partners about each key first. That is part of a client's request, and no maintenance.

const (
	// inquiryLife is how long the partners' word on a tag holds.
	inquiryLife = 5 * time.Second
	// inquiryPatience is how long a node looks for a partner that has all takedowns. There may be none while they spread.
	// It is under the second for which a reader waits for a holder's answer.
	inquiryPatience = 3 * eagerPeriod
	// maxInquiries is two hundred keys a second. Further ones wait.
	maxInquiries = 1024
)

// An inquiry is the queries about one tag. It needs witnesses, as catching up does.
type inquiry struct {
	nonce   uint32 // ends in the tag
	beganAt peer.Time
	askAt   peer.Time
	rounds  int
	done    bool
	asked   []ring.ID // and yet to answer
	drawn   []ring.ID // by lot. Only those are witnesses, since any member can make itself a lead
	whole   bool      // somebody that has every order has answered
	heard   []ring.ID // all that have answered in full
	tally
	lacking tally // the partners that answered, but may lack the order themselves
}

// tally counts the partners that had nothing to add.
type tally struct {
	ids     []ring.ID
	firstAt peer.Time
}

func (t *tally) add(now peer.Time, id ring.ID) {
	if len(t.ids) == 0 {
		t.firstAt = now
	}
	if len(t.ids) < witnesses && !slices.Contains(t.ids, id) {
		t.ids = append(t.ids, id)
	}
}

func (t *tally) enough(now peer.Time) bool {
	return len(t.ids) == witnesses || len(t.ids) > 0 && now-t.firstAt >= witnessTime
}

// Briefed reports whether the node has caught up with the general orders. See InformedOf and InformedAbout for the others.
func (g *Gossip) Briefed(now peer.Time) bool { return g.Informed(now) || g.isBriefed() }

func (g *Gossip) isBriefed() bool { return g.briefed || g.short.hasGeneral }

// hasTakedowns reports whether the node has caught up with the takedowns and their lists. Call notice first.
func (g *Gossip) hasTakedowns(now peer.Time) bool {
	return (g.informed || g.alone || g.short.hasTakedowns) && !g.lists.isBehind(now)
}

// vouchesForTakedowns reports whether others may count on that: the node is not fetching new ones either.
func (g *Gossip) vouchesForTakedowns(now peer.Time) bool {
	return g.hasTakedowns(now) && (!g.downloading() || g.fetchesMembers() && len(g.leads.all()) == 0)
}

// HasAll reports whether the node is informed, and has every list of takedowns too.
func (g *Gossip) HasAll(now peer.Time) bool {
	return g.Informed(now) && g.hasMembers() && !g.lists.isBehind(now)
}

// CompleteAt is when the node last asked a partner that had nothing more. It is zero while the node may lack an order that is general, or about a member.
func (g *Gossip) CompleteAt(now peer.Time) peer.Time {
	if !g.Informed(now) || !g.hasMembers() || g.fetchesMembers() {
		return 0
	}
	return g.comparedAt
}

// InformedOf reports whether the node would have a key's takedown, if there were one. If not, it tries to find out,
// so the caller should soon call again.
func (g *Gossip) InformedOf(now peer.Time, key blob.Key) bool {
	if !g.Briefed(now) {
		return false
	}
	if g.hasTakedowns(now) {
		return true
	}
	q := g.inquiries[tagOf(key)]
	if q == nil || g.isOver(now, q) {
		if q == nil && len(g.inquiries) == maxInquiries {
			return false
		}
		q = &inquiry{nonce: g.config.Rand.Uint32()<<16 | uint32(key[0])<<8 | uint32(key[1]), beganAt: now}
		g.inquiries[tagOf(key)] = q
	}
	if q.done {
		return true
	}
	// With leads it knows where the longest book is, and need not go on looking for a partner that has all.
	witnessed := q.enough(now) || len(q.lacking.ids) > 0 && now-q.lacking.firstAt >= g.stretch(inquiryPatience) ||
		len(g.leads.proved) > 0 && q.whole && len(q.ids)+len(q.lacking.ids) >= witnesses
	unheard := slices.DeleteFunc(slices.Clone(g.leads.all()), func(l lead) bool { return slices.Contains(q.heard, l.ID) })
	patience := reachTime
	if q.whole { // so the leads probably boast
		patience = leadPatience
	}
	if witnessed && (len(unheard) == 0 || now-q.beganAt >= g.stretch(patience) && q.rounds > leadTries) {
		g.leads.giveUp(now, unheard)
		q.done = true
		return true
	}
	if now >= q.askAt {
		q.askAt, q.rounds = now+eagerPeriod, q.rounds+1
		for _, l := range unheard {
			g.query(now, q, l.Contact)
		}
		for i := 0; i <= witnesses && !witnessed; i++ { // one to spare
			if partner, ok := g.config.Partner(); ok && !slices.Contains(q.ids, partner.ID) {
				g.query(now, q, partner.Contact)
				q.drawn = append(q.drawn, partner.ID)
			}
		}
	}
	return false
}

// isOver leaves an inquiry the time to hear one partner, and then to wait for a better one, or for its leads.
func (g *Gossip) isOver(now peer.Time, q *inquiry) bool {
	life := max(inquiryLife, 5*g.trip)
	if !q.done && !q.whole {
		life += reachTime
	}
	return now-q.beganAt > life
}

func (g *Gossip) query(now peer.Time, q *inquiry, to peer.Contact) {
	m := query{nonce: q.nonce, tag: tagIn(q.nonce)}
	m.sheets = len(g.lists.leaves[m.tag])
	for _, at := range g.book.tagged[m.tag] {
		m.has = append(m.has, at.mark())
	}
	m.has, q.asked = m.has[:min(len(m.has), maxMarks)], append(q.asked, to.ID)
	g.clientBytes += int64(g.config.Sender.Send(now, to, m.encode()))
}

func tagIn(nonce uint32) tag { return tag{byte(nonce >> 8), byte(nonce)} }

// ClientBytes is the part of the layer's IP bytes, sent and received, that was for clients' requests.
func (g *Gossip) ClientBytes() int64 { return g.clientBytes }

func (g *Gossip) forgetInquiries(now peer.Time) {
	maps.DeleteFunc(g.inquiries, func(_ tag, q *inquiry) bool { return g.isOver(now, q) })
}

func (g *Gossip) answerQuery(now peer.Time, asker peer.Contact, q query) (cost int) {
	p := g.newPage(now, q.nonce, asker.ID)
	p.orders, p.more = g.book.others(g.book.tagged[q.tag], q.has)
	p.informed, p.lacking = p.informed || g.short.hasTakedowns, !g.vouchesForTakedowns(now)
	if len(g.lists.leaves[q.tag]) > q.sheets { // it must ask again, which shows that they have arrived
		p.more = true
		for _, sheet := range g.lists.proofsOf(q.tag) {
			cost += g.config.Sender.Send(now, asker, append([]byte{kindProof}, sheet...))
		}
	}
	return cost + g.config.Sender.Send(now, asker, p.encode())
}

// receiveVerdict reports whether the page answers a query.
func (g *Gossip) receiveVerdict(now peer.Time, from peer.Identity, p page) bool {
	q := g.inquiries[tagIn(p.nonce)]
	if q == nil || q.nonce != p.nonce || !slices.Contains(q.asked, from.ID) {
		return false
	}
	i := slices.Index(q.asked, from.ID)
	q.asked, g.clientBytes = slices.Delete(q.asked, i, i+1), g.clientBytes+int64(from.Cost)
	news, genuine := g.take(now, p.orders, false)
	if !genuine {
		return true
	}
	g.noteLeads(now, from.Contact, p)
	switch {
	case p.more && len(news) > 0:
		g.query(now, q, from.Contact)
	case p.more, !slices.Contains(q.drawn, from.ID):
	case p.informed && !p.lacking:
		q.add(now, from.ID)
	default:
		q.lacking.add(now, from.ID)
	}
	if !p.more {
		q.heard, q.whole = append(q.heard, from.ID), q.whole || p.informed && !p.lacking
	}
	return true
}
