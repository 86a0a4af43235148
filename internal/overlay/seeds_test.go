package overlay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
)

// onEverySeed plays so many seeds, fifty to a core.
func onEverySeed(t *testing.T, seeds uint64, play func(t *testing.T, seed uint64)) {
	for first := uint64(0); first < seeds; first += 50 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			for seed := first; seed < first+50; seed++ {
				play(t, seed)
			}
		})
	}
}

// This is the set-up of other tests here.
func TestAFleetSettlesInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	onEverySeed(t, 400, func(t *testing.T, seed uint64) { worldOf(t, seed, 0.2, 0.3).grow(120) })
}

// Here the keepers come among the others.
func TestAFleetThatJoinsInAnyOrderSettlesInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	onEverySeed(t, 400, func(t *testing.T, seed uint64) {
		w := worldOf(t, seed, 0.2, 0.3)
		w.Start(w.NewMember(), nil, nil)
		for range 119 {
			w.Run(beat)
			w.join(w.NewNode())
		}
		w.within(15*time.Second, "the fleet is right", w.right)
	})
}

// The limits are those of TestMostKeepersResignAfterABoot.
func TestKeepersFindEachOtherInTimeOnEverySeed(t *testing.T) {
	if testing.Short() { // as known.Issue does
		t.Skip("missed target, not tried")
	}
	t.Parallel()
	const seeds, mostLate = 200, 8
	late := make([]bool, seeds)
	t.Run("seeds", func(t *testing.T) {
		onEverySeed(t, seeds, func(t *testing.T, seed uint64) {
			w := worldOf(t, seed, 1, 0).grow(120)
			w.resignMost()
			if late[seed] = !w.reaches(25*time.Second, w.keepersOwnViewsRight) || !w.reaches(6*time.Second, w.keepersRight); late[seed] {
				w.within(40*w.Round, "everybody knows the keepers", w.keepersRight)
			}
			w.lookUpFromEverywhere()
		})
	})
	var misses []known.Miss
	if count := len(slices.DeleteFunc(late, func(was bool) bool { return !was })); count > 0 {
		misses = append(misses, known.Miss{What: "fleets whose lists of keepers are late", Figure: float64(count), Bound: mostLate})
	}
	known.Bounded(t, "missed target", false, misses)
}
