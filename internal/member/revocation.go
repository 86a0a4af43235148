package member

import (
	"slices"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// A revocation of readers need not outlive their credentials, but no clock may decide when it is over: one that is behind
// would take the credential again. So it is a Lapse that ends it, and the same order makes those credentials void
// whatever the time is. A node that has either order refuses the member.

// Revocation is the order, not yet signed, to expel a member.
func Revocation(id ring.ID) Order { return RevocationsOf([]ring.ID{id}, NeverExpires)[0] }

// RevocationsOf are the orders, not yet signed, to expel some members. Unless ends is NeverExpires,
// they must all be readers, and none may have or ever get a credential that expires later.
func RevocationsOf(ids []ring.ID, ends Expiry) (orders []Order) {
	for some := range slices.Chunk(ids, MaxNamed) {
		var w wire.Writer
		for _, id := range some {
			w.U64(uint64(id))
		}
		if ends != NeverExpires {
			w.U32(uint32(ends))
		}
		orders = append(orders, Order{Kind: Revoke, subject: string(w)})
	}
	return orders
}

// LapseAt is the Lapse, not yet signed, of the readers' credentials that expire at that time or before.
func LapseAt(end Expiry) Order {
	var w wire.Writer
	w.U32(uint32(end))
	return Order{Kind: Lapse, subject: string(w)}
}

// Ends is the time that a Lapse names, or that a revocation of readers lasts until. It is NeverExpires for any other order.
func (o Order) Ends() Expiry {
	if o.Kind != Revoke && o.Kind != Lapse || len(o.subject)%8 != 4 {
		return NeverExpires
	}
	return Expiry(wire.NewReader([]byte(o.subject[len(o.subject)-4:])).U32())
}

// IsEndedBy reports whether the Lapse that names a time makes an order needless.
func (o Order) IsEndedBy(lapsed Expiry) bool {
	return o.Ends().IsBy(lapsed) && (o.Kind != Lapse || o.Ends() != lapsed)
}

// IsBy reports whether e comes no later than a time. NeverExpires, as either, says that it does not.
func (e Expiry) IsBy(end Expiry) bool { return e != NeverExpires && e <= end }

// IsReader reports whether the member may do nothing but read, so that nothing outlasts its credential.
func (t Terms) IsReader() bool { return !t.MayPublish && !t.MayStore }

// HasLapsed reports whether the Lapse that names a time makes these terms void.
func (t Terms) HasLapsed(lapsed Expiry) bool { return t.IsReader() && t.Expires.IsBy(lapsed) }
