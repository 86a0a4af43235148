package campus

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
)

// This file is a reader's dealings with the lenders that a home has named.

// follow asks those of a referral's lenders that are not sending already.
func (v *Visit) follow(now peer.Time, a answer) {
	lenders := []fetch.Referral{a.next}
	if !v.Private {
		lenders = append(lenders, a.spares...)
	}
	lenders = slices.DeleteFunc(lenders, func(l fetch.Referral) bool { return v.fetch.Borrows(l.ID) })
	v.served = len(lenders) == 0
	switch {
	case v.served:
	case v.setbacks > maxSetbacks:
		v.cross(now)
	case a.doubted && !v.Private:
		v.askAll(now, lenders, v.patience(now)/2)
	case len(lenders) > 1:
		v.askAll(now, lenders, v.patienceWith(now, a.next.ID))
	case lenders[0].Pass == 0:
		v.call(now, lenders[0].Contact, v.want(asDeputy, 0))
	default:
		v.call(now, lenders[0].Contact, v.want(asLender, lenders[0].Pass))
	}
}

// askAll asks several laptops at once, so that one which has left, or has dropped its copy, costs no time.
func (v *Visit) askAll(now peer.Time, lenders []fetch.Referral, patience time.Duration) {
	isCurrent, waiting := v.beginCall(), len(lenders)
	for _, l := range lenders {
		rpc.CallNear(v.Calls, now, l.Contact, rpc.Want, patience, v.want(asLender, l.Pass), func(now peer.Time, a answer, reply rpc.Reply) {
			switch {
			case !isCurrent():
				return
			case !reply.OK:
				v.noteLate(now, l.ID)
			case a.verdict != offered || reply.From.Campus != v.Self.Campus:
				v.noteBad(l.ID)
			default:
				v.take(now, reply.From.Contact, a, reply.RTT)
			}
			waiting--
			if waiting == 0 && isCurrent() {
				v.calling = false
				v.review(now)
			}
		})
	}
}

// take uses an offer, at the address from which it came: the one that was called may be out of this node's reach.
// The first in answer to a call replaces the sources so far, unless it is too slow to do alone.
func (v *Visit) take(now peer.Time, from peer.Contact, a answer, took time.Duration) {
	rtt := min(took, 2*v.Peers.OneWay(v.Self.Campus)) // the answer may have waited
	source := env.Source{Contact: from, Offer: a.offer, RTT: rtt, Campus: v.Self.Campus, Near: true, Patience: v.patienceWith(now, from.ID)}
	slow := a.offer.Engaged && !a.offer.Arriving && a.offer.Size > behindBy
	joins := v.fetch.Transferring() && (slow || v.wellServed)
	v.served, v.wellServed, v.pace.servedAt = true, v.wellServed || !slow, now
	if joins {
		v.fetch.BorrowToo(source, a.afar)
	} else {
		v.fetch.Borrow(now, source, a.afar)
	}
}

// review follows the last answer to a call. A home knows only of its own readers, so it is told, once,
// if the lenders are busy with others.
func (v *Visit) review(now peer.Time) {
	switch {
	case v.stage != onCampus:
	case !v.served:
		v.askHome(now, false)
	case !v.wellServed && !v.complained:
		v.complained = true
		v.askHome(now, true)
	}
}
