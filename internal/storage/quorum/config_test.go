package quorum

import (
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// speaker is who has spoken for one member.
type speaker int

const (
	nobody speaker = iota
	itself
	itsHeir
)

// speakers lists every way to speak for n members.
func speakers(n int) (all [][]speaker) {
	if n == 0 {
		return [][]speaker{nil}
	}
	for _, rest := range speakers(n - 1) {
		all = append(all, plus(rest, nobody), plus(rest, itself), plus(rest, itsHeir))
	}
	return all
}

// layouts lists every way to cut n members into campuses of at most the given size, as the campus of each.
func layouts(n, most int) (all [][]peer.Campus) {
	if n == 0 {
		return [][]peer.Campus{nil}
	}
	for size := 1; size <= min(n, most); size++ {
		for _, rest := range layouts(n-size, size) {
			all = append(all, slices.Concat(rest, slices.Repeat([]peer.Campus{peer.Campus(n)}, size)))
		}
	}
	return all
}

func configOn(campuses []peer.Campus) Config {
	c := Config{ConfigID: ConfigID{Epoch: 1}, Open: true}
	for i, campus := range campuses {
		c.Members = append(c.Members, Member{ID: ring.ID(i), Campus: campus})
	}
	return c
}

func (c Config) leftBy(spoke []speaker) Config {
	for i, s := range spoke {
		switch s {
		case itself:
			c.HandedOff |= 1 << i
		case itsHeir:
			c.Inherited, c.Heirs = c.Inherited|1<<i, append(c.Heirs, 1)
		}
	}
	return c
}

func (c Config) votes(spoke []speaker, h History) (votes []Vote) {
	for i, s := range spoke {
		if v := (Vote{Member: c.Members[i], History: h}); s != nobody {
			v.Incarnation += uint32(s - itself)
			votes = append(votes, v)
		}
	}
	return votes
}

// The whole rule stands on this, so it is checked apart, for configurations larger than a search can reach.
// They must meet in a member itself, for any heir may have an old disk.
func TestWhoeverRetiresMeetsWhoeverOpened(t *testing.T) {
	t.Parallel()
	proposal, pairs := Config{ConfigID: ConfigID{Epoch: 2}, Members: []Member{{ID: 99}}}, 0
	for n := 1; n <= 7 && (n <= 5 || effort(2) > 1); n++ {
		ways := speakers(n)
		for _, campuses := range layouts(n, n) {
			c := configOn(campuses)
			var opening, retiring []Set
			for _, spoke := range ways {
				left := c.leftBy(spoke)
				if t := tally(c.votes(spoke, Found(c).With(proposal))); t.MayOpen(proposal.ConfigID) || t.Recorded() {
					opening = append(opening, left.HandedOff)
				}
				if left.retired() {
					retiring = append(retiring, left.HandedOff)
				}
			}
			for _, opened := range opening {
				pairs += len(retiring)
				if i := slices.IndexFunc(retiring, func(left Set) bool { return opened&left == 0 }); i >= 0 {
					t.Fatalf("campuses %v: %b opened, and %b retired", campuses, opened, retiring[i])
				}
			}
		}
	}
	t.Logf("%d pairs", pairs)
}

// naiveMargin follows the words of the manual.
func naiveMargin(c Config) int {
	left := len(c.Members) // by the loss of any two campuses
	for _, lost := range c.Members {
		if len(c.Members) < 4 || c.where(func(m Member) bool { return m.Campus != lost.Campus }).len() < c.Quorum() {
			return 0
		}
		for _, next := range c.Members {
			left = min(left, c.where(func(m Member) bool { return m.Campus != lost.Campus && m.Campus != next.Campus }).len())
		}
	}
	return min(3, c.Quorum()/2, left-left/2)
}

func naivelyAQuorum(c Config, margin int, s Set) bool {
	on, largest := map[peer.Campus]int{}, 0
	for i, m := range c.Members {
		if s.has(i) {
			on[m.Campus]++
			largest = max(largest, on[m.Campus])
		}
	}
	size := c.Quorum()
	for _, lost := range c.Members {
		if margin == 3 {
			size = min(size, c.where(func(m Member) bool { return m.Campus != lost.Campus }).len()-2)
		}
	}
	return s.len() >= size && s.len()-largest >= margin
}

func naivelyRetired(c Config, spoke []speaker) bool {
	return naivelyAQuorum(c, naiveMargin(c), c.all()) && !naivelyAQuorum(c, naiveMargin(c), c.all()&^c.leftBy(spoke).HandedOff)
}

func TestRetiredAndCoveredAgreeWithANaiveTwin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func(n int) []speaker {
		spoke, silent, heirs := make([]speaker, n), random.Float64()*random.Float64(), random.Float64()*random.Float64()
		for i := range spoke {
			if spoke[i] = itself; random.Float64() < silent {
				spoke[i] = nobody
			} else if random.Float64() < heirs {
				spoke[i] = itsHeir
			}
		}
		return spoke
	}
	outcomes := map[[2]bool]int{}
	for range effort(20_000) {
		campuses, share := make([]peer.Campus, 1+random.IntN(peer.WindowSize)), random.Float64()
		for i := range campuses {
			if random.Float64() < share {
				campuses[i] = peer.Campus(random.IntN(5))
			}
		}
		old, current := configOn(campuses), configOn(campuses)
		current.Epoch++
		left, voted := draw(len(campuses)), draw(len(campuses))
		retired := old.leftBy(left).retired()
		if retired != naivelyRetired(old, left) {
			t.Fatalf("campuses %v, left by %v: retired is %t", campuses, left, retired)
		}

		read := tally(old.votes(voted, Found(old.leftBy(left)).With(current)))
		members := 0
		for i := range voted {
			if voted[i] == itself {
				members, left[i] = members+1, itself
			} else if voted[i] == itsHeir {
				if members++; left[i] == nobody {
					left[i] = itsHeir
				}
			}
		}
		covered := members >= MinMembers && naivelyRetired(old, left) && naivelyRetired(current, voted)
		if (read.Covered() && read.Gap() == NoGap) != covered {
			t.Fatalf("campuses %v, heard from %v, votes of %v: covered is %t", campuses, left, voted, !covered)
		}
		outcomes[[2]bool{retired, covered}]++
	}
	if len(outcomes) < 4 {
		t.Fatalf("only %v came up", outcomes)
	}
}
