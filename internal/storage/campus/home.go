package campus

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
)

// receive answers a reader that takes this node for a key's home. One reader's bad Wi-Fi must not have the blob
// cross again, so the home first sees for itself whether those whom it calls late are silent.
func (c *Campus) receive(now peer.Time, r request) {
	c.noteHeard(r.from.ID)
	if doubtful := c.doubtful(now, r); len(doubtful) == 0 {
		c.direct(now, r)
	} else if !c.probe(now, doubtful, func(now peer.Time) { c.direct(now, r) }) {
		r.answer(now, answer{verdict: cross})
	}
}

// doubtful lists whom to probe. Machines often go together, so it has all the better homes, and all who read the key long ago.
func (c *Campus) doubtful(now peer.Time, r request) (list []peer.Contact) {
	if len(r.late) == 0 {
		return nil
	}
	better, _ := c.betterHomes(now, r)
	for _, home := range better {
		list = append(list, home.Contact)
	}
	h := c.halls.of(r.key)
	for _, s := range slices.Concat(h.reading, h.having) {
		suspect := slices.Contains(r.late, s.ID) || s.whole && now-s.heard > budget.Settle
		if suspect && s.ID != c.Self.ID && !c.shuns(now, s.ID) {
			list = append(list, s.Contact)
		}
	}
	return list
}

// betterHomes lists those that rank before this node and may be of use, and reports whether it is a home of the key at all.
// It has the roster check the silent ones.
func (c *Campus) betterHomes(now peer.Time, r request) (better []peer.Info, ranked bool) {
	for _, home := range c.Overlay.Homes(r.key.Position()) {
		if home.ID == c.Self.ID {
			return better, true
		}
		switch {
		case slices.Contains(r.bad, home.ID), home.ID == r.from.ID, c.knowsLiar(now, home.ID):
		case c.shuns(now, home.ID):
			if !c.Peers.Congested(now) { // else it would strike nobody
				c.Overlay.Doubt(now, home.ID)
			}
		default:
			better = append(better, home)
		}
	}
	return better, false
}

func (c *Campus) direct(now peer.Time, r request) {
	better, ranked := c.betterHomes(now, r)
	switch {
	case len(better) > 0:
		r.answer(now, answer{verdict: elsewhere, next: fetch.Referral{Contact: better[0].Contact}})
	case !ranked:
		r.answer(now, answer{verdict: declined})
	default:
		c.admit(now, r)
	}
}

// admit seats a reader, and sends it to a source.
func (c *Campus) admit(now peer.Time, r request) {
	if own, _ := c.Bodies.Holds(r.key); own.Whole() && own.Size > 0 && own.Size <= env.MaxEnclosed && r.from.ID != c.Self.ID {
		c.enclose(now, r)
	} else {
		c.assign(now, r)
	}
}

// enclose sends a body in the answer, which needs no seat. Only now does the home read its copy, and may find it rotten.
func (c *Campus) enclose(now peer.Time, r request) {
	lent := r
	lent.answer = func(now peer.Time, a answer) {
		if a.verdict == declined && !c.hasWhole(r.key) {
			c.assign(now, r)
			return
		}
		c.noteIfEnclosed(now, r, a)
		r.answer(now, a)
	}
	c.lend(now, lent)
}

// noteIfEnclosed takes a reader to have the body that an answer brings it, since it will not say so.
func (c *Campus) noteIfEnclosed(now peer.Time, r request, a answer) {
	if a.verdict == offered && isEnclosed(a.offer) && r.pass != 0 && r.from.ID != c.Self.ID {
		c.noteHaving(now, r.from, r.lender, held{r.key, r.pass})
	}
}

func (c *Campus) assign(now peer.Time, r request) {
	h := c.halls.of(r.key)
	for _, id := range r.bad {
		if id != c.Self.ID {
			h.spurn(id)
		}
	}
	h.having = slices.DeleteFunc(h.having, func(s *seat) bool { return s.ID == r.from.ID || !s.wired && c.shuns(now, s.ID) })
	if h.place(r.from.ID) < 0 {
		if len(h.reading) >= maxReading || c.halls.readers >= maxReaders {
			r.answer(now, answer{verdict: declined})
			return
		}
		c.seat(now, r.key, h, h.placeFor(r.from.ID), &seat{Referral: fetch.Referral{Contact: r.from.Contact}})
	}
	reader := h.reading[h.place(r.from.ID)]
	reader.Contact, reader.Pass, reader.lender, reader.named, reader.heard = r.from.Contact, r.pass, r.believed(r.from), r.pass != 0, now
	if own := h.find(c.Self.ID); own != nil { // its link may have been measured since
		own.lender = c.describe()
	}

	choice := choice{c, now, h, r, reader}
	source := choice.source()
	if r.served && source != nil && source.ID == reader.source {
		a := answer{verdict: stay, inLine: c.isInLine(now, r.key)}
		if r.behind {
			a.verdict = c.advise(now, h, reader)
		}
		r.answer(now, a)
		return
	}
	c.halls.send(reader, source)
	switch {
	case source == nil && now < c.slowUntil && r.from.ID != c.Self.ID:
		c.halls.leave(r.key, r.from.ID)
		r.answer(now, answer{verdict: declined})
	case source == nil:
		r.answer(now, answer{verdict: cross, swept: c.hasSwept(now, r.key)})
	case source.ID == c.Self.ID:
		c.serve(now, r)
	default:
		c.refer(now, r, source, choice.spares(source))
	}
}

// refer names a reader's lenders. If those are only a laptop or two that read the key long ago, the home probes them
// meanwhile, and so has its own word ready should the reader find them silent.
func (c *Campus) refer(now peer.Time, r request, source *seat, spares fetch.Referrals) {
	if !source.wired && r.from.ID != c.Self.ID {
		c.Budget.Charge(now, r.from.ID, budget.Referrals, 1+len(spares))
	}
	stale := !source.wired && source.whole && now-source.heard > seatLife
	a := answer{verdict: referred, next: source.Referral, spares: spares, doubted: stale && len(spares) <= 1 && len(r.late) == 0}
	if a.doubted {
		laptops := []peer.Contact{source.Contact}
		for _, spare := range spares {
			laptops = append(laptops, spare.Contact)
		}
		c.probe(now, laptops, func(peer.Time) {})
	}
	r.answer(now, a)
}

// serve has the home itself be a reader's source. If it is too busy to try, or fails a crowd, one reader tries for the rest.
func (c *Campus) serve(now peer.Time, r request) {
	relayed := r
	relayed.answer = func(now peer.Time, a answer) {
		handOver := a.verdict == cross || a.verdict == missed && len(c.halls.of(r.key).reading) >= crowd
		if handOver && !slices.Contains(r.bad, c.Self.ID) {
			r.bad = append(r.bad, c.Self.ID)
			c.admit(now, r)
			return
		}
		if a.verdict != offered || isEnclosed(a.offer) { // it will say no more
			c.halls.leave(r.key, r.from.ID)
		}
		c.noteIfEnclosed(now, r, a)
		r.answer(now, a)
	}
	c.relay(now, relayed)
}

// seat adds a reader, until it has finished or fallen silent.
func (c *Campus) seat(now peer.Time, key blob.Key, h *hall, place int, s *seat) {
	s.heard = now
	c.halls.seat(h, place, s)
	c.expire(key, h, s)
}

func (c *Campus) expire(key blob.Key, h *hall, s *seat) {
	left := func() bool { return !slices.Contains(h.reading, s) }
	c.Alarms.SetUnless(s.heard+seatLife, left, func(now peer.Time) {
		if s.ID == c.Self.ID && c.visits[key] != nil {
			s.heard = now
		}
		if now-s.heard < seatLife {
			c.expire(key, h, s)
			return
		}
		c.halls.unseat(h, s.ID)
		c.halls.tidy(key, h)
	})
}

func (c *Campus) serveHave(now peer.Time, from peer.Identity, m have, _ rpc.Respond) {
	if from.Campus != c.Self.Campus || !c.lends() {
		return
	}
	if m.isUpkeep {
		c.Calls.Wasted(now, from.Cost)
	}
	for _, body := range m.bodies {
		h := c.halls.of(body.key)
		if m.outrun {
			h.outrun, h.racedUntil = true, now+winLife
		}
		if place := h.place(from.ID); m.reading && place >= 0 {
			h.reading[place].heard = now
		} else {
			c.noteHaving(now, from, m.lender, body)
			c.dropErrand(now, body.key, h)
		}
	}
}

// noteHaving ends a node's seat as a reader, and lists it as a lender if it has a pass to give.
func (c *Campus) noteHaving(now peer.Time, from peer.Identity, link lender, body held) {
	h := c.halls.of(body.key)
	was := c.halls.unseat(h, from.ID)
	useful := body.pass != 0 && (was == nil || !was.spurned)
	if useful && c.Budget.Grant(now, from.ID, budget.Holdings, 1) {
		at := fetch.Referral{Contact: from.Contact, Pass: body.pass}
		h.having = append(h.having, &seat{Referral: at, lender: link.believed(from), named: true, whole: true, heard: now})
		h.keepHaving(maxHaving)
	}
	c.halls.tidy(body.key, h)
}
