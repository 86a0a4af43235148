// Package quorum is the rule that decides when a key is recorded and when it may be called absent, among
// keepers that come and go and never agree on who they are. It is pure: it sends and stores nothing.
//
// A partition's keys are recorded by the members of a configuration. A write needs a quorum of one open
// configuration: about a third of its members, of whom a margin must be off any one campus (rule.go). A read needs
// so many members of every configuration that is not retired that the rest are no quorum. So the two always meet,
// however the network is cut.
//
// Configurations change without consensus, as in RAMBO (Lynch and Shvartsman) and DynaStore (Aguilera et
// al.). A new one is first written to a quorum of an older one, as a key is, and only then opened.
// A member that learns of a newer open one hands off: it takes no more writes for the old one, and its keys
// travel with that news. Once too few are left to have taken a write unseen, the old one is retired.
//
// A member is one run of a node, which lasts until its machine reboots. The next run may have an old copy of the disk, or be
// a clone, so it is only the member's heir. An heir counts for nothing until the operator has vouched for it (orders.go).
// It may hand off, but a configuration that needs its word for that leaves a gap (gap.go).
//
// It all rests on two duties of the caller. Merge a node's history only after taking over its keys.
// And draw a new Disk before taking a history that shows a fork of this one: see History.RunsOf.
package quorum

import (
	"cmp"
	"math/bits"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Member is one run of one node.
type Member struct {
	ID          ring.ID
	Campus      peer.Campus
	Disk        uint32 // drawn with the data folder, so an emptied node is nobody's heir
	Incarnation uint32 // drawn at each reboot
}

// Is reports whether both are the same run. One that is written off or cloned draws a new Disk, and so is
// nobody's heir, but it has forgotten nothing that it did itself.
func (m Member) Is(other Member) bool { return m.ID == other.ID && m.Incarnation == other.Incarnation }

// HeirOf reports whether m is another run of the same node, on what it takes to be the same disk.
func (m Member) HeirOf(other Member) bool {
	return m.ID == other.ID && m.Disk == other.Disk && m.Incarnation != other.Incarnation
}

// ActsFor reports whether m is the other, or its heir.
func (m Member) ActsFor(other Member) bool { return m.Is(other) || m.HeirOf(other) }

// ConfigID orders configurations.
type ConfigID struct {
	Epoch uint32
	Nonce uint32 // two leaders may propose the same epoch
	Line  uint32 // the Nonce of the configuration that began its line: see history.go
}

// Compare puts older configurations first.
func (id ConfigID) Compare(other ConfigID) int {
	return cmp.Or(cmp.Compare(id.Epoch, other.Epoch), cmp.Compare(id.Nonce, other.Nonce), cmp.Compare(id.Line, other.Line))
}

// Config is an unchanging list of members, and what is known of it, which only grows.
type Config struct {
	ConfigID
	Members []Member // nil if a message left them out
	// AsOf is the date of the latest write-off that its proposer knew. Only later ones apply to its members.
	AsOf int64
	// Fixed, unless it is zero, is the quorum. Else that follows from the members.
	Fixed Threshold
	// Nameless says that its members are placeholders: see History.Folded.
	Nameless bool

	Open      bool // else it is only proposed
	HandedOff Set  // by the members themselves, or by heirs that are vouched for
	Inherited Set  // of the rest, those for which some other heir has handed off
	GivenUp   Set  // of the same rest, those that are written off
	// Heirs has the incarnation of an heir for each member of Inherited, in order.
	Heirs []uint32
}

// heir is the run that has handed off for the member in some place, or zero.
func (c Config) heir(place int) uint32 {
	if !c.Inherited.has(place) {
		return 0
	}
	return c.Heirs[(c.Inherited & (1<<place - 1)).len()]
}

// merge adds what another knows of the same configuration. Of two heirs to one member, the word of either will do.
func (c Config) merge(other Config) Config {
	merged := c
	merged.Open, merged.HandedOff = c.Open || other.Open, c.HandedOff|other.HandedOff
	merged.GivenUp = (c.GivenUp | other.GivenUp) &^ merged.HandedOff
	merged.Inherited, merged.Heirs = (c.Inherited|other.Inherited)&^merged.HandedOff, nil
	for i := 0; merged.Inherited>>i != 0; i++ {
		if merged.Inherited.has(i) {
			merged.Heirs = append(merged.Heirs, max(c.heir(i), other.heir(i)))
		}
	}
	return merged
}

// equal reports whether both are the same configuration, and as much is known of it.
func (c Config) equal(other Config) bool {
	sameWords := c.HandedOff == other.HandedOff && c.Inherited == other.Inherited && c.GivenUp == other.GivenUp
	return sameWords && c.ConfigID == other.ConfigID && c.Open == other.Open && slices.Equal(c.Heirs, other.Heirs)
}

// Set is some members of one configuration, a bit for each.
type Set uint32

func (s Set) has(i int) bool { return s&(1<<i) != 0 }
func (s Set) len() int       { return bits.OnesCount32(uint32(s)) }

func (c Config) all() Set { return 1<<len(c.Members) - 1 }

// pending is the members for which nobody has handed off, and which are not given up.
func (c Config) pending() Set { return c.all() &^ c.HandedOff &^ c.Inherited &^ c.GivenUp }

// Settled reports whether it waits for no machine. One that is active all the same waits for the operator, and is a gap.
func (c Config) Settled() bool { return c.Members != nil && c.pending() == 0 }

// Pending lists the members for which nobody has handed off.
func (c Config) Pending() []Member { return c.list(c.pending()) }

func (c Config) list(s Set) (members []Member) {
	members = slices.Grow(members, s.len())
	for i, m := range c.Members {
		if s.has(i) {
			members = append(members, m)
		}
	}
	return members
}

func (c Config) where(test func(Member) bool) (s Set) {
	for i, m := range c.Members {
		if test(m) {
			s |= 1 << i
		}
	}
	return s
}

// RetirableBy reports whether these nodes could retire the configuration, if no other node ever helped. That may take a vouch.
func (c Config) RetirableBy(nodes []Member) bool {
	c.HandedOff |= c.Inherited
	for _, m := range nodes {
		c.HandedOff |= c.where(m.ActsFor)
	}
	return c.Settled() || c.retired()
}

// Includes reports whether m, or the member that it is heir to, is one of the members.
func (c Config) Includes(m Member) bool { return slices.ContainsFunc(c.Members, m.ActsFor) }

// HasHandedOff reports whether a member has, itself or by an heir that is vouched for.
func (c Config) HasHandedOff(m Member) bool { return c.where(m.Is)&c.HandedOff != 0 }
