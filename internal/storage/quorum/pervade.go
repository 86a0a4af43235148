package quorum

import (
	"slices"

	"driftwood/internal/ring"
)

// Covered asks much of a read, so that a write needs only a quorum. These two are the other way round:
// a key that Pervades is known to a voter of every Quorate tally that is asked for afterwards.

// Pervades reports whether no quorum is left without one of the voters that know a key.
func (t *Tally) Pervades(knowers []ring.ID) bool {
	current := t.History.Current()
	those := Tally{Orders: t.Orders, History: t.History}
	for _, v := range t.votes {
		if slices.Contains(knowers, v.ID) && v.serves(current) {
			those.Add(v)
		}
	}
	return those.Covered()
}

// Quorate reports whether a quorum of every configuration has voted or handed off, and there is no gap.
func (t *Tally) Quorate() bool {
	return t.Recorded() && t.History.Complete() && t.Gap() == NoGap && !slices.ContainsFunc(t.History.Active, func(c Config) bool {
		c = t.heard(c)
		return !c.retired() && !c.rule().quorum(c.HandedOff)
	})
}
