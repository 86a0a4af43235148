package quorum

import (
	"strings"
	"testing"

	"driftwood/internal/ring"
)

// These histories broke the rule as first written, or need more nodes than a search has.
// Runs are given by their place in the world.

// elect has the first voter lead until its proposal is open, if it may be.
func (w *world) elect(voters ...int) bool {
	for _, i := range voters {
		w.canvass(voters[0], i)
	}
	return w.open(voters[0])
}

func (w *world) mustPut(t *testing.T, voters ...int) {
	t.Helper()
	for _, i := range voters {
		w.store(i)
	}
	if !w.acknowledge() {
		t.Fatal("the put failed")
	}
}

// talk has each run merge with the first, there and back.
func (w *world) talk(runs ...int) {
	for range 2 {
		for _, i := range runs {
			w.merge(i, runs[0])
			w.obey(i, w.orders)
			w.merge(runs[0], i)
		}
	}
}

func (w *world) mustNotDeny(t *testing.T) {
	t.Helper()
	if w.keys > 0 {
		w.denials(nil, func(read []Vote) { t.Fatalf("%v, with the excuse %q", errWrong404, w.excuseFor(0, read)) })
	}
}

func TestClonesOfMostMembersOpenAndRecordNothing(t *testing.T) {
	w := newWorld("XXXYYY", 4, "")
	cloning(0, 1, 2)(w)
	proposing(3, 4, 5, 6)(w)
	for _, i := range []int{3, 6, 7, 8} {
		w.store(i)
	}
	if w.acknowledge() || w.elect(3, 6, 7, 8) {
		t.Fatal("they went on without the originals")
	}
}

func TestACampusRetiresAConfigurationAndIsRolledBack(t *testing.T) {
	w := newWorld("XXXYAAABBB", 4, "")
	cloning(0, 1, 2)(w)
	proposing(4, 5, 6)(w)
	proposing(7, 8, 9)(w)
	if !w.elect(7, 0, 3) {
		t.Fatal("two campuses must be able to open")
	}
	w.talk(7, 0, 1, 2, 8, 9)
	if w.elect(4, 10, 11, 12, 3) {
		w.mustPut(t, 4)
	}
	w.mustNotDeny(t)
}

func TestANodeForgetsBeforeItHearsOfARival(t *testing.T) {
	w := newWorld("YYYY", 3, "")
	proposing(0, 1, 3)(w)
	proposing(2, 1, 0)(w)
	w.elect(2)
	w.merge(1, 2)
	proposing(2, 1, 0)(w)
	w.elect(2)
	w.merge(3, 2)
	w.talk(2, 1, 0)
	w.forget(3)
	if err := w.recovers(); err != nil {
		t.Fatal(err)
	}
}

func TestAWrittenOffMemberOpensNothingBehindTheBacksOfTheRest(t *testing.T) {
	w := newWorld("YYYYYYY", 3, "")
	w.writeOff(0)
	proposing(4, 5, 6)(w)
	if w.elect(4) {
		w.mustPut(t, 4)
	}
	proposing(1, 2, 3)(w)
	w.elect(1, 2)
	w.talk(1, 2, 3)
	w.mustNotDeny(t)
}

func TestWriteOffsOpenNothingBelowARival(t *testing.T) {
	w := newWorld("YYYYYAAABBB", 5, "")
	w.writeOff(0)
	w.writeOff(1)
	w.writeOff(2)
	w.orders.Replaced = w.date // and no gap, which would hide the fault
	proposing(5, 6, 7)(w)
	proposing(8, 9, 10)(w)
	if !w.elect(8, 3, 4) {
		t.Fatal("all who are left must be able to open")
	}
	w.talk(8, 9, 10)
	if w.elect(5, 3, 4) {
		w.mustPut(t, 5)
	}
	w.mustNotDeny(t)
}

func TestAWriteOffRetiresNothingWhileAnotherMemberIsSilent(t *testing.T) {
	w := newWorld("YYYYYYYYY", 9, "")
	proposing(0, 1, 2)(w)
	proposing(6, 7, 8)(w)
	if !w.elect(0, 1, 2, 3, 4) || !w.elect(6, 5, 7, 8) {
		t.Fatal("both sides of a cut must be able to open")
	}
	w.writeOff(5)
	w.writeOff(6)
	w.talk(0, 1, 2, 3, 4)
	if len(w.runs[0].History.Active) == 1 {
		t.Error("it would deny what 7 and 8 record, though the order names neither")
	}
}

func TestAMemberThatWasNeverToldRecordsNothing(t *testing.T) {
	w := newWorld("YYYY", 3, "")
	w.propose(0, []Member{w.runs[1].Member, w.runs[2].Member, w.runs[3].Member}, 0)
	w.elect(0)
	w.talk(0, 1, 2)
	w.store(3)
	w.store(0)
	w.acknowledge()
	w.forget(3)
	w.merge(3, 1)
	w.mustNotDeny(t)
}

func TestAMemberThatForgetsNeverServesAgain(t *testing.T) {
	w := newWorld("YYYYYYY", 3, "")
	proposing(3, 4, 5)(w)
	w.elect(3, 0)
	w.talk(3, 0, 6)
	proposing(0, 1, 4)(w)
	w.elect(0, 3)
	w.talk(0, 1, 3, 4, 5) // the second configuration is retired, while the first waits for node 2
	w.forget(3)
	w.talk(0, 2, 1, 4)
	w.merge(3, 6)
	w.store(3)
	w.acknowledge()
	w.mustNotDeny(t)
}

// Nobody is alive who could tell either side of the other, so the order's side must wait.
func TestAWriteOffCannotKnowWhatTheDeadHadAgreedTo(t *testing.T) {
	w := newWorld("YYYYYYYYY", 4, "")
	proposing(4, 5, 6)(w)
	w.elect(4, 0, 1)
	w.talk(4, 0, 1, 2, 5, 6)
	for dead := range ring.ID(3) {
		w.writeOff(dead)
	}
	proposing(3, 7, 8)(w)
	if w.replaceLost(3, 7, 8) || w.elect(3) {
		t.Fatal("4, 5 and 6 would deny what it records")
	}
}

// Four keepers could have waited for the silent one. These have a margin of 3, so the first side is bound to go on
// without the campus that is cut off.
func TestAWriteOffCannotKnowItEvenWithAFullMargin(t *testing.T) {
	w := newWorld(strings.Repeat("A", 8)+strings.Repeat("B", 8)+strings.Repeat("C", 8)+"ABC", 24, "")
	firstSide := []int{24, 25, 26, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
	cutOff := []int{16, 17, 18, 19, 20, 21, 22, 23}
	proposing(24, 25, 26)(w)
	w.elect(firstSide...)
	w.talk(firstSide...)
	for dead := range ring.ID(16) {
		w.writeOff(dead)
	}
	proposing(cutOff...)(w)
	if w.replaceLost(cutOff...) || w.elect(cutOff...) {
		t.Fatal("the first side would deny what it records")
	}
}

// The write-off of the dead stands for no more than their word. It is no blanket excuse for what comes after.
func TestAChangeThatAWriteOffConfirmedExcusesNothingByItself(t *testing.T) {
	w := newWorld("YYYYYY", 4, "")
	for dead := range ring.ID(3) {
		w.writeOff(dead)
	}
	w.replaceLost(3, 4, 5)
	proposing(3, 4, 5)(w)
	w.elect(3, 4)
	w.talk(3, 4)
	w.mustPut(t, 3, 4)
	if e := w.excuseFor(0, nil); e != inexcusable {
		t.Errorf("any 404 would have the excuse %q", e)
	}
}

// The written off live on beyond a cut. That excuses a 404 on their side, and none on the side of the put.
func TestTwoLiveSidesExcuseNothingOnTheSideOfThePut(t *testing.T) {
	w := newWorld("YYYYYY", 4, "")
	for cutOff := range ring.ID(3) {
		w.name(cutOff)
	}
	w.replaceLost(3, 4, 5)
	proposing(3, 4, 5)(w)
	w.elect(3, 4)
	w.talk(3, 4, 5)
	w.mustPut(t, 3, 4)
	w.mustDenyWith(t, sideByOrder)
	if e := w.excuseFor(0, []Vote{w.runs[0].Vote, w.runs[5].Vote}); e != inexcusable {
		t.Errorf("a 404 that has heard from the put's side would have the excuse %q", e)
	}
}

// To the living this is a power cut that killed two machines, and their write-off must end that doubt.
// Had the two lived and answered, they would have known nothing either. So it leaves a gap.
func TestAWriteOffCannotTellARollbackFromAPowerCut(t *testing.T) {
	w := newWorld("XXYYX", 4, "")
	cloning(0, 1)(w)
	w.mustPut(t, 0, 1)
	w.writeOff(2)
	w.writeOff(3)
	w.replaceLost(4, 5, 6)
	proposing(4, 5, 6)(w)
	w.elect(4, 5, 6)
	w.talk(4, 5, 6)
	w.mustNotDeny(t)
}

func (w *world) mustDenyWith(t *testing.T, want excuse) {
	t.Helper()
	found := map[excuse]bool{}
	w.denials(nil, func(read []Vote) { found[w.excuseFor(0, read)] = true })
	if len(found) != 1 || !found[want] {
		t.Errorf("the denials have the excuses %v", found)
	}
}

// One dead machine is named. The two others that confirmed a change are emptied, and the later list is only asleep.
func TestOneNamedAndTwoEmptiedConfirmersDenyNothing(t *testing.T) {
	w := newWorld("ABCABCABCABC", 9, "")
	proposing(9, 10, 11)(w)
	for _, i := range []int{0, 1, 2} {
		w.canvass(9, i)
	}
	if !w.open(9) {
		t.Fatal("not opened")
	}
	w.talk(9, 10, 11)
	w.mustPut(t, 9, 10, 11)
	w.writeOff(0)
	w.empty(1)
	w.empty(2)
	living := []int{3, 4, 5, 6, 7, 8, 12, 13}
	proposing(living...)(w)
	w.elect(living...)
	w.talk(living...)
	w.mustNotDeny(t)
}
