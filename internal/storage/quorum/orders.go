package quorum

import (
	"slices"

	"driftwood/internal/ring"
)

// Orders is the operator's word, as far as one node has heard it. Whoever counts votes goes by its own.
// The zero value has none.
type Orders struct {
	Gone    WriteOffs
	Revoked map[ring.ID]bool
	// Vouched is the runs, by their incarnations, that started on their machines' own latest disks. No other run has
	// the same incarnation, not even one that starts from the same image. So a vouch says nothing of any later reboot.
	Vouched map[uint32]bool
	// Standing says that no disk is ever restored, so that every heir may record keys and back proposals.
	// Its word proves no absence until a leader has called up the former keepers, and then vouches for it: see History.Vouched.
	Standing bool
	// Replaced is the date of the latest write-off that may replace a lost quorum of this partition: see roll.go.
	Replaced int64

	allVouched bool // to see what a vouch would change
}

// standIns returns those of some silent members of c that count as agreeing to a successor, because they are written off.
// If they are a quorum, they may have agreed to another of which nobody here knows.
func (o Orders) standIns(c Config, silent Set) Set {
	gone := o.Gone.Among(c) & silent
	if gone != 0 && o.Replaced <= c.AsOf && c.rule().quorum(gone) {
		return 0
	}
	return gone
}

// vouchesFor reports whether a run may stand for the member of c in some place. None may for one that is written off.
func (o Orders) vouchesFor(run uint32, c Config, place int) bool {
	return (o.allVouched || o.Vouched[run]) && !o.Gone.Among(c).has(place) && !c.GivenUp.has(place)
}

// MayVouchFor reports whether a run is not vouched for yet, and its machine has not been written off since.
// A node may get the vouch before that write-off.
func (o Orders) MayVouchFor(run Reboot) bool {
	writtenOff := o.Gone[run.ID] > run.AsOf
	if run.StandsFor > 0 {
		writtenOff = o.Gone.since(run.AsOf) >= int(run.StandsFor)
	}
	return !writtenOff && !o.Vouched[run.Incarnation]
}

// WriteOffs is the operator's word on machines that are gone or were restored: the date of the latest order that names each.
type WriteOffs map[ring.ID]int64

// Among returns the members of a configuration that are written off. Any machine may be in one that is Nameless.
func (w WriteOffs) Among(c Config) Set {
	switch {
	case len(w) == 0:
		return 0
	case c.Nameless:
		return 1<<min(w.since(c.AsOf), len(c.Members)) - 1
	}
	return c.where(func(m Member) bool { return w[m.ID] > c.AsOf })
}

// since counts the machines that were written off after a date.
func (w WriteOffs) since(asOf int64) (count int) {
	for _, date := range w {
		if date > asOf {
			count++
		}
	}
	return count
}

// WereQuorum reports whether the members that are written off could have recorded a key by themselves.
func (w WriteOffs) WereQuorum(c Config) bool { return c.rule().quorum(w.Among(c)) }

// vouched counts the hand-offs of heirs that are vouched for as the members' own.
func (c Config) vouched(o Orders) Config {
	var members Set
	for i := range c.Members {
		if c.Inherited.has(i) && o.vouchesFor(c.heir(i), c, i) {
			members |= 1 << i
		}
	}
	return c.merge(Config{HandedOff: members})
}

// Vouched counts the hand-offs of the heirs that some orders vouch for.
func (h History) Vouched(o Orders) History {
	return h.superseded(func(c Config) Config { return c.vouched(o) })
}

// AwaitsVouch reports whether a vouch for the heirs that have handed off would retire some configuration.
func (h History) AwaitsVouch(o Orders) bool {
	o.allVouched = true
	return len(h.Vouched(o).Active) < len(h.Active)
}

// WriteOff stops waiting for the machines that the operator has given up. That leaves a gap for ever if they may have known
// what nobody else does. It waits until only the revoked are pending besides: any other may know of a successor that they never saw.
// Where there is such a gap already, it does not wait for the former disks of any voters either.
func (h History) WriteOff(o Orders, voters ...Member) History {
	forEver := false
	isMute := func(m Member) bool {
		emptied := slices.ContainsFunc(voters, func(now Member) bool { return now.ID == m.ID && !now.ActsFor(m) })
		return o.Revoked[m.ID] || emptied && h.WrittenOff
	}
	h = h.superseded(func(c Config) Config {
		named := o.Gone.Among(c) &^ c.HandedOff
		others := c.pending() &^ named
		if others&^c.where(isMute) != 0 {
			return c
		}
		if c.rule().quorum(named) || h.WrittenOff {
			forEver, named = true, named|others
		}
		return c.merge(Config{GivenUp: named})
	})
	if forEver {
		h = h.Merge(History{WrittenOff: true})
	}
	return h
}
