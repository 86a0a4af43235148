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
// A member is one run of one process. A node that restarts may have an old copy of its disk, or be a clone, so it is
// only the heir of the member that it was. Heirs vote and hand off as members do, but every count must also hold
// without the heirs of any one campus.
//
// It all rests on one duty of the caller: merge a node's history only after taking over its keys.
package quorum

import (
	"cmp"
	"math"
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
	Incarnation uint32 // drawn at each start
}

// Is reports whether both are the same run. One that finds its disk to be an old copy draws a new Disk, and so is
// nobody's heir, but it has forgotten nothing that it did itself.
func (m Member) Is(other Member) bool { return m.ID == other.ID && m.Incarnation == other.Incarnation }

// HeirOf reports whether m is another run of the same node, on what it takes to be the same disk.
func (m Member) HeirOf(other Member) bool {
	return m.ID == other.ID && m.Disk == other.Disk && m.Incarnation != other.Incarnation
}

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
	// Labs are the members that were lab machines when it was proposed. No count rests on them.
	Labs Set
	// Away are keepers that have no vote in it, and with whom it would be spread. While there are any, a quorum is
	// on two campuses. Else the restart of one campus would leave a gap, however many of the others returned.
	Away []Member
	// Standbys are away too, but one of them can be the second campus of a quorum that opens a successor. The price is that
	// they must be heard before it is retired, whenever one campus's heirs would be a quorum with them. They follow
	// the members in each Set, and every run of theirs is an heir.
	Standbys []Member
	// AsOf is the date of the latest write-off that its proposer knew. Only later ones apply to its members.
	AsOf int64
	// Marginless marks one from data format 2. Its writes had no margin, so its reads may not count on one.
	Marginless bool
	// Legacy marks one from data format 3 or before. One of three members could write to it, and write-offs left no gap.
	Legacy bool

	Open      bool // else it is only proposed
	HandedOff Set  // by the members themselves, or by a write-off
	Inherited Set  // handed off by their heirs
	// Heirs are the incarnations of the runs that did so, in order.
	Heirs []uint32
}

// NamesAway reports whether it has keepers that are away, as standbys or not.
func (c Config) NamesAway() bool { return len(c.Away)+len(c.Standbys) > 0 }

// WithLabs marks the members that are lab machines.
func (c Config) WithLabs(isLab func(Member) bool) Config {
	c.Labs = c.where(isLab) & c.members()
	return c
}

// HasLab reports whether a node is a member, and marked as a lab machine. Data format 3 had no marks, so there all may be.
func (c Config) HasLab(id ring.ID) bool {
	member := c.where(func(m Member) bool { return m.ID == id })
	return member&c.Labs != 0 || member != 0 && c.Legacy
}

// Set is some members of one configuration, a bit for each.
type Set uint32

func (s Set) has(i int) bool { return s&(1<<i) != 0 }
func (s Set) len() int       { return bits.OnesCount32(uint32(s)) }

// MaxSeats is how many members and standbys a Set has room for.
const MaxSeats = 32

// seats is the members, and then the standbys.
func (c Config) seats() []Member {
	if len(c.Standbys) == 0 {
		return c.Members
	}
	return slices.Concat(c.Members, c.Standbys)
}

func (c Config) all() Set     { return 1<<(len(c.Members)+len(c.Standbys)) - 1 }
func (c Config) members() Set { return 1<<len(c.Members) - 1 }

// pending is the members for which nobody has handed off.
func (c Config) pending() Set { return c.all() &^ c.HandedOff &^ c.Inherited }

// Pending lists the members for which nobody has handed off.
func (c Config) Pending() []Member { return c.list(c.pending()) }

func (c Config) list(s Set) (members []Member) {
	members = slices.Grow(members, s.len())
	for i, m := range c.seats() {
		if s.has(i) {
			members = append(members, m)
		}
	}
	return members
}

func (c Config) where(test func(Member) bool) (s Set) {
	for i, m := range c.seats() {
		if test(m) {
			s |= 1 << i
		}
	}
	return s
}

// RetirableBy reports whether these nodes could retire the configuration, if nobody else ever helped.
func (c Config) RetirableBy(nodes []Member) bool {
	for _, m := range nodes {
		c = c.heard(Vote{Member: m}.places(c))
	}
	return c.retired()
}

// heard is the configuration as it would be once these members and heirs had handed off.
func (c Config) heard(members, heirs Set) Config {
	c.HandedOff, c.Inherited = c.HandedOff|members, c.Inherited|heirs
	return c
}

// Includes reports whether m, or the member that it is heir to, is one of the members or standbys.
func (c Config) Includes(m Member) bool { return slices.ContainsFunc(c.seats(), m.actsFor) }

func (m Member) actsFor(other Member) bool { return m.Is(other) || m.HeirOf(other) }

// WriteOffs is the operator's word on machines that are gone: the date of the latest order that names each.
type WriteOffs map[ring.ID]int64

// Among returns the members of a configuration that are written off.
func (w WriteOffs) Among(c Config) Set {
	if len(w) == 0 {
		return 0
	}
	return c.where(func(m Member) bool { return w[m.ID] > c.AsOf })
}

// WereQuorum reports whether the members that are written off could have recorded a key by themselves.
func (w WriteOffs) WereQuorum(c Config) bool { return c.rule().quorum(w.Among(c)) }

// WithRevoked counts the members that are expelled as written off too, unless that could leave a history a gap for ever.
// Nor does it where the rest are on one campus: its old disks and the expelled could open a successor, and nobody else would hear of it.
func (w WriteOffs) WithRevoked(revoked map[ring.ID]bool, h History) WriteOffs {
	if len(revoked) == 0 {
		return w
	}
	all := WriteOffs{}
	for _, c := range h.Active {
		for _, m := range c.seats() {
			if all[m.ID] = w[m.ID]; revoked[m.ID] {
				all[m.ID] = math.MaxInt64
			}
		}
	}
	if slices.ContainsFunc(h.Active, func(c Config) bool {
		unheard := all.Among(c) & c.pending()
		return all.WereQuorum(c) && !w.WereQuorum(c) || unheard&^w.Among(c) != 0 && !c.rule().onTwoCampuses(c.all()&^unheard)
	}) {
		return w
	}
	return all
}
