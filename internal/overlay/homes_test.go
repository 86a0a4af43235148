package overlay_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/fleet"
	"driftwood/internal/sim/network"
)

var campusSize = flag.Int("campus", 200, "the members of the one large campus")

// campuses starts a fleet over some seconds.
func campuses(t *testing.T, count, nodes int, labShare float64) world {
	t.Parallel()
	conditions := network.Consortium
	conditions.Campuses, conditions.StallEvery = count, 0
	w := world{fleet.New(fleet.Config{Nodes: nodes, Seed: *seed, Network: conditions, KeeperShare: labShare, GuestShare: 0.2}), t}
	w.Start(w.NewMember(), nil, nil)
	for i := range nodes - 1 {
		if i%(1+i/100) == 0 {
			w.Run(beat)
		}
		w.join(w.NewNode())
	}
	return w
}

// homesRight reports whether each campus's nodes list all its labs and nobody who is gone, and agree on the homes of some keys.
func (w world) homesRight() bool {
	labs, laptops, first := map[int]int{}, map[int]int{}, map[int]*fleet.Node{}
	members := map[peer.Contact]*fleet.Node{}
	for _, n := range w.Members() {
		members[n.Info().Contact], first[n.Host.Campus] = n, n
		if n.Role.Keeper {
			labs[n.Host.Campus]++
		} else {
			laptops[n.Host.Campus]++
		}
	}
	return w.all(func(n *fleet.Node) bool {
		campus, homes := n.Host.Campus, n.Overlay.Homes(n.ID)
		if first[campus] == nil {
			return true
		}
		listedLabs, standIns := n.Overlay.CountHomes()
		counted := listedLabs == labs[campus] && standIns >= min(laptops[campus], 6) && standIns <= min(laptops[campus], 64)
		return counted && slices.Equal(homes, first[campus].Overlay.Homes(n.ID)) && !slices.ContainsFunc(homes, func(home peer.Info) bool {
			return members[home.Contact] == nil || members[home.Contact].Info() != home
		})
	})()
}

// rosterBytes runs the world, and returns the mean bytes a second that the labs' rosters took, and the most of any node's.
func (w world) rosterBytes(d time.Duration, run func(time.Duration)) (labsMean, most float64) {
	before := map[*fleet.Node]uint64{}
	for _, n := range w.Running() {
		before[n] = n.Overlay.Traffic().Roster
	}
	run(d)
	for _, n := range w.Running() {
		rate := float64(n.Overlay.Traffic().Roster-before[n]) / d.Seconds()
		if most = max(most, rate); n.Role.Keeper {
			labsMean += rate
		}
	}
	return labsMean / float64(max(1, len(w.Keepers()))), most
}

// churnLaptops replaces 4% of the nodes a minute.
func (w world) churnLaptops(d time.Duration) {
	changes := int(0.04 * d.Minutes() * float64(len(w.Running())))
	for range changes {
		w.Run(d / time.Duration(changes))
		w.Kill(w.Pick(func(n *fleet.Node) bool { return !n.Role.Keeper }))
		n := w.NewNode()
		n.Role = peer.Role{}
		w.join(n)
	}
}

func TestEveryCampusAgreesOnItsHomes(t *testing.T) {
	for _, labShare := range []float64{0, 0.03, 0.4} {
		t.Run(fmt.Sprint("labs=", labShare), func(t *testing.T) {
			w := campuses(t, 8, 150, labShare)
			w.within(80*time.Second, "the rosters are right", w.homesRight)
			w.churnLaptops(time.Minute)
			w.within(80*time.Second, "they are right after churn", w.homesRight)
		})
	}
}

func TestALargeCampusAgreesAndIsQuiet(t *testing.T) {
	w := campuses(t, 1, *campusSize, 0.2)
	w.within(10*time.Minute, "the rosters are right", w.homesRight)
	mean, most := w.rosterBytes(2*time.Minute, w.churnLaptops)
	if t.Logf("under churn a lab's roster takes %.0f B/s, and the busiest node's %.0f", mean, most); mean > 200 {
		t.Error("that is over its share of the upkeep")
	}
	w.within(2*time.Minute, "they are right after churn", w.homesRight)
}

func TestReadersOfADeadHomeAllMoveToItsSuccessor(t *testing.T) {
	w := campuses(t, 1, *campusSize, 0.2)
	w.within(10*time.Minute, "the rosters are right", w.homesRight)
	guest, key := w.Pick(func(n *fleet.Node) bool { return !n.Dialable() }), ring.ID(w.Rand.Uint64())
	homes := guest.Overlay.Homes(key)
	w.Kill(w.Running()[slices.IndexFunc(w.Running(), func(n *fleet.Node) bool { return n.ID == homes[0].ID })])
	guest.Overlay.Doubt(w.Now(), homes[0].ID)
	guest.Host.Poke()
	w.within(80*time.Second, "all name the second home first", w.all(func(n *fleet.Node) bool {
		return slices.Equal(n.Overlay.Homes(key)[:2], homes[1:3])
	}))
}

func TestLaptopsTakeOverWhenTheLabsCloseAndGiveWayWhenTheyOpen(t *testing.T) {
	w := campuses(t, 1, *campusSize, 0.2)
	w.within(10*time.Minute, "the rosters are right", w.homesRight)
	labs := slices.DeleteFunc(w.Members(), func(n *fleet.Node) bool { return !n.Role.Keeper })
	for _, n := range labs {
		w.Kill(n)
	}
	w.within(10*time.Minute, "the labs are struck", w.homesRight)
	for _, n := range labs {
		w.join(n)
	}
	w.within(10*time.Minute, "the labs are back", w.homesRight)
}

func TestALaptopThatWakesBringsNoDeadHomesBack(t *testing.T) {
	w := campuses(t, 1, 30, 0.3)
	w.within(80*time.Second, "the rosters are right", w.homesRight)
	sleeper := w.Pick(func(n *fleet.Node) bool { return n.Dialable() && !n.Role.Keeper })
	dead := w.Pick(func(n *fleet.Node) bool { return n.Role.Keeper })
	w.Sleep(sleeper)
	w.Kill(dead)
	w.Run(21 * time.Minute) // by when all have forgotten that it was struck
	w.Wake(sleeper)
	w.throughout(20*time.Second, "nobody else lists the dead lab", w.all(func(n *fleet.Node) bool {
		return n == sleeper || !lists(dead.ID, n.Overlay.Homes(dead.ID))
	}))
	w.within(80*time.Second, "the sleeper has caught up", w.homesRight)
}

// stop ends some nodes, and returns what starts them again on their disks.
func (w world) stop(nodes []*fleet.Node) (start func()) {
	var disks []fleet.Disk
	for _, n := range nodes {
		disks = append(disks, w.Save(n))
	}
	for _, n := range nodes {
		w.Kill(n)
	}
	return func() {
		for i, n := range nodes {
			w.Restart(n, nil, disks[i])
		}
	}
}

func TestACampusThatRestartsHasItsHomesAtOnceAndCopiesNothing(t *testing.T) {
	w := campuses(t, 1, *campusSize, 0.2)
	w.within(10*time.Minute, "the rosters are right", w.homesRight)
	start := w.stop(slices.Clone(w.Running()))
	w.Run(time.Minute)
	start()
	if !w.homesRight() {
		t.Error("the rosters are not right at the start")
	}
	mean, most := w.rosterBytes(time.Minute, w.Run)
	if t.Logf("a lab's roster takes %.0f B/s, and the busiest node's %.0f", mean, most); mean > 300 || most > 800 {
		t.Error("that is too much")
	}
	w.within(time.Minute, "the rosters are right", w.homesRight)
}

func TestASavedRosterIsPutRightAndBringsNoDeadHomeBack(t *testing.T) {
	for name, down := range map[string]time.Duration{"after a restart": 2 * time.Minute, "after a restore": 21 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			w := campuses(t, 1, 40, 0.3)
			w.within(80*time.Second, "the rosters are right", w.homesRight)
			labs := slices.DeleteFunc(w.Members(), func(n *fleet.Node) bool { return !n.Role.Keeper })
			back, dead := labs[len(labs)/2], labs[1]
			start := w.stop([]*fleet.Node{back})
			w.Kill(dead)
			w.Run(down)
			start()
			w.throughout(30*time.Second, "nobody else lists the dead lab", w.all(func(n *fleet.Node) bool {
				return n == back || !lists(dead.ID, n.Overlay.Homes(dead.ID))
			}))
			w.within(50*time.Second, "all have the lab that is back, and it has caught up", w.homesRight)
		})
	}
}

func TestLabsThatDoNotComeBackWithTheirCampusAreStruck(t *testing.T) {
	w := campuses(t, 1, 40, 0.3)
	w.within(80*time.Second, "the rosters are right", w.homesRight)
	nodes := slices.Clone(w.Running())
	dead := slices.IndexFunc(nodes, func(n *fleet.Node) bool { return n.Role.Keeper }) // the root
	w.Kill(nodes[dead])
	w.stop(slices.Delete(nodes, dead, dead+1))()
	w.within(80*time.Second, "the rosters are right", w.homesRight)
}

func TestACampusWaitsForLabsThatRestartUnderItsReaders(t *testing.T) {
	w := campuses(t, 1, 2**campusSize, 0.125)
	w.within(10*time.Minute, "the rosters are right", w.homesRight)
	w.Run(time.Minute)
	labs := len(w.Keepers())
	start := w.stop(slices.DeleteFunc(w.Members(), func(n *fleet.Node) bool { return !n.Role.Keeper }))
	laptops, before := slices.Clone(w.Running()), map[*fleet.Node]uint64{}
	for _, n := range laptops {
		before[n] = n.Overlay.Traffic().Roster
	}
	for range 3 {
		for _, n := range laptops {
			for _, home := range n.Overlay.Homes(ring.ID(w.Rand.Uint64()))[:2] {
				n.Overlay.Doubt(w.Now(), home.ID)
			}
			n.Host.Poke()
		}
		w.Run(2 * time.Second)
	}
	start()
	w.throughout(30*time.Second, "few labs are struck", w.all(func(n *fleet.Node) bool {
		listed, _ := n.Overlay.CountHomes()
		return 4*listed >= 3*labs
	}))
	for _, n := range laptops {
		if spent := n.Overlay.Traffic().Roster - before[n]; spent > 30_000 {
			t.Fatalf("a laptop has spent %d bytes", spent)
		}
	}
}
