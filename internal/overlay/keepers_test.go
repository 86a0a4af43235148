package overlay_test

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/fleet"
	"driftwood/internal/sim/luck"
)

func (w world) keepersOwnViewsRight() bool { return w.CheckKeepers(1).WrongKeepers == 0 }

func TestMostKeepersResignAfterABoot(t *testing.T) {
	w := grown(t, 120, 1, 0)
	w.resignMost()
	w.within(25*time.Second, "the keepers know each other", w.keepersOwnViewsRight)
	w.within(6*time.Second, "everybody knows the keepers", w.keepersRight)
	w.lookUpFromEverywhere()
}

func (w world) resignMost() {
	for _, n := range w.Running() {
		stays := w.Rand.IntN(5) == 0
		w.SetRole(n, peer.Role{Keeper: stays, Stable: stays})
		w.Run(10 * time.Millisecond)
	}
}

func TestAChangeOfRoleReachesTheOtherKeepersWithinSeconds(t *testing.T) {
	w := grown(t, 120, 0.7, 0)
	w.Engine.Network.Loss = 0
	n := w.Pick(func(n *fleet.Node) bool { return !n.Role.Keeper })
	limit := 4 * time.Second // a new keeper has 52 others to meet
	for _, role := range []peer.Role{{Keeper: true}, {Keeper: true, Stable: true}, {Keeper: true, Weight: 40}, {}} {
		w.SetRole(n, role)
		w.within(limit, "the keepers know", w.keepersOwnViewsRight)
		limit = time.Second
		w.within(5*time.Second, "everybody knows", w.keepersRight)
		w.Run(time.Second)
	}
}

func TestASilentKeeperIsMissedWithinThirteenSeconds(t *testing.T) {
	w := grown(t, 120, 0.7, 0)
	for range 5 {
		w.Kill(w.Pick(func(n *fleet.Node) bool { return n.Role.Keeper }))
		w.within(13*time.Second, "the keepers know", w.keepersOwnViewsRight)
	}
}

func TestWhenAllKeepersDieTheListsEmptyAndFillAgain(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 3, Of: 40, Logs: inTime}, luck.UpTo(30, heldLate)) {
		return
	}
	w := grown(t, 120, 0.2, 0.3)
	for _, n := range w.Running() {
		if n.Role.Keeper {
			w.Kill(n)
		}
	}
	w.within(14*time.Second, "no list has anybody", w.keepersRight)
	for _, n := range w.Members() {
		w.SetRole(n, peer.Role{Keeper: true})
	}
	w.within(10*time.Second, "everybody knows the new keepers", w.keepersRight)
}

// A node that has just resigned has a list and no source, as has one that is drawing lots again.
func TestAListWithNoSourceEmptiesThoughNoNeighbourNamesAKeeper(t *testing.T) {
	w := grown(t, 40, 0.2, 0)
	keepers := w.Keepers()
	w.SetRole(w.Pick(func(n *fleet.Node) bool { return n.ID == keepers[0].ID }), peer.Role{})
	for _, n := range w.Running() {
		if n.Role.Keeper {
			w.Kill(n)
		}
	}
	w.within(14*time.Second, "no list has anybody", w.keepersRight)
}

// Now and then a node asks a ring neighbour for its source, and that may be a keeper that lies just before it.
func TestCopiesStayWholeWhileNothingChanges(t *testing.T) {
	w := grown(t, 160, 0.6, 0)
	w.Run(20 * time.Second)
	w.throughout(4*time.Minute, "everybody knows the keepers", w.keepersRight)
}

func TestTheVersionChangesWithThePictureAlone(t *testing.T) {
	w := grown(t, 30, 0.5, 0)
	w.Run(5 * time.Second)
	versions := map[*fleet.Node]uint64{}
	for _, n := range w.Running() {
		versions[n] = n.Overlay.KeepersVersion()
	}
	w.throughout(20*time.Second, "no version changes", w.all(func(n *fleet.Node) bool { return n.Overlay.KeepersVersion() == versions[n] }))
	w.Kill(w.Pick(func(n *fleet.Node) bool { return n.Role.Keeper }))
	w.within(15*time.Second, "every version changes", w.all(func(n *fleet.Node) bool { return n.Overlay.KeepersVersion() != versions[n] }))
}

// A guest that has just come knows hardly anybody but keepers. It must not go on calling the dead.
// In one of ten, some guest's seeds die too.
func TestGuestsWhoseFingersHaveAllDiedGoBackToTheirSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates many fleets")
	}
	t.Parallel()
	const seeds, mostLate = 50, 12
	late := make([]bool, seeds)
	t.Run("seeds", func(t *testing.T) {
		onEverySeed(t, seeds, func(t *testing.T, seed uint64) {
			w := worldOf(t, seed, 0.2, 0.3).grow(120)
			for _, n := range w.Running() {
				if n.Role.Keeper {
					w.Kill(n)
				}
			}
			w.Run(7 * time.Second)
			for _, n := range w.Members() {
				w.SetRole(n, peer.Role{Keeper: true})
			}
			late[seed] = !w.reaches(10*time.Second, w.keepersRight)
		})
	})
	count := len(slices.DeleteFunc(late, func(was bool) bool { return !was }))
	t.Logf("%d of %d fleets are late", count, seeds)
	if count > mostLate {
		t.Errorf("at most %d may be", mostLate)
	}
}

func TestEveryKeeperHasTheCardsOfItsView(t *testing.T) {
	w := grown(t, 120, 0.7, 0)
	haveCards := func() bool {
		return !slices.ContainsFunc(w.Running(), func(n *fleet.Node) bool {
			view := n.Overlay.Keepers()
			return n.Role.Keeper && slices.ContainsFunc(view.List, func(k peer.Info) bool { return view.Cards[k.ID].Disk != uint32(k.ID) })
		})
	}
	for _, n := range w.Running() {
		n.Overlay.SetCard(w.Now(), peer.Card{Disk: uint32(n.ID), Incarnation: 1}, true)
	}
	w.within(4*time.Second, "new cards are known", haveCards)
	w.SetRole(w.Pick(func(n *fleet.Node) bool { return !n.Role.Keeper }), peer.Role{Keeper: true})
	w.within(6*time.Second, "a new keeper has swapped cards", func() bool { return w.keepersOwnViewsRight() && haveCards() })
}
