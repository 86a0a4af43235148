package tman

import (
	"cmp"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// This file is how a view meets a stranger that is not of rank zero: only if both have room for the handshake.
//
// While a fleet grows a hundredfold, a view has five times as many members as it keeps, which no minute has room for. So a node
// that is arriving meets them as the least urgent of work. If its view Trusts, it lists the rest unmet once they have answered a tap.
// Such a member is asked like any other as soon as it is the nearest, or another view lacks it, so a lie does not last.

// stayAway is how long a view leaves a stranger alone for which there was no room.
const stayAway = 15 * time.Second

// fewFingers may all die at once.
const fewFingers = 8

// announceAfter is how long a new view takes to find out who has no room for it.
const announceAfter = time.Second

func (v *View) takesOnTrust(now peer.Time, e *Entry) bool {
	return v.Trusts && e.vouched && v.port.Arriving(now)
}

// terms are the priorities for which this node and a stranger must have room, to meet.
func (v *View) terms(now peer.Time, e *Entry) (own, theirs upkeep.Priority) {
	canWait := e.unmet || v.takesOnTrust(now, e) || v.Kind == gossip.Ring && v.port.Arriving(now)
	if canWait && v.port.IsStranger(now, e.Contact) {
		return upkeep.Routine, upkeep.Routine
	}
	if v.Kind == gossip.Finger && v.port.Standing == gossip.Guest && len(v.members) < fewFingers { // it has no other peers
		return v.Priority, upkeep.Ring
	}
	return v.Priority, v.Imposes
}

func (v *View) haveRoom(now peer.Time, e *Entry) bool {
	own, theirs := v.terms(now, e)
	c := v.port.Ceiling
	return own == upkeep.Ring || c.Welcomes(now, e.ID, theirs) && c.Fits(now, own, upkeep.FirstContact)
}

// mayApproach reports whether a peer that the view has yet to meet may be tapped or asked.
func (v *View) mayApproach(now peer.Time, e *Entry) bool {
	return now >= e.awayUntil && (!e.unmet && v.takesOnTrust(now, e) || v.haveRoom(now, e))
}

// announce has word of the node passed along both sides of the view, since some have not met it.
func (v *View) announce(now peer.Time) {
	if now < v.announceAt || v.announceAt == 0 || len(v.members) == 0 {
		return
	}
	v.announceAt = 0
	self := gossip.Descriptor{Info: v.port.Self, Heard: now}
	v.passOn(now, &v.members[0], self)
	v.passOn(now, &v.members[len(v.members)-1], self)
}

// TakeArrival takes word of a newcomer from a member, and passes it on away from that.
func (v *View) TakeArrival(now peer.Time, m *gossip.Message) {
	self, named := v.port.Self.ID, gossip.ReadDescriptors(&m.Body, now, 1)
	if !m.Body.OK() || len(named) == 0 || len(v.members) == 0 || !v.wants(&named[0].Info) {
		return
	}
	d, next := named[0], &v.members[0]
	if self.DistanceTo(d.ID) < d.ID.DistanceTo(self) {
		next = &v.members[len(v.members)-1]
	}
	if apart(d.ID, next.ID) > apart(d.ID, self) {
		v.passOn(now, next, d)
	}
	v.Offer(now, d, m.From.ID)
}

func (v *View) passOn(now peer.Time, to *Entry, d gossip.Descriptor) {
	v.port.Send(now, to.Contact, gossip.Arrival, func(w *wire.Writer) { gossip.WriteDescriptors(w, now, []gossip.Descriptor{d}) })
}

// mustTap reports whether a peer is asked for leave before it is met.
func (v *View) mustTap(now peer.Time, e *Entry) bool {
	_, theirs := v.terms(now, e)
	return theirs > upkeep.Ring && v.port.IsStranger(now, e.Contact)
}

func (v *View) tap(now peer.Time, e *Entry) {
	id := e.ID
	_, theirs := v.terms(now, e)
	v.port.Tap(now, e.Addr, v.Kind, theirs, nil, func(now peer.Time, answer gossip.TapAnswer) { v.tapped(now, id, answer) })
}

func (v *View) tapped(now peer.Time, id ring.ID, answer gossip.TapAnswer) {
	e := cmp.Or(v.hearsay.Find(v.port.Self.ID, id), v.members.Find(v.port.Self.ID, id))
	if e == nil || !e.tapping {
		return
	}
	e.tapping, e.tries, e.silent = false, 0, false
	if v.Kind == gossip.Keeper && !answer.Keeper { // it has resigned, which is no fault of whoever named it
		v.hearsay.remove(v.port.Self.ID, id)
		v.graves.Add(id, now)
		v.Drop(now, id)
		return
	}
	if answer.LetIn && v.haveRoom(now, e) {
		v.ask(now, e)
		return
	}
	// The second wait is longer, since room comes back a minute after it was spent.
	wait := stayAway
	if e.awayUntil != 0 {
		wait *= 2
	}
	switch e.awayUntil = now + wait; {
	case v.Kind == gossip.Finger: // another will do as well
		v.hearsay.remove(v.port.Self.ID, id)
	case !e.unmet && v.takesOnTrust(now, e):
		e.unmet = true
		if !v.announced {
			v.announced, v.announceAt = true, now+announceAfter
		}
		v.merge(now, *e)
	}
}
