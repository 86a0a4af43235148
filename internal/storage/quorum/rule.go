package quorum

import (
	"math/bits"
	"slices"

	"driftwood/internal/peer"
)

// MinMembers is the size of the smallest configuration that records keys. Only the founder's is smaller.
const MinMembers = 3

// BearsTwoCrashes is the size of the smallest that can be retired without two of its members.
const BearsTwoCrashes = 5

// MaxMargin lets reads and writes go on without a whole campus, and two dead machines besides.
const MaxMargin = 3

// Threshold is how many members make a quorum, and how many of those must be off its largest campus.
type Threshold struct{ Size, Margin uint8 }

// Quorum is about a third of the members, so that writes go on after most have vanished, while a read
// still bears six that are silent. Four members or more leave a write possible after two crashes.
// Of three it is two, so that the reboot of one hides nothing, even from an old disk.
func (c Config) Quorum() int {
	switch n := len(c.Members); {
	case c.Fixed.Size > 0:
		return int(c.Fixed.Size)
	case n < MinMembers:
		return 1
	case n <= 4:
		return 2
	default:
		return min(max((n+1)/3, 3), 7)
	}
}

// Spread reports whether, without any one campus, the members still have a quorum on two. There may be more of them
// than a configuration can have.
func (c Config) Spread() bool {
	counts, largest := map[peer.Campus]int{}, 0
	for _, m := range c.Members {
		counts[m.Campus]++
		largest = max(largest, counts[m.Campus])
	}
	return len(c.Members) > MinMembers && len(counts) > 2 && len(c.Members)-largest >= c.Quorum()
}

// Margin is how many of a quorum must be off its largest campus. It is zero unless the configuration is spread.
func (c Config) Margin() int { return c.rule().margin }

// rule says which sets of a configuration's members are quorums.
type rule struct {
	size, margin int
	campuses     []Set // the members on each, the largest campus first
}

// byCampus divides the members, and puts the largest campus first.
func (c Config) byCampus() []Set {
	campuses := make([]Set, 0, len(c.Members))
	for left := c.all(); left != 0; {
		campus := c.Members[bits.TrailingZeros32(uint32(left))].Campus
		there := c.where(func(m Member) bool { return m.Campus == campus })
		campuses, left = append(campuses, there), left&^there
	}
	slices.SortFunc(campuses, func(a, b Set) int { return b.len() - a.len() })
	return campuses
}

func (c Config) rule() rule {
	r := rule{size: c.Quorum(), margin: int(c.Fixed.Margin), campuses: c.byCampus()}
	if c.Fixed.Size > 0 || len(c.Members) <= MinMembers || len(r.campuses) < 3 {
		return r
	}
	offLargest := c.all() &^ r.campuses[0]
	if offLargest.len() >= r.size {
		// Writes must go on while the largest campus is away, with half of those off the next largest to spare.
		r.margin = min(MaxMargin, r.size/2, ((offLargest&^r.campuses[1]).len()+1)/2)
	}
	if r.margin == MaxMargin { // one campus may have two thirds of the members
		r.size = min(r.size, offLargest.len()-2)
	}
	return r
}

// quorum is the one test on which recording, opening and retiring rest. Whatever contains a quorum is one.
func (r rule) quorum(s Set) bool {
	return s.len() >= r.size && !slices.ContainsFunc(r.campuses, func(campus Set) bool { return (s &^ campus).len() < r.margin })
}

// retired reports whether whoever has these hand-offs has every key that the configuration recorded: the rest are no quorum.
func (c Config) retired() bool {
	return c.HandedOff != 0 && c.Members != nil && !c.rule().quorum(c.all()&^c.HandedOff)
}
