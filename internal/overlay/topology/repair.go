package topology

import (
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// This file is a View's gossip: whom it asks, when, and what it does with the replies.

const (
	// emptyAllowance is how often a round a node with no budget may still ask its very nearest.
	emptyAllowance = 8
	// fullTries is how many tries carry the whole request. After that, or after a report, the peer is probably dead.
	fullTries = 2
	// restRounds without a change is longer than the gaps between the evictions of one shock.
	restRounds = 3
)

// Round exchanges with the nearest successor, and with whoever else needs it most.
func (v *View) Round(now peer.Time) {
	v.allowance = emptyAllowance
	v.calmRounds++
	v.departed = slices.DeleteFunc(v.departed, func(d departure) bool { return now-d.at > departureLife })
	if v.roundsFull > 0 && !v.Full() {
		v.roundsFull--
		v.changed()
	}
	if i := slices.IndexFunc(v.verified, func(e entry) bool { return !e.missed() }); i >= 0 && v.verified[i].tries == 0 {
		v.ask(now, &v.verified[i])
	}
	if e, _ := v.nearestDue(now); e != nil {
		v.ask(now, e)
		return
	}
	if atRest := v.calmRounds >= restRounds && len(v.hearsay) == 0; atRest && !v.Thrifty && v.port.Saving(now) {
		return // repairs that did not wait are paid for now; each entry is still watched by its own neighbours
	}
	if e := v.verified.stalest(func(e *entry) time.Duration { return now - e.Heard }); e != nil {
		v.ask(now, e)
	}
}

// Repair exchanges with the entries that are due, nearest first, without waiting for a round.
// This is why a ring heals in a few round trips; the budget is why it cannot storm.
func (v *View) Repair(now peer.Time) {
	for {
		e, rank := v.nearestDue(now)
		if e == nil || v.inFlight() >= v.Parallel || !v.affords(now, rank) {
			return
		}
		v.ask(now, e)
	}
}

func (v *View) affords(now peer.Time, rank int) bool {
	switch level := v.port.Budget.Level(now); {
	case !v.Thrifty, level > 0.25, level > 0 && rank < 2:
		return true
	case rank == 0 && v.allowance > 0:
		v.allowance--
		return true
	}
	return false
}

// inFlight leaves out requests that have timed out once, so that the dead do not hold up the living.
func (v *View) inFlight() (count int) {
	for _, t := range [...]table{v.verified, v.hearsay} {
		for i := range t {
			if t[i].tries == 1 {
				count++
			}
		}
	}
	return count
}

// nearestDue finds the entry most in need of an exchange. Its rank is how many verified peers lie
// between it and the node, on its better side, not counting those that have missed.
func (v *View) nearestDue(now peer.Time) (best *entry, bestRank int) {
	consider := func(e *entry, rank int) {
		if best == nil || rank < bestRank {
			best, bestRank = e, rank
		}
	}
	self, n, h := v.port.Self.ID, len(v.verified), len(v.hearsay)
	for _, clockwise := range [...]bool{true, false} {
		at := func(t table, k int) (*entry, uint64) {
			if clockwise {
				return &t[k], self.DistanceTo(t[k].ID)
			}
			return &t[len(t)-1-k], t[len(t)-1-k].ID.DistanceTo(self)
		}
		// Merge the two tables outward from the node.
		for i, j, rank := 0, 0, 0; (i < n || j < h) && rank < v.Side; {
			e, rumour := (*entry)(nil), false
			var distance uint64
			if i < n {
				e, distance = at(v.verified, i)
			}
			if j < h {
				if r, d := at(v.hearsay, j); e == nil || d < distance {
					e, rumour = r, true
				}
			}
			if e.tries == 0 && (rumour || e.due || rank == 0 && v.overdue(now, e)) {
				consider(e, rank)
				break
			}
			if rumour {
				j++
			} else if i++; !e.missed() {
				rank++
			}
		}
	}
	return best, bestRank
}

// overdue applies to the nearest peer on a side, which should speak in every round.
func (v *View) overdue(now peer.Time, e *entry) bool {
	return !e.answered || now-e.Heard > v.port.Round*3/2
}

// Settled reports whether the nearest peer on each side has been asked for better ones, and had none.
func (v *View) Settled() bool {
	self, n, h := v.port.Self.ID, len(v.verified), len(v.hearsay)
	if n == 0 || !v.verified[0].answered || !v.verified[n-1].answered {
		return false
	}
	return h == 0 || self.DistanceTo(v.hearsay[0].ID) > self.DistanceTo(v.verified[0].ID) &&
		self.DistanceTo(v.hearsay[h-1].ID) < self.DistanceTo(v.verified[n-1].ID)
}

// Complete reports whether there is nobody left to verify, bar those who are slow to answer.
func (v *View) Complete() bool {
	return !slices.ContainsFunc(v.hearsay, func(e entry) bool { return !e.missed() }) && v.inFlight() == 0
}

// Tick retries requests, and evicts the peers that have had all their tries.
func (v *View) Tick(now peer.Time) {
	for _, e := range v.hearsay.retry(now, v.port, v.Tries, v.ask) {
		v.Drop(now, e.ID)
	}
	for _, e := range v.verified.retry(now, v.port, neighbourTries, v.ask) {
		v.drop(now, e.ID, !e.reported || v.adjacent(e.ID))
		v.rumours.Silent(now, e.Info)
	}
}

// adjacent reports whether only peers that have missed lie between the node and id.
// Such a node's view holds nearly all who know id, so it is the best placed to tell them.
func (v *View) adjacent(id ring.ID) bool {
	i, _ := v.verified.search(v.port.Self.ID, id)
	answers := func(e entry) bool { return !e.missed() }
	return !slices.ContainsFunc(v.verified[:i], answers) || !slices.ContainsFunc(v.verified[i:], answers)
}

func (v *View) ask(now peer.Time, e *entry) {
	var q request
	if e.tries < fullTries && !e.reported {
		q = v.request(now)
	}
	e.asked(now, v.port)
	v.port.Send(now, e.Contact, v.Kind, q.write)
}

func (v *View) request(now peer.Time) request {
	q := request{window: v.window, departed: v.departedIDs(func(d departure) bool { return now-d.at <= departureFresh })}
	q.fingerprints = make([]byte, 0, 2*(len(v.verified)+len(v.hearsay)))
	for _, t := range [...]table{v.verified, v.hearsay} {
		for i := range t {
			high, low := fingerprint(t[i].ID, t[i].Role, gossip.Stamp(now))
			q.fingerprints = append(q.fingerprints, high, low)
		}
	}
	if v.fingerRanks != nil {
		q.fingerRanks = v.fingerRanks()
	}
	return q
}

// Receive handles a request or a reply of the view's kind.
func (v *View) Receive(now peer.Time, m *gossip.Message) {
	if m.Kind != v.Kind {
		if p, ok := readReply(&m.Body, now); ok {
			v.absorb(now, m, &p)
		}
	} else if q, ok := readRequest(&m.Body); ok {
		v.suspect(now, m, q.departed)
		p := reply{departed: v.listedBy(&q, m)}
		batch := v.Batch
		if !v.arc.Contains(m.From.ID) {
			batch = 1 // the asker is far away, and needs a direction more than a crowd
		}
		p.offerNeighbours(&q, m, batch, v.verified)
		p.send(now, v.port, m)
	}
}

// Decline answers a request for a view that the node does not keep. The header says why.
func Decline(now peer.Time, port *gossip.Port, m *gossip.Message) { new(reply).send(now, port, m) }

func (v *View) absorb(now peer.Time, m *gossip.Message, p *reply) {
	v.suspect(now, m, p.departed)
	for _, d := range p.offers {
		if v.Pardon > 0 {
			v.graves.Pardon(d.ID, now-v.Pardon)
		}
		v.rumours.Offer(now, d, m.From.ID)
	}
}

// suspect takes a neighbour's word that peers are gone as a reason to ask them, and no more.
func (v *View) suspect(now peer.Time, m *gossip.Message, departed []ring.ID) {
	if m.Standing != gossip.Member {
		return
	}
	// While peers are leaving in a rush, one that spoke a moment ago may be gone too, and may not have known of us.
	rush := m.Answers() && len(v.departed) > 0 && now-v.departed[len(v.departed)-1].at < freshEnough
	for _, id := range departed {
		if e := v.verified.find(v.port.Self.ID, id); e != nil && (rush || now-e.Heard > freshEnough) {
			e.reported, e.due = true, e.tries == 0
		}
	}
}

// departedIDs lists the latest departures that suit.
func (v *View) departedIDs(suits func(departure) bool) (ids []ring.ID) {
	for _, d := range slices.Backward(v.departed) {
		if len(ids) < maxDeparted && suits(d) {
			ids = append(ids, d.id)
		}
	}
	return ids
}

// listedBy lists the departures that an asker has missed.
func (v *View) listedBy(q *request, m *gossip.Message) []ring.ID {
	return v.departedIDs(func(d departure) bool { return q.lists(d.id, d.role, m.Stamp) })
}

// HasNews reports whether the node has evicted a peer that others may not know to be gone, since it last announced.
func (v *View) HasNews() bool {
	return slices.ContainsFunc(v.departed, func(d departure) bool { return d.news })
}

// Announce tells every peer in the view of those evictions, and by the header, of the node's role.
func (v *View) Announce(now peer.Time, kind gossip.Kind) {
	var ids []ring.ID
	for i := range v.departed {
		if d := &v.departed[i]; d.news {
			ids, d.news = append(ids, d.id), false
		}
	}
	for i := range v.verified {
		if e := &v.verified[i]; !e.missed() {
			v.port.Send(now, e.Contact, kind, func(w *wire.Writer) { gossip.WriteIDs(w, ids) })
		}
	}
}

// ReceiveNews handles what Announce sent.
func (v *View) ReceiveNews(now peer.Time, m *gossip.Message) {
	if departed := gossip.ReadIDs(&m.Body, maxAnnounced); m.Body.OK() {
		v.suspect(now, m, departed)
	}
}
