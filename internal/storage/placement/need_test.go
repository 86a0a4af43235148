package placement

import (
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// copiesFrom reads words such as "a b:down c:nightly": a campus, and what is special about the copy on it.
func copiesFrom(text string) (copies []Copy) {
	states := map[string]State{"": Live, "nightly": Live, "asleep": Asleep, "leaving": Leaving, "down": Down, "out": Out}
	for i, word := range strings.Fields(text) {
		campus, special, _ := strings.Cut(word, ":")
		c := Copy{State: states[special]}
		c.ID, c.Campus = ring.ID(1000+i), peer.Campus(campus[0]-'a')
		c.Stable, c.Nightly = true, special == "nightly" || special == "asleep"
		copies = append(copies, c)
	}
	return copies
}

func TestNeedIsAsUrgentAsTheRisk(t *testing.T) {
	choice := ChoiceAmong(labs(24, 6))
	for copies, want := range map[string]Reason{
		"a b c d":                         None,
		"a b c c":                         None,
		"a b c d:down":                    None,
		"a b c d:asleep":                  None,
		"a b c:asleep d:asleep":           Night,
		"a b c:asleep c:asleep":           Urgent,
		"a b c:asleep d:down":             Urgent,
		"a b d c:asleep c:asleep":         None,
		"a b c":                           Routine,
		"a b c d:out":                     Routine,
		"a b c d:leaving":                 Routine,
		"a b:nightly c:nightly d:nightly": Routine,
		"a b c:down d:down":               Urgent,
		"a a a a":                         Spread,
		"a a b c:down":                    Spread,
		"a b:down c:down d:down":          Critical,
		"a:leaving b:out c:out d:out":     Critical,
		"a:nightly b:down c:asleep d:asleep e f:out": Night,
	} {
		if got := NeedOf(copiesFrom(copies), choice).Reason; got != want {
			t.Errorf("%s: reason %d, want %d", copies, got, want)
		}
	}
}

func TestNothingIsNeededThatNobodyOffers(t *testing.T) {
	thirdIsFull, allNightly := labs(24, 3), labs(24, 6)
	for i := range 24 {
		thirdIsFull[i].Weight *= uint8(count(thirdIsFull[i].Campus != 2))
		allNightly[i].Nightly = true
	}
	for copies, keepers := range map[string][]peer.Info{
		"a a a a": labs(24, 1),
		"a a b b": thirdIsFull,
		"a:nightly b:nightly c:nightly d:nightly": allNightly,
	} {
		if need := NeedOf(copiesFrom(copies), ChoiceAmong(keepers)); need.Reason != None {
			t.Errorf("%s needs %+v", copies, need)
		}
	}
}

func TestRepairEndsWithTheFewestCopiesThatWillDo(t *testing.T) {
	keepers := labs(24, 6)
	for i := range keepers {
		keepers[i].Nightly = keepers[i].Campus < 3
	}
	for text, want := range map[string]int{
		"a":                 3,
		"a a a a":           2,
		"d e c:down f:down": 1,
		"a:nightly b:nightly c:nightly c:nightly": 2,
	} {
		for n := range 50 {
			copies, made := copiesFrom(text), 0
			for ; made <= want && NeedOf(copies, ChoiceAmong(keepers)).Reason != None; made++ {
				copies = append(copies, Copy{Targets(keyOf(n), NeedOf(copies, ChoiceAmong(keepers)), copies, keepers, 1)[0], Live})
			}
			if made != want {
				t.Fatalf("%s, key %d: %d copies were made, want %d", text, n, made, want)
			}
		}
	}
}

// Where no machine stays on, those that are still awake must do.
func TestABlobNeedsThreeCopiesThatAreAwake(t *testing.T) {
	keepers := labs(24, 6)
	for i := range keepers {
		keepers[i].Nightly = true
	}
	for text, want := range map[string]Need{
		"a:nightly b:nightly c:nightly d:asleep": {},
		"a:nightly b:nightly c:asleep d:asleep":  {Reason: Night},
	} {
		if got := NeedOf(copiesFrom(text), ChoiceAmong(keepers)); got != want {
			t.Errorf("%s needs %+v", text, got)
		}
	}
}

func TestFourCopiesDoByDayWhereverMachinesStayOn(t *testing.T) {
	for staying := range peer.Campus(5) {
		keepers := labs(24, 4)
		for i := range keepers {
			keepers[i].Nightly = keepers[i].Campus >= staying
		}
		for n := range 50 {
			var copies []Copy
			for _, k := range Rank(keyOf(n), keepers, nil, Copies) {
				copies = append(copies, Copy{k, Live})
			}
			if need := NeedOf(copies, ChoiceAmong(keepers)); need.Reason != None {
				t.Fatalf("with %d campuses that stay on, key %d needs %+v", staying, n, need)
			}
		}
	}
}

// Two copies on one campus would have to be repaired whenever that is away.
func TestANewCopyAvoidsTheCampusOfOneThatIsDown(t *testing.T) {
	copies := copiesFrom("a b c:down d:down")
	for campuses, want := range map[int][]peer.Campus{5: {4}, 4: {2, 3}} {
		for n := range 50 {
			if target := Targets(keyOf(n), Need{Reason: Urgent}, copies, labs(24, campuses), 1)[0]; !slices.Contains(want, target.Campus) {
				t.Fatalf("of %d campuses, key %d goes to number %d", campuses, n, target.Campus)
			}
		}
	}
}

func TestOnlyWhatCannotWaitGoesToFullStores(t *testing.T) {
	keepers := labs(6, 6)
	for i := range keepers {
		keepers[i].Weight = 0
	}
	copies := []Copy{{keepers[0], Live}, {keepers[1], Down}}
	for why, want := range map[Reason]int{MakeRoom: 0, Routine: 0, Drain: 4, Critical: 4} {
		if got := Targets(keyOf(0), Need{Reason: why}, copies, keepers, 6); len(got) != want {
			t.Errorf("reason %d: %d targets, want %d", why, len(got), want)
		}
	}
}

func TestCopiesLeaveThePreferenceListOnlyOnceTwoAreOnIt(t *testing.T) {
	keepers := labs(60, 6)
	list, view := keepers[:24], keepers[10:]
	copies := []Copy{{keepers[0], Live}, {keepers[1], Down}, {keepers[30], Live}}
	if got := Widen(list, view, copies); !slices.Equal(got, list) {
		t.Errorf("with one live copy on the list, there are %d keepers to choose from", len(got))
	}
	copies[1].State = Asleep
	if got := Widen(list, view, copies); !slices.Equal(got, keepers) {
		t.Errorf("with two, there are %d", len(got))
	}
}

func TestAFourthCopyLeavesThePreferenceListOnlyForMoreRoomOrForTheNight(t *testing.T) {
	keepers := labs(60, 6)
	list, view := keepers[:24], keepers[10:]
	keepers[40].Weight += stepsPerDoubling
	keepers[41].Weight += stepsPerDoubling - 1
	copies := []Copy{{keepers[0], Live}, {keepers[1], Live}, {keepers[2], Live}}
	if got := Widen(list, view, copies); !slices.Equal(got, append(slices.Clone(list), keepers[40])) {
		t.Errorf("there are %d keepers to choose from, want the list and the one with twice its weight", len(got))
	}
	for i := range 6 {
		list[i].Weight = keepers[40].Weight
	}
	if got := Widen(list, view, copies); !slices.Equal(got, list) {
		t.Errorf("where a quarter of the list has as much room, there are %d", len(got))
	}
	copies[2].Nightly = true
	if got := Widen(list, view, copies); !slices.Equal(got, keepers) {
		t.Errorf("with a holder that is off at night, there are %d", len(got))
	}
}

func TestHoldersAgreeOnAPrimaryThatIsInReach(t *testing.T) {
	chosen := map[ring.ID]bool{}
	for n := range 50 {
		copies := copiesFrom("a:down b c d:asleep")
		primary := copies[Primary(keyOf(n), copies)]
		if slices.Reverse(copies); copies[Primary(keyOf(n), copies)] != primary || primary.State != Live {
			t.Fatalf("key %d: %+v", n, primary)
		}
		chosen[primary.ID] = true
		if Primary(keyOf(n), copiesFrom("a b:leaving c")) != 1 || Primary(keyOf(n), copiesFrom("a:down b:asleep")) != -1 {
			t.Fatalf("key %d: want the one that is leaving, and none where none is in reach", n)
		}
	}
	if len(chosen) != 2 {
		t.Error("one holder has all the work")
	}
}

func TestASilentHolderIsWaitedForByItsHabit(t *testing.T) {
	lab, laptop := peer.Role{Stable: true}, peer.Role{}
	const nights Hours = 0xfc007f // from 18:00 to 07:00
	for _, c := range []struct {
		role         peer.Role
		off          Hours
		silent, hour time.Duration
		want         State
	}{
		{laptop, nights, time.Second, 23, Out},
		{lab, 0, OutAfter - time.Second, 23, Down},
		{lab, 0, OutAfter, 23, Out},
		{lab, nights, time.Minute, 18, Asleep},
		{lab, nights, 8 * time.Hour, 20, Down}, // since noon
		{lab, nights, 13 * time.Hour, 7, Asleep},
		{lab, nights, time.Minute, 12, Down},
		{lab, nights, 15 * time.Hour, 9, Down}, // a weekend
		{lab, nights, 29 * time.Hour, 23, Down},
		{lab, nights, 72 * time.Hour, 18, Out},
		{lab, nights, 15 * time.Hour, 3, Out}, // since noon
	} {
		if got := StateOfSilent(c.role, Habit{Off: c.off}, c.silent, OutAfter, midnight.Add(c.hour*time.Hour), fellows(c.off, "SSSS")); got != c.want {
			t.Errorf("%+v: state %d", c, got)
		}
	}
}

func TestALabThatDoesNotOpenWithTheOthersIsOut(t *testing.T) {
	const nights Hours = 0xfc007f
	if got := StateOfSilent(peer.Role{Stable: true}, Habit{Off: nights}, 15*time.Hour, OutAfter, midnight.Add(9*time.Hour), fellows(nights, "SAAA")); got != Out {
		t.Errorf("state %d", got)
	}
}

func TestALabThatHasLearntItsHoursIsClosedUntilItsFellowsOpen(t *testing.T) {
	const nights Hours = 0xfc007f // from 18:00 to 07:00
	for _, c := range []struct {
		since, now time.Duration // hours
		machines   string
		want       bool
	}{
		{7, 7, "SAAA", false}, {17, 17, "SAAA", false}, {12, 23, "SSSS", false}, {18, 33, "SAAA", false}, {18, 90, "SSSS", false},
		{17, 17, "SSSS", true}, {18, 23, "SAAA", true}, {18, 36, "SSSS", true}, {18, 36, "S", true},
	} {
		lab := peer.Role{Keeper: true, Stable: true}
		if (Habit{Off: nights}).IsClosed(lab, (c.now-c.since)*time.Hour, midnight.Add(c.now*time.Hour), fellows(nights, c.machines)) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

// fellows has a machine for each letter: S is silent and A awake, on the judged one's campus, and s and a on another.
func fellows(off Hours, machines string) iter.Seq2[Habit, bool] {
	return func(yield func(Habit, bool) bool) {
		for _, m := range machines {
			if !yield(Habit{Campus: peer.Campus(count(m >= 'a')), Off: off}, m == 'S' || m == 's') {
				return
			}
		}
	}
}

func TestAMachineIsAsleepOnlyWithThoseThatShareItsHabit(t *testing.T) {
	const nights Hours = 0xfc007f
	for machines, want := range map[string]State{
		"S": Down, "SS": Down, "SSaaaa": Down, "SsaaAA": Down, "SSAAssssssss": Down, "SSSAAAA": Down,
		"SSSAaaaaaaaa": Down, "SSSAsssaaaaa": Down, "SAssss": Down, "SSSSSSSSSA": Asleep,
		"SSS": Asleep, "Sssssa": Asleep, "SSSSaaaaaaaa": Asleep,
	} {
		if got := StateOfSilent(peer.Role{Stable: true}, Habit{Off: nights}, time.Minute, OutAfter, midnight, fellows(nights, machines)); got != want {
			t.Errorf("%s: state %d", machines, got)
		}
	}
	const afternoons = nights | 0x03c000
	if StateOfSilent(peer.Role{Stable: true}, Habit{Off: nights}, time.Minute, OutAfter, midnight, fellows(afternoons, "SSSS")) != Down {
		t.Error("machines with another habit were taken as its fellows")
	}
}

// Campuses c and d may have been lost.
func TestAStoreThatIsNineTenthsFullTakesACopyOfABlobWithTwoAwake(t *testing.T) {
	need := NeedOf(copiesFrom("a:nightly b:nightly c:asleep d:asleep"), ChoiceAmong(labs(24, 4)))
	if !Takes(need.Reason, 1, 91, 100, 0) {
		t.Error("no copy is made, and two more crashes could lose it")
	}
}
