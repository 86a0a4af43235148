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

// Quorum is about a third of the members, so that writes go on after most have vanished, while a read
// still bears six that are silent. Four members or more leave a write possible after two crashes.
// Of three it is two, so that the restart of one hides nothing, even from an old disk. Data format 3 took one.
func (c Config) Quorum() int {
	switch n := len(c.Members); {
	case n < MinMembers || n == MinMembers && c.Legacy:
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
func (c Config) Margin() int {
	c.Away, c.Standbys = nil, nil
	return c.rule().margin
}

// OnOneCampus reports whether all the members are.
func (c Config) OnOneCampus() bool { return len(c.rule().campuses) < 2 }

// Lacks reports whether one crash could keep the configuration from being retired, which one more member on a campus would mend.
// It is never retired without a member off its largest campus, so it must not have just one there.
func (c Config) Lacks(campus peer.Campus) bool {
	r := c.rule()
	if r.size < 2 || len(r.campuses) != 2 || r.campuses[1].len() > 1 {
		return false
	}
	return c.where(func(m Member) bool { return m.Campus == campus })&r.members != r.campuses[0]
}

// rule says which sets of a configuration's members are quorums.
type rule struct {
	size, margin int
	members      Set
	campuses     []Set // the members on each, the largest campus first
	seats        []Set // the members and standbys on each
}

// byCampus divides a set, and puts its largest campus first.
func (c Config) byCampus(left Set) []Set {
	campuses := make([]Set, 0, left.len())
	for left != 0 {
		campus := c.seats()[bits.TrailingZeros32(uint32(left))].Campus
		there := left & c.where(func(m Member) bool { return m.Campus == campus })
		campuses, left = append(campuses, there), left&^there
	}
	slices.SortFunc(campuses, func(a, b Set) int { return b.len() - a.len() })
	return campuses
}

func (c Config) rule() rule {
	r := rule{size: c.Quorum(), members: c.members(), campuses: c.byCampus(c.members())}
	if r.seats = r.campuses; len(c.Standbys) > 0 {
		r.seats = c.byCampus(c.all())
	}
	if len(c.Members) > MinMembers && len(r.campuses) > 2 && !c.Marginless && (r.members&^r.campuses[0]).len() >= r.size {
		// Writes must go on while the largest campus is away, with half of those off the next largest to spare.
		rest := r.members &^ r.campuses[0] &^ r.campuses[1]
		r.margin = min(MaxMargin, r.size/2, (rest.len()+1)/2)
	}
	if c.NamesAway() && len(r.campuses) > 1 {
		r.margin = max(r.margin, 1)
	}
	if r.margin == MaxMargin { // one campus may have two thirds of the members
		r.size = min(r.size, (r.members&^r.campuses[0]).len()-2)
	}
	return r
}

// quorum is the one test on which recording, opening and retiring rest. Whatever contains a quorum is one.
func (r rule) quorum(s Set) bool {
	return (s&r.members).len() >= r.size && !r.anyCampus(func(campus Set) bool { return (s &^ campus).len() < r.margin })
}

func (r rule) anyCampus(test func(campus Set) bool) bool {
	return slices.ContainsFunc(r.seats, test)
}

// onTwoCampuses reports whether the members in s are on two campuses, where there are two.
func (r rule) onTwoCampuses(s Set) bool {
	return len(r.campuses) < 2 || !r.anyCampus(func(campus Set) bool { return s&r.members&^campus == 0 })
}

// records reports whether the backers of a key or a proposal are a quorum, whichever campus's heirs run on old
// copies of its disks. A standby counts though it is an heir, since no reader takes another run of it at its word.
func (r rule) records(backers, heirs Set) bool {
	heirs &= r.members
	return r.quorum(backers) && !r.anyCampus(func(campus Set) bool { return heirs&campus != 0 && !r.quorum(backers&^(heirs&campus)) })
}

// retired reports whether whoever has these hand-offs has every key that the configuration recorded: those who
// have not been heard are no quorum, even with the heirs of any one campus. To have heard one campus is not enough,
// since copies of its disks may have moved on with the rest. When all have handed off there is nobody left to wait
// for, however many were heirs, but that may leave a gap.
func (c Config) retired() bool {
	unheard := c.pending()
	if unheard == 0 || unheard == c.all() {
		return unheard == 0 && c.Members != nil
	}
	return c.rule().onTwoCampuses(c.all()&^unheard) && !c.mayHide()
}
