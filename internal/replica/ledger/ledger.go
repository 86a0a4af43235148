// Package ledger is the rule that decides when a put is accepted and when a key may be called absent,
// on keepers that come and go and that never agree on who they are.
//
// A slice's names live on the seats of a roster. A put needs the quorum q of one open roster.
// Not-found needs all but fewer than q seats of every roster that is not settled. So the two always
// meet, however the network is cut. Rosters are renewed without consensus: a new one is first written
// to q seats of an older one, just as a name is, and only then opened. A seat that learns of a newer
// open roster signs off, and hands its names on with its signature. A roster with fewer than q seats
// yet to sign off is settled: it can accept nothing more, and nobody has to ask it.
//
// It all rests on one duty of the caller: merge a node's ledger only after taking over its names.
// The idea of quorums that move is from RAMBO (Lynch and Shvartsman) and DynaStore (Aguilera et al.).
package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"driftwood/internal/ring"
)

// Seat is one node with one disk. The tag is drawn with the disk, so an emptied node is a stranger.
type Seat struct {
	ID  ring.ID
	Tag uint32
}

// RosterID orders rosters.
type RosterID struct {
	Generation uint32
	Lot        uint64 // random, for two clerks may propose the same generation
}

// Compare puts older rosters first.
func (id RosterID) Compare(other RosterID) int {
	return cmp.Or(cmp.Compare(id.Generation, other.Generation), cmp.Compare(id.Lot, other.Lot))
}

// Roster is an unchanging list of seats, and what is known of it, which only grows.
type Roster struct {
	RosterID
	Seats     []Seat // nil while a message has only referred to the roster
	Open      bool   // else it is only proposed
	SignedOff uint32 // a bit for each seat
	Waited    uint32 // seconds in which too many of its seats were missing
}

// SeatsForTwoCrashes is the smallest roster that still accepts names, and proves absence, with two seats gone.
const SeatsForTwoCrashes = 5

// Quorum is a third of the seats, so that puts go on after most have vanished, while not-found still
// tolerates six that are silent. Small rosters leave a put possible after two crashes.
func (r Roster) Quorum() int {
	switch n := len(r.Seats); {
	case n < 4:
		return 1
	case n == 4:
		return 2
	default:
		return min(max((n+1)/3, 3), 7)
	}
}

func (r Roster) signed(seat int) bool { return r.SignedOff&(1<<seat) != 0 }

func (r Roster) settled() bool {
	return r.Seats != nil && len(r.Seats)-bits.OnesCount32(r.SignedOff&(1<<len(r.Seats)-1)) < r.Quorum()
}

// maxSettled bounds the settled rosters that are remembered above a floor that is stuck. One that is
// forgotten may come back from a stale ledger, which costs doubt but never a wrong answer.
const maxSettled = 16

// Ledger is what a node knows of one slice's rosters. It is a value: methods return a changed copy.
// The zero Ledger knows nothing, and so accepts nothing and proves nothing.
type Ledger struct {
	Floor   uint32     // every roster of a lower generation is settled
	Rosters []Roster   // those not settled, oldest first
	Settled []RosterID // from the floor up, oldest first
}

// Found starts a ledger afresh, with one open roster that overrules all lower generations.
func Found(id RosterID, seats []Seat) Ledger {
	return Ledger{Floor: id.Generation, Rosters: []Roster{{RosterID: id, Seats: seats, Open: true}}}
}

// Empty reports whether the ledger knows no roster.
func (l Ledger) Empty() bool { return len(l.Rosters) == 0 }

// Newest is the last roster, open or proposed, or the zero Roster.
func (l Ledger) Newest() Roster {
	if l.Empty() {
		return Roster{}
	}
	return l.Rosters[len(l.Rosters)-1]
}

// NewestOpen is the last open roster, or the zero Roster.
func (l Ledger) NewestOpen() Roster {
	for _, r := range slices.Backward(l.Rosters) {
		if r.Open {
			return r
		}
	}
	return Roster{}
}

// Knows reports whether the ledger has the roster, unsettled.
func (l Ledger) Knows(id RosterID) bool {
	return slices.ContainsFunc(l.Rosters, func(r Roster) bool { return r.RosterID == id })
}

// Complete reports whether the seats of every roster are known.
func (l Ledger) Complete() bool {
	return !slices.ContainsFunc(l.Rosters, func(r Roster) bool { return r.Seats == nil })
}

// Equal reports whether merging would teach neither ledger anything.
func (l Ledger) Equal(other Ledger) bool {
	return l.Floor == other.Floor && slices.Equal(l.Settled, other.Settled) &&
		slices.EqualFunc(l.Rosters, other.Rosters, func(a, b Roster) bool {
			return a.RosterID == b.RosterID && a.Open == b.Open && a.SignedOff == b.SignedOff && a.Waited == b.Waited
		})
}

// possible reports whether an honest node could have the ledger. A roster is only ever left for a newer
// open one, so the newest open one is untouched. Merging keeps that so, and with it a way forward:
// either that roster accepts names, or so many of its seats are missing that it can be written off.
func (l Ledger) possible() bool {
	open := l.NewestOpen()
	if !open.Open {
		return l.Equal(Ledger{})
	}
	return !slices.ContainsFunc(l.Rosters, func(r Roster) bool { return r.SignedOff != 0 && r.Compare(open.RosterID) >= 0 }) &&
		!slices.ContainsFunc(l.Settled, func(id RosterID) bool { return id.Compare(open.RosterID) >= 0 })
}

// HasNewsFor reports whether other lacks a roster, has yet to hear that one is open, or knows of no sign-off
// from one that is settled. The rest can wait: whoever asks the seats hears each one's own sign-off. But those
// who had no seat must be told, or the news could die with a few nodes.
func (l Ledger) HasNewsFor(other Ledger) bool {
	return slices.ContainsFunc(l.Rosters, func(r Roster) bool {
		return !slices.ContainsFunc(other.Rosters, func(o Roster) bool { return o.RosterID == r.RosterID && o.Open == r.Open })
	}) || slices.ContainsFunc(other.Rosters, func(o Roster) bool { return o.SignedOff == 0 && !l.Knows(o.RosterID) })
}

// HasSettledSomeOf reports whether other still has a roster that this ledger, which has merged it, is done with.
func (l Ledger) HasSettledSomeOf(other Ledger) bool {
	return slices.ContainsFunc(other.Rosters, func(o Roster) bool { return !l.Knows(o.RosterID) })
}

// Merge returns all that either ledger knows.
func (l Ledger) Merge(other Ledger) Ledger {
	merged := Ledger{Floor: max(l.Floor, other.Floor), Settled: slices.Concat(l.Settled, other.Settled)}
	all := slices.Concat(l.Rosters, other.Rosters)
	slices.SortStableFunc(all, func(a, b Roster) int { return a.Compare(b.RosterID) })
	for _, r := range all {
		last := len(merged.Rosters) - 1
		if last < 0 || merged.Rosters[last].RosterID != r.RosterID {
			merged.Rosters = append(merged.Rosters, r)
			continue
		}
		m := &merged.Rosters[last]
		m.Open, m.SignedOff, m.Waited = m.Open || r.Open, m.SignedOff|r.SignedOff, max(m.Waited, r.Waited)
		if m.Seats == nil {
			m.Seats = r.Seats
		}
	}
	return merged.tidy()
}

// tidy settles what can be settled and raises the floor. The ledger must not share its lists.
func (l Ledger) tidy() Ledger {
	l.Rosters = slices.DeleteFunc(l.Rosters, func(r Roster) bool {
		if r.settled() {
			l.Settled = append(l.Settled, r.RosterID)
		}
		return r.Generation < l.Floor || slices.Contains(l.Settled, r.RosterID)
	})
	if !l.Empty() {
		l.Floor = l.Rosters[0].Generation
	}
	l.Settled = slices.DeleteFunc(l.Settled, func(id RosterID) bool { return id.Generation < l.Floor })
	slices.SortFunc(l.Settled, RosterID.Compare)
	l.Settled = slices.Compact(l.Settled)
	l.Settled = l.Settled[max(0, len(l.Settled)-maxSettled):]
	return l
}

// With adds a roster, or news of one.
func (l Ledger) With(r Roster) Ledger { return l.Merge(Ledger{Rosters: []Roster{r}}) }

// SignOff has a seat leave every roster that is older than an open one. Only a warm node may do so.
func (l Ledger) SignOff(seat Seat) Ledger {
	newest := l.NewestOpen().RosterID
	for _, r := range l.Rosters {
		if i := slices.Index(r.Seats, seat); i >= 0 && r.Compare(newest) < 0 && !r.signed(i) {
			r.SignedOff |= 1 << i
			l = l.With(r)
		}
	}
	return l
}

// Sitting returns the seats that have yet to sign off some roster, the newest roster's first.
func (l Ledger) Sitting() (seats []Seat) {
	for _, r := range slices.Backward(l.Rosters) {
		for i, seat := range r.Seats {
			if !r.signed(i) && !slices.Contains(seats, seat) {
				seats = append(seats, seat)
			}
		}
	}
	return seats
}

// Seats reports whether seat has yet to sign off some roster.
func (l Ledger) Seats(seat Seat) bool {
	return slices.ContainsFunc(l.Rosters, func(r Roster) bool {
		i := slices.Index(r.Seats, seat)
		return i >= 0 && !r.signed(i)
	})
}
