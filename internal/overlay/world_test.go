package overlay_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/fleet"
	"driftwood/internal/sim/network"
)

// world is a simulated fleet on eight campuses, with 1% loss.
type world struct {
	*fleet.Fleet
	t *testing.T
}

const beat = 50 * time.Millisecond

var seed = flag.Uint64("seed", 1, "the seed of every simulated world")

func newWorld(t *testing.T, keeperShare, guestShare float64) world {
	t.Parallel()
	return worldOf(t, *seed, keeperShare, guestShare)
}

func worldOf(t *testing.T, seed uint64, keeperShare, guestShare float64) world {
	conditions := network.Consortium
	conditions.Campuses, conditions.StallEvery = 8, 0
	return world{fleet.New(fleet.Config{Nodes: 100, Seed: seed, Network: conditions, KeeperShare: keeperShare, GuestShare: guestShare}), t}
}

// grown starts a founder, has the others join one after another, and lets them settle.
func grown(t *testing.T, nodes int, keeperShare, guestShare float64) world {
	return newWorld(t, keeperShare, guestShare).grow(nodes)
}

// grow has the keepers come first. Else the first of them gets a line of followers, whose turns can be half a minute off.
func (w world) grow(nodes int) world {
	w.Start(w.NewMember(), nil, nil)
	var keepers, others []*fleet.Node
	for range nodes - 1 {
		if n := w.NewNode(); n.Role.Keeper && n.Dialable() {
			keepers = append(keepers, n)
		} else {
			others = append(others, n)
		}
	}
	for _, n := range append(keepers, others...) {
		w.Run(beat)
		w.join(n)
	}
	w.within(15*time.Second, "the fleet is right", w.right)
	return w
}

func (w world) join(n *fleet.Node) *fleet.Node {
	w.Start(n, w.JoinAddrs(n), nil)
	return n
}

func (w world) ringRight() bool { return w.WrongSuccessors() == 0 }

func (w world) keepersRight() bool {
	e := w.CheckKeepers(1)
	return e.WrongKeepers+e.WrongOthers == 0
}

func (w world) right() bool { return w.ringRight() && w.keepersRight() }

// These are the log of within, and its complaint of a condition that came to hold too late.
const inTime, heldLate = `^after \S+: `, `not within \S+ but after (\S+):`

// within runs the simulation until a condition holds. If that is late, it waits on, to say by how much.
func (w world) within(limit time.Duration, what string, holds func() bool) {
	w.t.Helper()
	began := w.Now()
	switch {
	case w.reaches(limit, holds):
		w.t.Logf("after %v: %s", w.Now()-began, what)
	case w.reaches(5*time.Minute, holds):
		w.t.Errorf("not within %v but after %v: %s", limit, w.Now()-began, what)
	default:
		w.t.Fatalf("not within %v: %s (%d successors wrong, keepers %+v)", limit, what, w.WrongSuccessors(), w.CheckKeepers(1))
	}
}

func (w world) reaches(limit time.Duration, holds func() bool) bool {
	for began := w.Now(); !holds(); w.Run(beat) {
		if w.Now()-began >= limit {
			return false
		}
	}
	return true
}

// throughout runs the simulation, and fails as soon as a condition does not hold.
func (w world) throughout(d time.Duration, what string, holds func() bool) {
	w.t.Helper()
	for began := w.Now(); w.Now()-began < d; w.Run(beat) {
		if !holds() {
			w.t.Fatalf("no longer after %v: %s", w.Now()-began, what)
		}
	}
}

func (w world) all(holds func(*fleet.Node) bool) func() bool {
	return func() bool {
		for _, n := range w.Running() {
			if !holds(n) {
				return false
			}
		}
		return true
	}
}

// listedByNobody reports whether id is in no node's ring view or list of keepers.
func (w world) listedByNobody(id ring.ID) func() bool {
	return w.all(func(n *fleet.Node) bool {
		s := n.Overlay.Status()
		return n.ID == id || !lists(id, s.Successors, s.Predecessors, n.Overlay.Keepers().List)
	})
}

func lists(id ring.ID, tables ...[]peer.Info) bool {
	for _, table := range tables {
		for _, info := range table {
			if info.ID == id {
				return true
			}
		}
	}
	return false
}

// lookUpFromEverywhere checks the owner and the window that each node finds for a random key.
func (w world) lookUpFromEverywhere() {
	w.t.Helper()
	for _, l := range w.wrongLookups() {
		w.t.Errorf("%v found %+v for %v", l.Origin.ID, l.Found, l.Target)
	}
}

// wrongLookups is lookUpFromEverywhere that leaves the owners to its caller.
func (w world) wrongLookups() []*fleet.Lookup {
	w.t.Helper()
	var records []*fleet.Lookup
	for _, n := range w.Running() {
		records = append(records, w.Lookup(n, ring.ID(w.Rand.Uint64()), true))
	}
	w.Run(2 * time.Second)
	right, keepers := w.Judge(), w.Keepers()
	for _, l := range records {
		if len(l.Found.Window) != min(len(keepers), peer.WindowSize) {
			w.t.Fatalf("a window has %d of %d keepers", len(l.Found.Window), len(keepers))
		}
		for i, keeper := range l.Found.Window {
			if want := keepers[(fleet.FirstFrom(keepers, l.Target)+i)%len(keepers)]; keeper != want {
				w.t.Fatalf("the window of %v has %v in place %d, want %v", l.Target, keeper, i, want)
			}
		}
	}
	return slices.DeleteFunc(records, right)
}
