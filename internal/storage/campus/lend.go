package campus

import (
	"maps"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
)

const (
	// maxErrands leaves most of a node's searches to its own clients.
	maxErrands = 256
	// errandPrice is what one takes from its asker's quota of bytes, besides the body.
	errandPrice = 16 << 10
	// inVainFor is how long a search that found no holder stands for the next. Each reader still asks the holders itself.
	inVainFor = 2 * time.Second
)

// relay lends a body, and first gets it if need be.
func (c *Campus) relay(now peer.Time, r request) {
	if c.hasWhole(r.key) {
		c.lend(now, r)
		return
	}
	v := c.visits[r.key]
	switch {
	case v != nil:
		v.adopt(now, r.want)
	case now < c.inVain[r.key]:
		c.halls.leave(r.key, c.Self.ID)
		r.answer(now, answer{verdict: missed})
		return
	case c.errands < maxErrands && c.Budget.Grant(now, r.from.ID, budget.Errands, errandPrice):
		v = c.newVisit(r.key)
		v.errand = r.from.ID
		c.errands++
		v.adopt(now, r.want)
	default:
		c.halls.leave(r.key, c.Self.ID)
		r.answer(now, answer{verdict: cross})
		return
	}
	if v.stage == ended {
		r.answer(now, answer{verdict: v.miss})
		return
	}
	c.lend(now, r)
	if !v.owed {
		v.owed = true
		v.release = c.Get(now, r.key)
	}
	if v.stage == unbegun { // the node is overloaded
		v.End(now, false, func() {})
	}
}

// noteIfInVain remembers an errand whose holders were all silent. A crowd's is left out: should the holders come back,
// its readers would each fetch the body for themselves.
func (v *Visit) noteIfInVain(now peer.Time) {
	searched := v.errand != 0 && v.askedLabs && v.labsLeft == 0
	if searched && len(v.borrowers) < crowd && v.fetch.Recorded() && !v.fetch.Denied() && v.fetch.FirstOffer == 0 && v.fetch.Size == 0 {
		maps.DeleteFunc(v.inVain, func(_ blob.Key, until peer.Time) bool { return now >= until })
		v.inVain[v.key] = now + inVainFor
	}
}

// lend offers a body that is here or arriving. If this node is still looking for it, the answer waits.
func (c *Campus) lend(now peer.Time, r request) {
	v := c.visits[r.key]
	own, ok := c.Bodies.Holds(r.key)
	afar := false
	switch whole := ok && own.Whole(); {
	case v == nil && !whole, v != nil && len(v.borrowers) == maxReading:
		r.answer(now, answer{verdict: declined})
		return
	case v == nil:
	case !ok || v.stage == unbegun:
		v.borrowers = append(v.borrowers, r)
		return
	case v.errand == r.from.ID:
		c.Budget.Charge(now, r.from.ID, budget.Errands, int(own.Size))
		v.lent, afar = true, v.fetch.FromAfar()
	default:
		v.lent = true
	}
	c.Fetcher.Offer(now, r.key, r.from, func(now peer.Time, offer env.Offer, ok bool) {
		if ok {
			r.answer(now, answer{verdict: offered, offer: offer, afar: afar})
		} else {
			r.answer(now, answer{verdict: declined})
		}
	})
}

func isEnclosed(offer env.Offer) bool { return len(offer.Body) > 0 }
