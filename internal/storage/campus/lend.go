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
	// For sweptFor after it, later searches ask only the holders, and not the other labs and keepers again.
	sweptFor = 10 * time.Second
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
	case now < c.inVain[r.key].until:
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

// A failure is a search whose holders were all silent.
type failure struct{ until, sweptUntil peer.Time }

// noteIfInVain remembers such a search. A crowd's is repeated: should the holders come back, its readers would each fetch the body for themselves.
func (v *Visit) noteIfInVain(now peer.Time) {
	swept := v.askedLabs && v.labsLeft == 0
	if !swept && !v.swept || !v.fetch.Recorded() || v.fetch.Denied() || v.fetch.FirstOffer != 0 || v.fetch.Size != 0 {
		return
	}
	maps.DeleteFunc(v.inVain, func(_ blob.Key, f failure) bool { return now >= max(f.until, f.sweptUntil) })
	f := v.inVain[v.key]
	if swept {
		f.sweptUntil = now + sweptFor
	}
	if len(v.borrowers) < crowd {
		f.until = now + inVainFor
	}
	v.inVain[v.key] = f
}

func (c *Campus) hasSwept(now peer.Time, key blob.Key) bool { return now < c.inVain[key].sweptUntil }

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
	c.Fetcher.Offer(now, r.key, r.from, env.MaxEnclosed, func(now peer.Time, offer env.Offer, ok bool) {
		if ok && !offer.Swamped {
			r.answer(now, answer{verdict: offered, offer: offer, afar: afar})
		} else {
			r.answer(now, answer{verdict: declined})
		}
	})
}

func isEnclosed(offer env.Offer) bool { return len(offer.Body) > 0 }
