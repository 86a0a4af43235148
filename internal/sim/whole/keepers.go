package whole

import (
	"maps"
	"slices"

	"driftwood/internal/ring"
	"driftwood/internal/storage/quorum"
)

// A list is one agreed list of a key's keepers. What the contract says of lists is worked out here afresh, from
// the machines' true campuses, because package quorum is under test.
type list struct {
	id      quorum.ConfigID
	members []quorum.Member
	campus  map[ring.ID]int
}

func (w *World) listOf(c quorum.Config) list {
	const madeUp = -1 // the campus of a member that a rogue has invented
	l := list{id: c.ConfigID, members: c.Members, campus: map[ring.ID]int{}}
	for _, member := range c.Members {
		l.campus[member.ID] = madeUp
		if m := w.byID[member.ID]; m != nil {
			l.campus[member.ID] = m.Campus
		}
	}
	return l
}

func (l list) has(id ring.ID) bool {
	_, found := l.campus[id]
	return found
}

// where returns the keepers that pass a test.
func (l list) where(test func(quorum.Member) bool) list {
	some := list{id: l.id, campus: map[ring.ID]int{}}
	for _, member := range l.members {
		if test(member) {
			some.members, some.campus[member.ID] = append(some.members, member), l.campus[member.ID]
		}
	}
	return some
}

func (l list) len() int { return len(l.campus) }

// off counts the keepers that are left without the so many largest campuses.
func (l list) off(largest int) (left int) {
	counts := map[int]int{}
	for _, campus := range l.campus {
		counts[campus]++
	}
	sizes := slices.Sorted(maps.Values(counts))
	for _, size := range sizes[:max(0, len(sizes)-largest)] {
		left += size
	}
	return left
}

// quorum is about a third, but two of three.
func (l list) quorum() int {
	switch n := l.len(); {
	case n < 3:
		return 1
	case n <= 4:
		return 2
	default:
		return min(max((n+1)/3, 3), 7)
	}
}

// spread is the contract's word: four or more, and without any one campus a quorum is left on two campuses.
func (l list) spread() bool { return l.len() >= 4 && l.off(1) >= l.quorum() && l.off(2) > 0 }

// fullMargin is the margin that lets a list spare a campus and two machines besides.
const fullMargin = 3

// margin is how many of a quorum must be off its largest campus.
func (l list) margin() int {
	if !l.spread() {
		return 0
	}
	return min(fullMargin, l.quorum()/2, (l.off(2)+1)/2)
}

// besides is how many dead machines a full margin must bear beside a campus.
const besides = 2

// hasQuorumOf reports whether the keepers that pass a test are enough to take a put. With a full margin, those who are
// left without the largest campus and two machines must be enough, even where they are fewer than a third.
func (l list) hasQuorumOf(test func(quorum.Member) bool) bool {
	some, least := l.where(test), l.quorum()
	if l.margin() == fullMargin {
		least = min(least, l.off(1)-besides)
	}
	return some.len() >= least && some.off(1) >= l.margin()
}
