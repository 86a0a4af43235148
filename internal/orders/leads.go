package orders

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Machines that return together are mostly each other's partners, and agree. So every page says how many takedowns its
// sender has, and a node that is catching up remembers its leads: the partners with the longest books. While it has any it is
// not informed, and serves no key without asking them. It names them to others, so all soon know where the whole book is.

const (
	// maxLeads is more than one, since any member can claim a long book.
	maxLeads = witnesses
	// leadGap is how seldom a node asks a lead for orders, since all that are behind may have the same.
	leadGap = resumeAfter
	// slowLeadGap is the same in a large takedown. All wait for room then, and their asks would overrun the lead.
	slowLeadGap = 20 * time.Second
	// lagPatience is how long an informed node serves while it fetches. A few hundred keys have mostly come by then.
	lagPatience = 3 * time.Second
	// leadTries is how often a key's leads are asked before it does without their word.
	leadTries = 6
	// leadPatience is how long it awaits them at the least.
	leadPatience = leadTries * eagerPeriod
)

type lead struct {
	peer.Contact
	has     int
	heardAt peer.Time // or when it was named
}

// leads has those that have spoken for themselves, the longest book first, and one more on another's word.
type leads struct {
	proved []lead
	named  lead

	askAt, deafUntil peer.Time
	goal             int // the length of a book that an informed node heard of, at goalAt
	goalAt           peer.Time
}

func (l *leads) all() []lead {
	if l.named.has == 0 {
		return l.proved
	}
	return append(slices.Clip(l.proved), l.named)
}

func (l *leads) drop(test func(lead) bool) {
	if l.proved = slices.DeleteFunc(l.proved, test); test(l.named) {
		l.named = lead{}
	}
}

// noteLeads takes what a page says of its sender's book, and of another's.
func (g *Gossip) noteLeads(now peer.Time, from peer.Contact, p page) {
	mine, l := g.book.takedowns(), &g.leads
	if g.catchUp.stage == informed {
		if !g.lags(now, p) {
			return
		}
		g.catchUp.stage, g.catchUp.all.witnesses = briefed, nil
	}
	if l.drop(func(other lead) bool { return other.ID == from.ID }); p.has > mine {
		l.proved = append(l.proved, lead{from, p.has, now})
		slices.SortStableFunc(l.proved, func(a, b lead) int { return cmp.Compare(b.has, a.has) })
		l.proved = l.proved[:min(len(l.proved), maxLeads)]
	}
	longer := !slices.ContainsFunc(l.proved, func(other lead) bool { return other.has >= p.lead.has || other.ID == p.lead.ID })
	if l.named.has == 0 && now >= l.deafUntil && p.lead.has > mine && longer && p.lead.Addr.IsValid() {
		l.named = lead{p.lead.Contact, p.lead.has, now}
	}
}

// lags reports whether an informed node must ask about each key again, as it lacks many takedowns that are slow to come.
// One that has only just settled may have done so among partners that were all behind.
func (g *Gossip) lags(now peer.Time, p page) bool {
	near := g.book.takedowns() + recent
	if max(p.has, p.lead.has) <= near || !g.believes(now) {
		return false
	}
	if g.leads.goal <= near || now-g.leads.goalAt > promiseLife {
		g.leads.goal, g.leads.goalAt = p.has, now
	}
	return p.lead.has > near || now-g.leads.goalAt > lagPatience || now-g.behindAt < staleAfter
}

// giveUp drops the leads that have not answered a query, until they are heard again. They may be overrun, so it takes no
// other's word for a while.
func (l *leads) giveUp(now peer.Time, silent []lead) {
	if len(silent) > 0 {
		l.drop(func(other lead) bool { return slices.Contains(silent, other) })
		l.deafUntil = now + promiseLife
	}
}

// hasLeads drops those that are of no more use. A mere claim holds the node up only for a while.
func (g *Gossip) hasLeads(now peer.Time) bool {
	mine := g.book.takedowns()
	g.leads.drop(func(l lead) bool {
		return l.has <= mine || now-l.heardAt > staleAfter && now >= g.fetch.slowUntil || !g.believes(now)
	})
	return len(g.leads.all()) > 0
}

// leadFor is the one to name to another node, or zero.
func (g *Gossip) leadFor(id ring.ID) lead {
	best := slices.DeleteFunc(slices.Clone(g.leads.proved), func(l lead) bool { return l.has < g.leads.proved[0].has || l.ID == id })
	if len(best) == 0 {
		return lead{}
	}
	return best[g.config.Rand.IntN(len(best))]
}

// partner draws whom to ask for orders. That is a lead only if the others have had nothing for a while.
func (g *Gossip) partner(now peer.Time) (peer.Contact, bool) {
	gap := leadGap
	if now < g.fetch.slowUntil {
		gap = slowLeadGap
	}
	if all := g.leads.all(); len(all) > 0 && now >= g.leads.askAt && now-g.fetch.learntAt > gap {
		g.leads.askAt = now + gap
		return all[g.config.Rand.IntN(len(all))].Contact, true
	}
	partner, ok := g.config.Partner()
	return partner.Contact, ok
}
