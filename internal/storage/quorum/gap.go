package quorum

import (
	"cmp"
	"slices"
)

// Gaps is why a history, though it goes on recording keys, cannot prove one absent: it has retired a configuration
// that may have recorded keys of which nobody has told. The marks travel with the news of that retirement.
type Gaps struct {
	// WrittenOff says that the operator has given up machines that were a quorum, or the whole history. It is for ever.
	WrittenOff bool
	// Restarts are the heirs on whose word it did so, where one campus's old disks could have said the same.
	// The gap lasts until the operator has vouched for them all.
	Restarts []Restart
}

// Restart is one run that has handed a configuration off as an heir. No other run has its incarnation, not even
// one that starts from the same image of a disk. So a vouch that names it says nothing of any later restart.
type Restart struct{ Epoch, Incarnation uint32 }

// maxRestarts is more than one configuration has members. Only the latest are kept, since whoever vouches for those
// means the earlier ones too. A node that was away may bring those back, so each node remembers them for the roll call.
const maxRestarts = 32

// Any reports whether there is a gap.
func (g Gaps) Any() bool { return g.WrittenOff || len(g.Restarts) > 0 }

func (g Gaps) equal(other Gaps) bool {
	return g.WrittenOff == other.WrittenOff && slices.Equal(g.Restarts, other.Restarts)
}

// Merge returns the gaps of both.
func (g Gaps) Merge(other Gaps) Gaps {
	all := slices.Concat(g.Restarts, other.Restarts)
	slices.SortFunc(all, func(a, b Restart) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Incarnation, b.Incarnation))
	})
	all = slices.Compact(all)
	return Gaps{g.WrittenOff || other.WrittenOff, all[max(0, len(all)-maxRestarts):]}
}

// Vouched is the incarnations that the operator has vouched for.
type Vouched map[uint32]bool

// Without lifts what has been vouched for.
func (g Gaps) Without(vouched Vouched) Gaps {
	if lifted := func(r Restart) bool { return vouched[r.Incarnation] }; slices.ContainsFunc(g.Restarts, lifted) {
		g.Restarts = slices.DeleteFunc(slices.Clone(g.Restarts), lifted)
	}
	return g
}

// mayHide reports whether those who have not been heard are a quorum, with the heirs of some one campus.
func (c Config) mayHide() bool {
	r, heirs := c.rule(), c.Inherited&^c.HandedOff
	return r.anyCampus(func(campus Set) bool { return r.quorum(c.pending() | heirs&campus) })
}

// restartGap is what it leaves to wait no longer for a configuration.
func (c Config) restartGap() (g Gaps) {
	heirs := c.Inherited &^ c.HandedOff
	if heirs == 0 || !c.mayHide() {
		return g
	}
	runs := c.Heirs
	if len(runs) == 0 { // data format 3 did not name them
		runs = []uint32{c.Nonce}
	}
	for _, run := range runs {
		g.Restarts = append(g.Restarts, Restart{c.Epoch, run})
	}
	return g
}

// gapWithout is what it leaves to give some members up, all the pending among them.
func (c Config) gapWithout(named Set) Gaps {
	if c.rule().quorum(named &^ c.HandedOff) {
		return Gaps{WrittenOff: true}
	}
	return c.restartGap()
}

// withHeirs adds to the runs that have handed off as heirs.
func (c Config) withHeirs(runs ...uint32) Config {
	if len(runs) > 0 && !slices.Equal(c.Heirs, runs) {
		all := slices.Concat(c.Heirs, runs)
		slices.Sort(all)
		all = slices.Compact(all)
		c.Heirs = all[:min(len(all), maxRestarts)]
	}
	return c
}

// Unvouched lists the runs that have left a gap in the history, or may yet.
func (h History) Unvouched(vouched Vouched) (runs []uint32) {
	for _, r := range h.Gaps.Restarts {
		runs = append(runs, r.Incarnation)
	}
	for _, c := range h.Active {
		runs = append(runs, c.Heirs...)
	}
	return slices.DeleteFunc(runs, func(run uint32) bool { return vouched[run] })
}

// Gaps is those of the history, and those that it will have once the voters have handed off.
// A key that no voter knows is absent only if the tally is Covered, and has none.
func (t *Tally) Gaps() Gaps {
	gaps := t.History.Gaps
	for _, c := range t.History.Active {
		for _, v := range t.votes {
			if _, heirs := v.places(c); heirs&c.pending() != 0 {
				c = c.withHeirs(v.Incarnation)
			}
		}
		gaps = gaps.Merge(c.heard(t.count(c, func(Vote) bool { return true })).restartGap())
	}
	return gaps
}
