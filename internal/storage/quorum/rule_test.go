package quorum

import (
	"math/bits"
	"slices"
	"testing"

	"driftwood/internal/peer"
)

// everyLayout visits a configuration for each way to cut 1 to 24 members into campuses.
func everyLayout(visit func(Config, []Set)) {
	for n := 1; n <= peer.WindowSize; n++ {
		for _, campuses := range layouts(n, n) {
			c := configOn(campuses)
			visit(c, c.rule().campuses)
		}
	}
}

func (c Config) retiredBy(members Set) bool {
	c.HandedOff = members
	return c.retired()
}

func lowest(s Set) Set { return s & -s }

func TestACampusRecordsByItselfOnlyWhereTheKeepersAreNotSpread(t *testing.T) {
	everyLayout(func(c Config, campuses []Set) {
		spread := len(c.Members) >= 4 // in the words of the promise
		for _, lost := range campuses {
			left := c.all() &^ lost
			spread = spread && left.len() >= c.Quorum() && len(campuses) > 2
		}
		if spread != (c.Margin() > 0) || c.Margin() != naiveMargin(c) {
			t.Fatalf("campuses %b have a margin of %d", campuses, c.Margin())
		}
		for _, campus := range campuses {
			alone, without := c.rule().quorum(campus), c.rule().quorum(c.all()&^campus)
			if spread && (alone || !without) || !spread && alone != (campus.len() >= c.Quorum()) {
				t.Fatalf("of campuses %b, %b records: %t, and the rest do: %t", campuses, campus, alone, without)
			}
		}
	})
}

func TestAFullMarginBearsAnyCampusAndTwoDeadMachines(t *testing.T) {
	t.Parallel()
	full := 0
	everyLayout(func(c Config, campuses []Set) {
		r := c.rule()
		if r.margin < 3 {
			return
		}
		full++
		for _, campus := range slices.CompactFunc(slices.Clone(campuses), func(a, b Set) bool { return a.len() == b.len() }) {
			for i, first := range campuses {
				for _, second := range campuses[i:] {
					live := c.all() &^ lowest(first) &^ lowest(second&^lowest(first))
					if left := live &^ campus; !r.quorum(left) || !c.retiredBy(left) {
						t.Fatalf("of campuses %b, members %b cannot go on", campuses, left)
					}
				}
			}
		}
	})
	t.Logf("%d layouts", full)
}

// cuts visits each way to part the campuses' members in two. Members of a campus are alike, and so are campuses of a size.
func cuts(campuses []Set, side Set, most int, visit func(side Set)) {
	if len(campuses) == 0 {
		visit(side)
		return
	}
	campus := campuses[0]
	for count := range min(most, campus.len()) + 1 {
		next := peer.WindowSize
		if len(campuses) > 1 && campuses[1].len() == campus.len() {
			next = count
		}
		cuts(campuses[1:], side|(1<<count-1)<<bits.TrailingZeros32(uint32(campus)), next, visit)
	}
}

// The worst case is a cut with clones running on each side, wherever their originals are not.
// TestWhoeverRetiresMeetsWhoeverOpened tries every other case too, but reaches only a margin of 1.
func TestNoCutOfASpreadConfigurationRecordsOnOneSideAndDeniesOnTheOther(t *testing.T) {
	t.Parallel()
	var tried [MaxMargin + 1]int
	everyLayout(func(c Config, campuses []Set) {
		r := c.rule()
		if r.margin == 0 || len(c.Members) > 12 && len(campuses) > 4+effort(20)/20 {
			return
		}
		cuts(campuses, 0, peer.WindowSize, func(side Set) {
			tried[r.margin]++
			far := c
			far.HandedOff, far.Inherited = c.all()&^side, side
			if r.quorum(side) && (far.retired() || far.gap(Orders{}) == NoGap) {
				t.Fatalf("of campuses %b, %b record and the rest deny", campuses, side)
			}
		})
	})
	if t.Logf("cuts tried, by margin: %v", tried); tried[1] == 0 || tried[2] == 0 || tried[3] == 0 {
		t.Error("a margin was missed")
	}
}
