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
//   - Exchanges come faster while there is somebody to meet or to check on, up to a fixed bound,
//     and ever more slowly while nothing changes, as in Trickle (RFC 6206).
package tman

import (
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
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
	// Placed reports whether the peers of rank zero have once been found. Until then the others are probably the wrong ones.
	Placed() bool
	// idlePeer is the member to ask when there is no news.
	idlePeer(now peer.Time) *Entry
	// summarise writes a request, and answer reads it and picks the peers that the asker lacks, the best first.
	summarise(now peer.Time, w *wire.Writer)
	answer(now peer.Time, m *gossip.Message, known []Table) []gossip.Descriptor
}

// Shape is the constants of a view.
type Shape struct {
	Kind gossip.Kind // of its requests
	// Admits, if set, picks out the members of the network that the view is of.
	Admits func(peer.Info) bool
	// Calm is the most exchanges that it begins in a round with nobody to meet or to check on.
	Calm float64
	// Sweep paces those with the members that have been unheard for longest. The watch on the successor never slows.
	Sweep gossip.Trickle
	// A new peer costs a handshake. Besides those of rank zero, the view meets Burst of them at once and then
	// Meets in a round, while the node's ceiling has room at this Priority.
	// At the highest it does not stop without room, but keeps to the calm pace.
	Burst, Meets float64
	Priority     upkeep.Priority
	// Imposes is the priority for which the other side must have room, for such a meeting or a sweep.
	Imposes upkeep.Priority
	// While more than Backlog peers wait to be met, a meeting asks only for a sign of life. With zero it always asks for more.
	Backlog int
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
	// MeetFrom is a time before which it meets no stranger but those of rank zero.
	MeetFrom peer.Time

	ranking ranking
	port    *gossip.Port
	host    Host
	graves  gossip.Tombstones

	members, hearsay Table
	changes          uint64
	hearsayShare     int // how much of the hearsay may come from one member: a whole reply

	meetings           peer.Allowance
	calmAt, nextAt     peer.Time // of its next calm exchange, and of its next step
	outOfTurnAt        peer.Time // before which no calm exchange is brought forward again
	restsUntil         peer.Time // it begins no exchange before, whatever the news
	stirredAt, sweepAt peer.Time // when it last had news, and when it next asks its stalest member
}

func newView(now peer.Time, shape Shape, r ranking, share int, port *gossip.Port, host Host) View {
	meetings := peer.Allowance{Burst: shape.Burst, Rate: shape.Meets / port.Round.Seconds()}
	return View{Shape: shape, ranking: r, port: port, host: host, hearsayShare: share, meetings: meetings, calmAt: now, nextAt: now, outOfTurnAt: now, restsUntil: now, stirredAt: now}
}

// Members lists the peers that have spoken for themselves. It is good until the next call, and not to be changed.
func (v *View) Members() Table { return v.members }

// Hearsay lists the peers that the view has yet to meet, on the same terms.
func (v *View) Hearsay() Table { return v.hearsay }

// Changes grows whenever the members do.
func (v *View) Changes() uint64 { return v.changes }

// Busy reports whether the view has hearsay or doubts that it has yet to ask about, or to get a first answer to.
func (v *View) Busy() bool {
	return slices.ContainsFunc(v.hearsay, func(e Entry) bool { return !e.Missed() }) ||
		slices.ContainsFunc(v.members, func(e Entry) bool { return e.doubted })
}

func (v *View) admits(info *peer.Info) bool { return v.Admits == nil || v.Admits(*info) }

// Offer ranks a peer that somebody has spoken of.
func (v *View) Offer(now peer.Time, d gossip.Descriptor, from ring.ID) {
	self, source := v.port.Self.ID, gossip.SourceOf(from)
	if e := v.members.Find(self, d.ID); e != nil {
		// Of a peer's two addresses all views settle on the IPv4 one. Else each would follow the other's word for ever.
		mayHaveMoved := d.Addr != e.Addr && (d.Addr.Addr().Is4() || !e.Addr.Addr().Is4())
		if d.Heard > e.Heard && mayHaveMoved && v.port.Affords(now, upkeep.Ring) {
			// It may have moved. If so it will answer there, and its own word will say so.
			v.port.Credit.Charge(now, source)
			v.port.Send(now, d.Contact, v.Kind, nil)
		} else if d.Heard > e.Heard && d.Role != e.Role {
			v.doubt(now, e)
		}
	} else if d.ID != self && v.admits(&d.Info) && v.wants(&d.Info) && v.hearsay.Find(self, d.ID) == nil &&
		(v.doubtsGraves(now) || !v.graves.Refuses(now, &d)) &&
		v.hearsay.count(func(e *Entry) bool { return e.source == source }) < v.hearsayShare {
		v.ranking.insert(&v.hearsay, Entry{Descriptor: d, source: source})
		v.hurry(now)
	}
}

// doubtsGraves reports whether the ring's view may have given up on the living. One of them may be the successor.
func (v *View) doubtsGraves(now peer.Time) bool {
	return v.Kind == gossip.Ring && v.port.LinkLoss.Heavy(now)
}

func (v *View) wants(info *peer.Info) bool {
	_, wanted := v.ranking.rank(info)
	return wanted
}

// Heard takes a peer's word about itself, from any message, over all that others have said.
func (v *View) Heard(now peer.Time, m *gossip.Message) {
	heard := Entry{Descriptor: gossip.Descriptor{Info: m.From, Heard: now}, crowded: m.Crowded, lent: m.Crowded, answered: m.Kind == v.Kind+1}
	for _, t := range [...]Table{v.members, v.hearsay} {
		if e := t.Find(v.port.Self.ID, heard.ID); e != nil && e.tries > 0 && heard.Campus != v.port.Self.Campus {
			// A peer that misses requests is often heard by one of its own first, and must count all the same.
			if missed := e.Missed() || !heard.answered && now-e.askedAt > v.port.Patience(e.Campus); missed || heard.answered {
				v.port.Loss.Note(now, missed)
				if !m.Restarting {
					v.port.LinkLoss.Note(now, missed)
				}
			}
		}
	}
	switch e := v.members.Find(v.port.Self.ID, heard.ID); {
	case m.Standing == gossip.Untested || m.Standing == gossip.Clone:
	case m.Standing == gossip.Guest || !v.admits(&heard.Info):
		v.Drop(now, heard.ID)
	case e != nil:
		if e.accused && !v.port.Loss.Heavy(now) {
			v.port.Credit.Charge(now, e.source)
		}
		if e.Addr.Addr().Is4() && !heard.Addr.Addr().Is4() && e.tries == 0 { // it has both, unless a request to that one is unanswered
			heard.Addr = e.Addr
		}
		differs := e.Info != heard.Info
		heard.askedAt, heard.doubted, heard.answered = e.askedAt, e.doubted, e.answered || heard.answered
		if *e = heard; differs {
			v.changed(now)
		}
		if m.Kind == v.Kind+1 && len(v.hearsay) > 0 { // the hearsay may have waited for this answer
			v.hurry(now)
		}
	case m.Answers() || m.Kind == v.Kind && v.Kind != gossip.Finger && (m.Restarting || v.doubtsGraves(now) || !v.graves.Has(heard.ID)):
		// One that asks as a neighbour is taken at its word, which spares both an exchange. Any other
		// must show that it can hear us, and so must a process that has fallen silent before.
		v.merge(now, heard)
	default:
		v.Offer(now, heard.Descriptor, heard.ID)
	}
}

// merge makes a member of a peer, if it ranks among the best.
func (v *View) merge(now peer.Time, e Entry) {
	if v.hearsay.remove(v.port.Self.ID, e.ID) {
		v.hurry(now)
	}
	if v.wants(&e.Info) {
		v.ranking.insert(&v.members, e)
		v.changed(now)
	}
}

func (v *View) changed(now peer.Time) {
	v.changes++
	v.Stir(now)
	v.ranking.review(now)
	v.hearsay = slices.DeleteFunc(v.hearsay, func(e Entry) bool { return !v.wants(&e.Info) })
}

// Stir ends the view's quiet, since where one thing has changed more may have.
func (v *View) Stir(now peer.Time) {
	v.stirredAt, v.sweepAt = now, now
	v.nextAt = min(v.nextAt, max(now, v.calmAt, v.restsUntil))
	v.port.WakeAt(v.nextAt)
}

// Drop takes out a peer that is gone, or that does not belong.
func (v *View) Drop(now peer.Time, id ring.ID) {
	self := v.port.Self.ID
	if e := v.hearsay.Find(self, id); e != nil {
		if !v.port.Loss.Heavy(now) {
			v.port.Credit.Charge(now, e.source)
		}
		v.hearsay.remove(self, id)
		v.graves.Add(id, now)
		v.hurry(now)
	}
	if v.members.remove(self, id) {
		v.graves.Add(id, now)
		v.changed(now)
		v.askOutOfTurn(now) // somebody may know who should have the place
		v.hurry(now)
	}
}

// Doubt has a member asked for a sign of life.
func (v *View) Doubt(now peer.Time, id ring.ID) {
	if e := v.members.Find(v.port.Self.ID, id); e != nil {
		v.doubt(now, e)
	}
}

func (v *View) doubt(now peer.Time, e *Entry) {
	if e.tries == 0 && !e.doubted {
		e.doubted = true
		v.hurry(now)
	}
}

// Refresh has the node speak to every member again, since what they know of it is out of date.
func (v *View) Refresh(now peer.Time) {
	v.Forgive()
	v.doubtAll(now)
}

func (v *View) doubtAll(now peer.Time) {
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

// selectPeer picks the partner of the next exchange, if the view has reason to prefer one: the nearest of the members
// in doubt and the hearsay of rank zero, or else the best of the other hearsay, if it may meet that.
func (v *View) selectPeer(now peer.Time) (best *Entry, bestRank int) {
	self, placed := v.port.Self.ID, v.ranking.Placed()
	consider := func(e *Entry, rank int) {
		if best == nil || rank < bestRank || rank == bestRank && e.goesBefore(best, self) {
			best, bestRank = e, rank
		}
	}
	for i := range v.members {
		if v.members[i].doubted {
			consider(&v.members[i], 0)
		}
	}
	// On the way to its place a view asks one peer at a time, since the answer will name better ones.
	if !placed && slices.ContainsFunc(v.hearsay, func(e Entry) bool { return e.tries == 1 }) {
		return best, bestRank
	}
	hasTurn := placed && v.meetings.Allows(now)
	for i := range v.hearsay {
		e := &v.hearsay[i]
		rank, _ := v.ranking.rank(&e.Info)
		if e.tries == 0 && (rank == 0 || hasTurn && v.mayMeet(now, e)) {
			consider(e, rank)
		}
	}
	return best, bestRank
}

// goesBefore puts the nearer peer first, unless a notice has named only the other. That is more than a summary's lack of it,
// and an overloaded node asks only one member in a round.
func (e *Entry) goesBefore(other *Entry, self ring.ID) bool {
	if e.accused != other.accused {
		return e.accused
	}
	return apart(self, e.ID) < apart(self, other.ID)
}

// stalest finds the member with the most staleness, of those not being asked. That can wait in an overload, and
// while either of the two has no room.
func (v *View) stalest(now peer.Time, staleness func(*Entry) peer.Time) (found *Entry) {
	if now < v.sweepAt || !v.port.Affords(now, v.Priority) {
		return nil
	}
	v.sweepAt = now + v.Sweep.Pause(now-v.stirredAt)
	if now-v.stirredAt > 2*v.port.Round && !v.port.Affords(now, upkeep.Routine) { // bytes are short, and the last found nothing
		v.sweepAt = max(v.sweepAt, now+v.Sweep.Longest/2)
	}
	for i := range v.members {
		e := &v.members[i]
		idle := e.tries == 0 && v.port.Ceiling.Welcomes(now, e.ID, v.Imposes) && !v.port.Spares(now, e.ID)
		if idle && (found == nil || staleness(e) > staleness(found)) {
			found = e
		}
	}
	return found
}

// apart is the distance between two positions, the shorter way round.
func apart(a, b ring.ID) uint64 { return min(a.DistanceTo(b), b.DistanceTo(a)) }
