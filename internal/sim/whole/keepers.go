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
	// held says that it would be spread with the keepers that it names as away, and so a quorum must be on two campuses.
	held bool
	// standbys are the campuses of those among them that may be the second one, though they count for nothing else.
	standbys map[ring.ID]int
}

func (w *World) listOf(c quorum.Config) list {
	return list{id: c.ConfigID, members: c.Members, campus: w.campusesOf(c.Members)}
}

func (w *World) campusesOf(members []quorum.Member) map[ring.ID]int {
	campuses := map[ring.ID]int{}
	for _, member := range members {
		if campuses[member.ID] = -1; w.byID[member.ID] != nil { // or a rogue made it up
			campuses[member.ID] = w.byID[member.ID].Campus
		}
	}
	return campuses
}

func (l list) has(id ring.ID) bool {
	_, found := l.campus[id]
	return found
}

// where returns the keepers that pass a test.
func (l list) where(test func(ring.ID) bool) list {
	l.campus, l.standbys = maps.Clone(l.campus), nil
	maps.DeleteFunc(l.campus, func(id ring.ID, _ int) bool { return !test(id) })
	return l
}

// couldGoOn reports whether the keepers that pass a test are a quorum, if need be with a standby for its second campus.
func (l list) couldGoOn(test func(id ring.ID, campus int) bool) bool {
	some := l.where(func(id ring.ID) bool { return test(id, l.campus[id]) })
	for id, campus := range l.standbys {
		if test(id, campus) && some.where(func(id ring.ID) bool { return l.campus[id] != campus }).len() > 0 {
			l.held = false
		}
	}
	return l.isQuorum(some)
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

// isQuorum reports whether some of the list's keepers are enough to take a put. With a full margin, those who are
// left without the largest campus and two machines must be enough, even where they are fewer than a third.
func (l list) isQuorum(some list) bool {
	least := l.quorum()
	if l.margin() == fullMargin {
		least = min(least, l.off(1)-besides)
	}
	return some.len() >= least && some.off(1) >= l.margin() && (!l.held || some.off(1) > 0)
}

// lists reports whether a run is itself one of the keepers, and not only the heir to one.
func (l list) lists(p *Process) bool {
	return slices.ContainsFunc(l.members, func(m quorum.Member) bool {
		return m.ID == p.m.ID && slices.Contains([]uint32{p.Storage.Index.Member.Incarnation}, m.Incarnation)
	})
}
