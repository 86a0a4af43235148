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
	// maxInquiries is two hundred keys a second. Further ones wait.
	maxInquiries = 1024
)

// A keyInquiry is the queries about one tag, in which its nonce ends.
type keyInquiry struct {
	inquiry
	rounds int
	done   bool
	drawn  []ring.ID // by lot. Only those are witnesses, since any member can make itself a lead
}

// hasTakedowns reports whether the node has caught up with the takedowns and their lists. Call notice first.
func (g *Gossip) hasTakedowns(now peer.Time) bool {
	return (g.isAt(informed) || g.catchUp.short.hasTakedowns) && !g.lists.isBehind(now)
}

// vouchesForTakedowns reports whether others may count on that: the node is not fetching new ones either.
func (g *Gossip) vouchesForTakedowns(now peer.Time) bool {
	return g.hasTakedowns(now) && (!g.downloading() || g.fetchesMembers() && len(g.leads.all()) == 0)
}

// HasAll reports whether the node is informed, and has every list of takedowns too.
func (g *Gossip) HasAll(now peer.Time) bool {
	return g.Informed(now) && g.hasMembers() && !g.lists.isBehind(now)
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
	q := g.catchUp.keys[tagOf(key)]
	if q == nil || g.isOver(now, q) {
		if q == nil && len(g.catchUp.keys) == maxInquiries {
			return false
		}
		q = &keyInquiry{inquiry: inquiry{nonce: g.config.Rand.Uint32()<<16 | uint32(key[0])<<8 | uint32(key[1]), beganAt: now}}
		g.catchUp.keys[tagOf(key)] = q
	}
	if q.done {
		return true
	}
	witnessed := g.isAnswered(now, &q.inquiry)
	unheard := slices.DeleteFunc(slices.Clone(g.leads.all()), func(l lead) bool { return slices.Contains(q.heard, l.ID) })
	patience := reachTime
	if q.hasWhole { // so the leads probably boast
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
			if partner, ok := g.config.Partner(); ok && !slices.Contains(q.witnesses, partner.ID) {
				g.query(now, q, partner.Contact)
				q.drawn = withID(q.drawn, partner.ID)
			}
		}
	}
	return false
}

// isOver leaves an inquiry the time to hear one partner, and then to wait for a better one, or for its leads.
func (g *Gossip) isOver(now peer.Time, q *keyInquiry) bool {
	life := max(inquiryLife, 5*g.reach.trip)
	if !q.done && !q.hasWhole {
		life += reachTime
	}
	return now-q.beganAt > life
}

func (g *Gossip) query(now peer.Time, q *keyInquiry, to peer.Contact) {
	m := query{nonce: q.nonce, tag: tagIn(q.nonce)}
	m.sheets = len(g.lists.leaves[m.tag])
	for _, at := range g.book.tagged[m.tag] {
		m.has = append(m.has, at.mark())
	}
	m.has, q.asked = m.has[:min(len(m.has), maxMarks)], withID(q.asked, to.ID)
	g.clientBytes += int64(g.config.Sender.Send(now, to, m.encode()))
}

func tagIn(nonce uint32) tag { return tag{byte(nonce >> 8), byte(nonce)} }

// ClientBytes is the part of the layer's IP bytes, sent and received, that was for clients' requests.
func (g *Gossip) ClientBytes() int64 { return g.clientBytes }

func (g *Gossip) forgetInquiries(now peer.Time) {
	maps.DeleteFunc(g.catchUp.keys, func(_ tag, q *keyInquiry) bool { return g.isOver(now, q) })
}

func (g *Gossip) answerQuery(now peer.Time, asker peer.Contact, q query) (cost int) {
	p := g.newPage(now, q.nonce, asker.ID)
	p.orders, p.more = g.book.others(g.book.tagged[q.tag], q.has)
	p.informed, p.lacking = p.informed || g.catchUp.short.hasTakedowns, !g.vouchesForTakedowns(now)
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
	q := g.catchUp.keys[tagIn(p.nonce)]
	if q == nil || q.nonce != p.nonce || !slices.Contains(q.asked, from.ID) {
		return false
	}
	g.clientBytes += int64(from.Cost)
	news, genuine := g.take(now, p.orders, false)
	if !genuine {
		q.dismiss(from.ID)
		return true
	}
	g.noteLeads(now, from.Contact, p)
	isWhole := p.informed && !p.lacking
	switch {
	case p.more && len(news) > 0:
		g.query(now, q, from.Contact)
	case p.more:
	case slices.Contains(q.drawn, from.ID):
		q.take(now, from, isWhole, g.stretch(inquiryPatience))
	default:
		q.noteHeard(from.ID, isWhole)
	}
	return true
}
