// Package tman is T-Man, after Jelasity, Montresor and Babaoglu, "T-Man: Gossip-based fast overlay topology
// construction" (2009). A node ranks the peers that it hears of, keeps the best, and asks them for better ones.
// There is no join, leave, repair or merge protocol: starting, losing a neighbour and healing a split are all that.
//
// The paper's parts are here under its names. A ranking says what a view is for: Nearest gives the neighbours on
// a ring, and Fingers gives Chord's long links. View.selectPeer picks the partner of an exchange, and View.merge
// takes in what it brings. We depart from the paper in three ways:
//
//   - A peer is hearsay until it speaks to us. Hearsay is never used, passed on or allowed to displace a member,
//     and only our own timeouts evict. So a lie costs us a few datagrams.
//   - A request summarises the asker's view and does not list it, so the reply holds only what the asker lacks.
//   - Exchanges come faster while there is news, as in Trickle (RFC 6206), up to a fixed bound.
package tman

import (
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// A ranking is what tells one view from another.
type ranking interface {
	// rank says whether a peer belongs in the view, and if so how much it matters: zero is the most.
	rank(info *peer.Info) (rank int, wanted bool)
	// insert puts a peer into the members or the hearsay, and drops whom it outranks there.
	insert(t *Table, e Entry)
	// review follows every change of the members, and comes before every exchange.
	review(now peer.Time)
	// affords reports whether hearsay of a rank is worth a handshake to a node with so many bytes to spare.
	affords(rank int, spare float64) bool
	// idlePeer is the member to ask when there is no news.
	idlePeer(now peer.Time) *Entry

	// summarise writes a request, answer reads it and writes the reply, and compare reads what that has besides offers.
	summarise(now peer.Time, w *wire.Writer, inFull bool)
	answer(now peer.Time, m *gossip.Message, known []Table) (offers []gossip.Descriptor, summary []byte)
	compare(now peer.Time, m *gossip.Message)
}

// Shape is the constants of a view.
type Shape struct {
	Kind gossip.Kind // of its requests
	// Admits, if set, picks out the members of the network that the view is of.
	Admits func(peer.Info) bool
	// Calm is how many exchanges it begins in a round without news, and Fastest the most that it ever does.
	Calm, Fastest float64
	// Urgent lets it go on meeting new peers at its fastest beyond the overlay's share, while the ceiling has room.
	Urgent bool
	// Tries is how many requests in a row a member may leave unanswered, and HearsayTries the same for hearsay.
	Tries, HearsayTries uint8
}

// Host is the rest of the node, as its views see it.
type Host interface {
	gossip.Rumours
	// Known lists the members of all the node's views. The first two are the fingers and the ring.
	Known() []Table
}

// View is the best peers that a node has met, by some ranking.
type View struct {
	Shape
	ranking ranking
	port    *gossip.Port
	host    Host
	graves  gossip.Tombstones

	members, hearsay         Table
	changes                  uint64
	hearsayShare             int       // how much of the hearsay may come from one member: a whole reply
	massLossFrom, massLossAt peer.Time // when several members were first and last seen to be missing at once
	differs                  ring.ID   // a member whose summary was not ours, or zero
	trickle
}

func newView(now peer.Time, shape Shape, r ranking, share int, port *gossip.Port, host Host) View {
	return View{Shape: shape, ranking: r, hearsayShare: share, massLossAt: now - time.Hour, port: port, host: host, trickle: newTrickle(now, port.Round, shape)}
}

// Members lists the peers that have spoken for themselves. It is good until the next call, and not to be changed.
func (v *View) Members() Table { return v.members }

// Changes grows whenever the members do.
func (v *View) Changes() uint64 { return v.changes }

// Busy reports whether the view has hearsay or doubts that it has yet to ask about, or to get a first answer to.
func (v *View) Busy() bool {
	return v.differs != 0 || slices.ContainsFunc(v.hearsay, func(e Entry) bool { return !e.Missed() }) ||
		slices.ContainsFunc(v.members, func(e Entry) bool { return e.doubted })
}

func (v *View) admits(info *peer.Info) bool { return v.Admits == nil || v.Admits(*info) }

// Offer ranks a peer that somebody has spoken of.
func (v *View) Offer(now peer.Time, d gossip.Descriptor, from ring.ID) {
	self, source := v.port.Self.ID, gossip.SourceOf(from)
	if e := v.members.Find(self, d.ID); e != nil {
		if d.Heard > e.Heard && d.Addr != e.Addr && v.port.Affords(now) {
			// It may have moved. If so it will answer there, and its own word will say so.
			v.port.Credit.Charge(now, source)
			v.port.Send(now, d.Contact, v.Kind, nil)
		} else if d.Heard > e.Heard && d.Role != e.Role {
			v.doubt(now, e)
		}
	} else if d.ID != self && v.admits(&d.Info) && v.wants(&d.Info) && v.hearsay.Find(self, d.ID) == nil &&
		!v.graves.Refuses(now, &d) && v.hearsay.count(func(e *Entry) bool { return e.source == source }) < v.hearsayShare {
		v.ranking.insert(&v.hearsay, Entry{Descriptor: d, source: source})
		v.hurry(now)
	}
}

func (v *View) wants(info *peer.Info) bool {
	_, wanted := v.ranking.rank(info)
	return wanted
}

// Heard takes a peer's word about itself, from any message, over all that others have said.
func (v *View) Heard(now peer.Time, m *gossip.Message) {
	self, d := v.port.Self.ID, gossip.Descriptor{Info: m.From, Heard: now}
	switch e := v.members.Find(self, d.ID); {
	case m.Standing == gossip.Untested || m.Standing == gossip.Clone:
	case m.Standing == gossip.Guest || !v.admits(&d.Info):
		v.Drop(now, d.ID)
	case e != nil:
		differs := e.Info != d.Info
		*e = Entry{Descriptor: d, crowded: m.Crowded, answered: e.answered || m.Kind == v.Kind+1 && !m.Later}
		if m.Later {
			e.retryAt = now + v.port.Round
		}
		if differs {
			v.changed(now)
		}
	case m.Answers() || m.Kind == v.Kind && v.Kind != gossip.Finger && !v.graves.Has(d.ID):
		// One that asks as a neighbour is taken at its word, which spares both an exchange. Any other
		// must show that it can hear us, and so must one that has fallen silent before.
		v.merge(now, Entry{Descriptor: d, crowded: m.Crowded, answered: m.Kind == v.Kind+1 && !m.Later})
	default:
		v.Offer(now, d, d.ID)
	}
}

// merge makes a member of a peer, if it ranks among the best.
func (v *View) merge(now peer.Time, e Entry) {
	v.hearsay.remove(v.port.Self.ID, e.ID)
	if v.wants(&e.Info) {
		v.ranking.insert(&v.members, e)
		v.changed(now)
	}
}

func (v *View) changed(now peer.Time) {
	v.changes++
	if v.members.Find(v.port.Self.ID, v.differs) == nil {
		v.differs = 0
	}
	v.ranking.review(now)
	v.hearsay = slices.DeleteFunc(v.hearsay, func(e Entry) bool { return !v.wants(&e.Info) })
}

// Drop takes out a peer that is gone, or that does not belong.
func (v *View) Drop(now peer.Time, id ring.ID) {
	self := v.port.Self.ID
	if e := v.hearsay.Find(self, id); e != nil {
		v.port.Credit.Charge(now, e.source)
		v.hearsay.remove(self, id)
		v.graves.Add(id, now)
	}
	if e := v.members.Find(self, id); e != nil {
		if !e.silent { // or else the news is out already
			v.news(now)
		}
		v.members.remove(self, id)
		v.graves.Add(id, now)
		v.changed(now)
	}
}

// Doubt has a member asked for a sign of life.
func (v *View) Doubt(now peer.Time, id ring.ID) {
	if e := v.members.Find(v.port.Self.ID, id); e != nil {
		v.doubt(now, e)
	}
}

func (v *View) doubt(now peer.Time, e *Entry) {
	if e.tries == 0 {
		e.doubted = true
		v.hurry(now)
	}
}

// Refresh has the node speak to every member again, since what they know of it is out of date.
func (v *View) Refresh(now peer.Time) {
	v.Forgive()
	for i := range v.members {
		v.doubt(now, &v.members[i])
	}
}

// Forgive blames nobody for the requests in flight. It is for a node that has slept.
func (v *View) Forgive() {
	for _, t := range [...]Table{v.members, v.hearsay} {
		for i := range t {
			t[i].tries, t[i].silent = 0, false
		}
	}
}

// selectPeer picks the partner of the next exchange, if the view has reason to prefer one: a doubted member,
// the best hearsay that the node has the bytes to meet, or a member whose view is known to differ.
func (v *View) selectPeer(now peer.Time) (best *Entry, bestRank int, waiting bool) {
	self, spare := v.port.Self.ID, v.port.Spare(now)
	consider := func(e *Entry, rank int) {
		if best == nil || rank < bestRank || rank == bestRank && apart(self, e.ID) < apart(self, best.ID) {
			best, bestRank = e, rank
		}
	}
	for i := range v.members {
		if e := &v.members[i]; e.tries == 0 && e.doubted {
			consider(e, 0)
		} else if e.tries == 0 && e.ID == v.differs {
			consider(e, min(1, i, len(v.members)-1-i))
		}
	}
	for i := range v.hearsay {
		if e := &v.hearsay[i]; e.tries == 0 {
			if rank, _ := v.ranking.rank(&e.Info); v.ranking.affords(rank, spare) {
				consider(e, rank)
			}
			waiting = true
		}
	}
	return best, bestRank, waiting || best != nil
}

// stalest finds the member with the most staleness, of those not being asked.
func (v *View) stalest(staleness func(*Entry) peer.Time) (found *Entry) {
	for i := range v.members {
		if e := &v.members[i]; e.tries == 0 && (found == nil || staleness(e) > staleness(found)) {
			found = e
		}
	}
	return found
}

// apart is the distance between two positions, the shorter way round.
func apart(a, b ring.ID) uint64 { return min(a.DistanceTo(b), b.DistanceTo(a)) }
