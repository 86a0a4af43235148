package quorum

import (
	"cmp"
	"slices"
)

// A history must remember that a configuration is retired, or a stale one would bring it back. A floor does that
// for all that are older than the oldest active one: whatever opens is first known to a quorum of an older
// configuration, so an unknown one can only descend from one that is not retired.
//
// A configuration in doubt holds the floor down, for as long as the doubt lasts. So configurations form lines,
// and each line has a floor of its own. The first of a line may be opened by any older configuration, and the rest
// only by one of the same line. A leader starts a new line once the present one is held up. A doubt therefore
// costs its configuration and a few ids, however many others are retired after it.

const (
	// heldUpAfter is how many retirements a line may have above its floor before it is left.
	heldUpAfter = 4
	// MaxActive is the most configurations that a history can have. Leaders stop at a quarter of it, which leaves
	// room for what the other sides of a cut have made.
	MaxActive = 128
	// maxRetired is far more than the lines of so many leave.
	maxRetired = 16 * MaxActive
)

// History is what a node knows of one partition's configurations. It is a value: methods return a changed copy.
// The zero History knows nothing, and so records nothing and proves nothing.
type History struct {
	Floor   uint32     // every configuration of a lower epoch is retired
	Active  []Config   // oldest first
	Retired []ConfigID // from the floor of each one's line up, oldest first
	// Founding is the Nonce of the configuration that it began with, or zero if v0.3.0 or earlier began it.
	Founding uint32
	// WrittenOff is a GapAfterWriteOff. It travels with the news of the retirement that left it.
	WrittenOff bool
	// Abandoned says that the gap comes from an order (roll.go). It is then needed whatever anybody has retired.
	Abandoned bool
}

// Found starts a history with one open configuration, which overrules all lower epochs.
func Found(c Config) History {
	c.Open = true
	return History{Floor: c.Epoch, Active: []Config{c}, Founding: c.Nonce}
}

// Rivals reports whether two histories began apart, and both have got beyond the founder's configuration, which records nothing.
// The floor of one then drops configurations of the other that nobody has handed off, so they merge only with a gap.
func (h History) Rivals(other History) bool {
	return h.Founding != other.Founding && min(h.Floor, other.Floor) > 0 && min(h.Current().Epoch, other.Current().Epoch) > 1
}

// Empty reports whether the history has no configuration.
func (h History) Empty() bool { return len(h.Active) == 0 }

// Newest is the last configuration, open or proposed, or the zero Config.
func (h History) Newest() Config {
	if h.Empty() {
		return Config{}
	}
	return h.Active[len(h.Active)-1]
}

// Current is the last open configuration, or the zero Config.
func (h History) Current() Config {
	for _, c := range slices.Backward(h.Active) {
		if c.Open {
			return c
		}
	}
	return Config{}
}

// Find returns an active configuration.
func (h History) Find(id ConfigID) (Config, bool) {
	for _, c := range h.Active {
		if c.ConfigID == id {
			return c, true
		}
	}
	return Config{}, false
}

// Knows reports whether a configuration is active.
func (h History) Knows(id ConfigID) bool {
	_, active := h.Find(id)
	return active
}

// Complete reports whether the members of every configuration are known.
func (h History) Complete() bool {
	return !slices.ContainsFunc(h.Active, func(c Config) bool { return c.Members == nil })
}

// Fits reports whether the history is within the limits of its encoding.
func (h History) Fits() bool { return len(h.Active) <= MaxActive && len(h.Retired) <= maxRetired }

// Equal reports whether merging would teach neither history anything.
func (h History) Equal(other History) bool {
	return h.Floor == other.Floor && slices.Equal(h.Retired, other.Retired) && h.WrittenOff == other.WrittenOff &&
		h.Abandoned == other.Abandoned && h.Founding == other.Founding && slices.EqualFunc(h.Active, other.Active, Config.equal)
}

// Valid reports whether an honest node could have the history: members only ever hand off to a newer open
// configuration, so the current one is untouched. Merging keeps that so.
func (h History) Valid() bool {
	current := h.Current()
	if !current.Open {
		return h.Equal(History{})
	}
	left := func(c Config) bool { return c.HandedOff|c.Inherited|c.GivenUp != 0 && c.Compare(current.ConfigID) >= 0 }
	return !slices.ContainsFunc(h.Active, left) &&
		!slices.ContainsFunc(h.Retired, func(id ConfigID) bool { return id.Compare(current.ConfigID) >= 0 })
}

// Merge returns all that either history knows.
func (h History) Merge(other History) History {
	if h.Equal(other) && h.Complete() { // as most are
		return h
	}
	merged := History{Floor: max(h.Floor, other.Floor), Retired: slices.Concat(h.Retired, other.Retired), Founding: h.Founding}
	merged.WrittenOff, merged.Abandoned = h.WrittenOff || other.WrittenOff || h.Rivals(other), h.Abandoned || other.Abandoned
	if other.Floor > 0 && cmp.Or(other.Current().Compare(h.Current().ConfigID), cmp.Compare(other.Founding, h.Founding)) > 0 {
		merged.Founding = other.Founding // it goes with the current configuration. Mere news of one has no floor
	}
	all := slices.Concat(h.Active, other.Active)
	all = slices.DeleteFunc(all, func(c Config) bool { return c.Epoch < max(h.floorOf(c.Line), other.floorOf(c.Line)) })
	slices.SortStableFunc(all, func(a, b Config) int { return a.Compare(b.ConfigID) })
	merged.Active = all[:0]
	for _, c := range all {
		last := len(merged.Active) - 1
		if last < 0 || merged.Active[last].ConfigID != c.ConfigID {
			merged.Active = append(merged.Active, c)
			continue
		}
		m := &merged.Active[last]
		*m = m.merge(c)
		if m.Members == nil {
			m.spellAs(c)
		}
	}
	return merged.tidy()
}

// spellAs fills in what a message may leave out.
func (c *Config) spellAs(other Config) {
	c.Members, c.AsOf, c.Fixed, c.Nameless = other.Members, other.AsOf, other.Fixed, other.Nameless
}

// floorOf is the epoch below which every configuration of a line is retired.
func (h History) floorOf(line uint32) (floor uint32) {
	for _, id := range h.Retired {
		if id.Line == line {
			floor = max(floor, id.Epoch)
		}
	}
	for _, c := range h.Active {
		if c.Line == line {
			floor = min(floor, c.Epoch)
		}
	}
	return max(floor, h.Floor)
}

// HasRetiredAllOf reports whether every configuration that is retired in another history is retired in this one.
func (h History) HasRetiredAllOf(other History) bool {
	isNews := func(id ConfigID) bool {
		floor := h.floorOf(id.Line)
		return other.floorOf(id.Line) > floor || id.Epoch >= floor && !slices.Contains(h.Retired, id)
	}
	return !h.Empty() && other.Floor <= h.Floor && !slices.ContainsFunc(other.Retired, isNews)
}

// tidy retires what can be retired and raises the floors. The history must not share its lists.
func (h History) tidy() History {
	h.Active = slices.DeleteFunc(h.Active, func(c Config) bool {
		if c.retired() || h.WrittenOff && c.Settled() { // no vouch would end that gap
			h.Retired = append(h.Retired, c.ConfigID)
		}
		return slices.Contains(h.Retired, c.ConfigID)
	})
	if !h.Empty() {
		h.Floor = h.Active[0].Epoch
	}
	slices.SortFunc(h.Retired, ConfigID.Compare)
	h.Retired = slices.DeleteFunc(slices.Compact(slices.Clone(h.Retired)), func(id ConfigID) bool { return id.Epoch < h.floorOf(id.Line) })
	return h
}

// Line is the one that a proposal should continue. If it is held up, the proposal should start its own.
func (h History) Line() (line uint32, heldUp bool) {
	line, retired := h.Current().Line, 0
	for _, id := range h.Retired {
		if id.Line == line {
			retired++
		}
	}
	return line, retired >= heldUpAfter
}

// mayOpen reports whether the lines allow a configuration's members to open a proposal.
func (id ConfigID) mayOpen(proposal ConfigID) bool {
	return proposal.Line == id.Line || proposal.Line == proposal.Nonce
}

// With adds a configuration, or news of one.
func (h History) With(c Config) History { return h.Merge(History{Active: []Config{c}}) }

// superseded applies a change to each configuration that is older than the current one.
func (h History) superseded(change func(Config) Config) History {
	current := h.Current().ConfigID
	for _, c := range h.Active {
		if c.Compare(current) >= 0 {
			break
		}
		if changed := change(c); !changed.equal(c) {
			h = h.With(changed)
		}
	}
	return h
}

// Unsettled counts the active configurations that are in use, or wait for some machine.
func (h History) Unsettled() (count int) {
	for _, c := range h.Active {
		if !c.Settled() {
			count++
		}
	}
	return count
}

// Pending returns the members that have yet to hand off some configuration, the newest one's first.
func (h History) Pending() (members []Member) {
	for _, c := range slices.Backward(h.Active) {
		for _, m := range c.Pending() {
			if !slices.Contains(members, m) {
				members = append(members, m)
			}
		}
	}
	return members
}

// Succeeded returns the members for which only an heir has handed off some configuration that is not settled.
func (h History) Succeeded() (members []Member) {
	for _, c := range h.Active {
		if !c.Settled() {
			members = append(members, c.list(c.Inherited)...)
		}
	}
	return members
}

// SoundAmong reports whether there are configurations, and these nodes must have heard of whatever follows each:
// they could retire it, or the members that are not among them are no quorum.
func (h History) SoundAmong(nodes []Member) bool {
	return !h.Empty() && !slices.ContainsFunc(h.Active, func(c Config) bool {
		others := c.all() &^ c.where(func(m Member) bool { return slices.Contains(nodes, m) })
		return !c.RetirableBy(nodes) && (c.Members == nil || c.rule().quorum(others))
	})
}

// HeirsNeedMoreThan reports whether some configuration that an heir has handed off would still wait for a machine
// once all of these nodes had.
func (h History) HeirsNeedMoreThan(nodes []Member) bool {
	return slices.ContainsFunc(h.Active, func(c Config) bool {
		for _, m := range nodes {
			c.HandedOff |= c.where(m.Is)
		}
		return c.Inherited != 0 && !c.Settled() && !c.retired()
	})
}

// Awaits reports whether m has yet to hand off some configuration, as a member or as an heir.
func (h History) Awaits(m Member) bool {
	return slices.ContainsFunc(h.Active, func(c Config) bool { return c.where(m.ActsFor)&c.pending() != 0 })
}

// Includes reports whether m is a member of some configuration that is not settled, or the heir to one.
func (h History) Includes(m Member) bool {
	return slices.ContainsFunc(h.Active, func(c Config) bool { return !c.Settled() && c.Includes(m) })
}

// RunsOf lists the incarnations of the members that m would be heir to. If it does not descend from one of them, its disk has forked.
// It must then be nobody's heir: a vouch from before the fork would let it count for a clone, whose keys it lacks.
func (h History) RunsOf(m Member) (runs []uint32) {
	for _, c := range h.Active {
		if i := slices.IndexFunc(c.Members, m.HeirOf); i >= 0 {
			runs = append(runs, c.Members[i].Incarnation)
		}
	}
	return runs
}
