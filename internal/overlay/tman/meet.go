package tman

import (
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

// This file is how a view meets a peer that is not of rank zero: only if both have room for that. A stranger is tapped to find out.
// A view of the highest priority waits for neither, since storage pays more for a hole in it than the meeting costs.

const (
	// stayAway is how long a view leaves a stranger alone that has no room for it.
	stayAway = 20 * time.Second
	// fewFingers may all die at once.
	fewFingers = 8
)

// terms are the priorities for which this node and a peer must have room, to meet.
func (v *View) terms(now peer.Time, e *Entry) (own, theirs upkeep.Priority) {
	switch {
	case v.Kind == gossip.Ring && v.port.Arriving(now) && v.port.IsStranger(now, e.Contact): // newcomers may soon push it out
		return upkeep.Routine, upkeep.Routine
	case v.Kind == gossip.Finger && v.port.Standing == gossip.Guest && len(v.members) < fewFingers: // a guest has no other peers
		return v.Priority, upkeep.Ring
	}
	return v.Priority, v.Imposes
}

func (v *View) mayMeet(now peer.Time, e *Entry) bool {
	if now < e.awayUntil || now < v.MeetFrom && !v.port.Peers.Met(now, e.Contact) {
		return false
	}
	own, theirs := v.terms(now, e)
	return own == upkeep.Ring || v.port.Ceiling.Fits(now, own, upkeep.FirstContact) && v.port.Ceiling.Welcomes(now, e.ID, theirs)
}

func (v *View) mustTap(now peer.Time, e *Entry) bool {
	_, theirs := v.terms(now, e)
	return theirs > upkeep.Ring && v.port.IsStranger(now, e.Contact)
}

func (v *View) tap(now peer.Time, e *Entry) {
	id := e.ID
	_, theirs := v.terms(now, e)
	v.port.Tap(now, e.Addr, v.Kind, theirs, nil, func(now peer.Time, answer gossip.TapAnswer) { v.tapped(now, id, answer.LetIn) })
}

func (v *View) tapped(now peer.Time, id ring.ID, letIn bool) {
	e := v.hearsay.Find(v.port.Self.ID, id)
	if e == nil || !e.tapping {
		return
	}
	e.tapping, e.tries = false, 0
	switch {
	case letIn:
		v.ask(now, e)
	case v.Kind == gossip.Finger: // another will do as well
		v.hearsay.remove(v.port.Self.ID, id)
	default:
		e.awayUntil = now + stayAway
	}
}
