package ledger

import "slices"

// A Fence is all that a node keeps of a slice whose ledger and names it has dropped: a generation above
// every roster in which it had a seat. It may have promised those rosters names that it no longer has.
// A seat is only ever counted for a roster that it knows, so its own ledger tells it which they are.
type Fence uint32

// Equal reports whether both are the same.
func (f Fence) Equal(other Fence) bool { return f == other }

// Admits reports whether the node may be warm again with this ledger. Whoever hears it then also hears
// that those rosters are settled, and with the ledger the node has taken over all of their names.
func (f Fence) Admits(l Ledger) bool { return l.Floor >= uint32(f) }

// Release reports whether a seat may drop the ledger, and behind which fence. It must have signed off
// all of its rosters, and they must be of lower generations than an open one, or no ledger might ever pass the fence.
func (l Ledger) Release(seat Seat) (fence Fence, free bool) {
	open := l.NewestOpen().Generation
	sat := func(r Roster) bool { return r.Generation >= open && slices.Contains(r.Seats, seat) }
	mayHaveSat := func(settled RosterID) bool { return settled.Generation >= open }
	return Fence(open), !l.Seats(seat) && !slices.ContainsFunc(l.Rosters, sat) && !slices.ContainsFunc(l.Settled, mayHaveSat)
}
