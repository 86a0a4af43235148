package quorum

import (
	"slices"

	"driftwood/internal/ring"
)

// Covered asks much of a read, so that a write needs only a quorum. These two are the other way round:
// a key that Pervades is known to a voter of every Quorate tally that is asked for afterwards.

// Pervades reports whether no quorum is left without one of the voters that know a key.
// One that has never heard of a configuration does not count in it, since it could not know that it must keep the key.
func (t *Tally) Pervades(knowers []ring.ID) bool {
	return t.Covered() && !slices.ContainsFunc(t.History.Active, func(c Config) bool {
		isNoUse := func(v Vote) bool {
			return !slices.Contains(knowers, v.ID) || c.Open && !v.History.Knows(c.ConfigID) && c.Epoch >= v.History.Floor
		}
		those := Tally{Orders: t.Orders, votes: slices.DeleteFunc(slices.Clone(t.votes), isNoUse)}
		c = those.heard(c)
		return !c.retired() && !c.Settled()
	})
}

// Quorate reports whether a quorum of every configuration has voted or handed off, and there is no gap.
func (t *Tally) Quorate() bool {
	return t.Recorded() && t.History.Complete() && t.Gap() == NoGap && !slices.ContainsFunc(t.History.Active, func(c Config) bool {
		c = t.heard(c)
		return !c.retired() && !c.rule().quorum(c.HandedOff)
	})
}
