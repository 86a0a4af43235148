package ledger

import (
	"maps"
	"slices"
)

// Standing is a node's own account of a slice.
type Standing struct {
	Ledger Ledger
	// Warm says that the node has caught up since it started. Until then its disk may be an old copy
	// that has forgotten what it promised, and its word counts for nothing.
	Warm bool
}

// Equal reports whether both say the same.
func (s Standing) Equal(other Standing) bool {
	return s.Warm == other.Warm && s.Ledger.Equal(other.Ledger)
}

// Witnesses are the nodes that answered about a slice. The verdicts below are those of a ledger into
// which all of theirs have been merged.
type Witnesses map[Seat]Standing

// Accepts reports whether a name is safe with these witnesses, each of which synced it before it read
// its ledger: they are a quorum of an open roster that they have not left.
func (l Ledger) Accepts(witnesses Witnesses) bool {
	return slices.ContainsFunc(l.Rosters, func(r Roster) bool {
		return r.backedBy(witnesses, func(Standing) bool { return true })
	})
}

// Acknowledges is Accepts for a put. A roster of one or two must not speak alone, for it may be that of
// a founder that has come back with an empty disk.
func (l Ledger) Acknowledges(witnesses Witnesses) bool {
	return l.Accepts(witnesses) && (len(l.NewestOpen().Seats) >= minWitnesses || witnesses.enough())
}

// AcceptButForOne reports whether the witnesses would accept a name if one of them had not answered.
// That is as safe as the loss of its reply, and so no one forged ledger can overrule the rest.
func (w Witnesses) AcceptButForOne() bool {
	for doubted := range w {
		others, merged := maps.Clone(w), Ledger{}
		delete(others, doubted)
		for _, s := range others {
			merged = merged.Merge(s.Ledger)
		}
		if merged.Acknowledges(others) {
			return true
		}
	}
	return false
}

// MayOpen reports whether an older roster has accepted a proposal as it would a name. Whoever then
// consults or settles the older one is bound to hear of it.
func (l Ledger) MayOpen(proposal RosterID, witnesses Witnesses) bool {
	return slices.ContainsFunc(l.Rosters, func(r Roster) bool {
		return r.Compare(proposal) < 0 && r.backedBy(witnesses, func(s Standing) bool { return s.Ledger.Knows(proposal) })
	})
}

func (r Roster) backedBy(witnesses Witnesses, counts func(Standing) bool) bool {
	backers := 0
	for i, seat := range r.Seats {
		s := witnesses[seat]
		// A seat that knows a newer open roster has left this one. One that has never heard of it could
		// not know, later, that it must keep the name (see Fence).
		left := r.signed(i) || s.Ledger.NewestOpen().Compare(r.RosterID) > 0
		if s.Warm && !left && s.Ledger.Knows(r.RosterID) && counts(s) {
			backers++
		}
	}
	return r.Open && backers >= r.Quorum()
}

// minWitnesses keeps one or two nodes from proving anything by themselves: a founder that comes back
// with an empty disk, or a liar with a ledger of its own making.
const minWitnesses = 3

func (w Witnesses) enough() bool {
	warm := 0
	for _, s := range w {
		if s.Warm {
			warm++
		}
	}
	return warm >= minWitnesses
}

// Covered reports whether every name that was accepted before the witnesses were asked is known to
// one of them. Only then does their not knowing a name mean "not found".
func (l Ledger) Covered(witnesses Witnesses) bool {
	return witnesses.enough() && l.NewestOpen().Open && l.Complete() && len(l.Unaccounted(witnesses)) == 0
}

// Unaccounted returns the rosters in which a whole quorum has neither answered nor signed off.
func (l Ledger) Unaccounted(witnesses Witnesses) (rosters []Roster) {
	for _, r := range l.Rosters {
		missing := 0
		for i, seat := range r.Seats {
			if !r.signed(i) && !witnesses[seat].Warm {
				missing++
			}
		}
		if missing >= r.Quorum() {
			rosters = append(rosters, r)
		}
	}
	return rosters
}

// Recalled reports whether over half of the newest open roster answered, warm or not. That is how a
// slice warms up again after all of its keepers have restarted.
func (l Ledger) Recalled(witnesses Witnesses) bool {
	seats, heard := l.NewestOpen().Seats, 0
	for _, seat := range seats {
		if _, answered := witnesses[seat]; answered {
			heard++
		}
	}
	return 2*heard > len(seats)
}
