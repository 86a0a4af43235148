package overlay_test

import (
	"fmt"
	"math"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/engine"
	"driftwood/internal/sim/fleet"
	"driftwood/internal/sim/network"
)

// The sizes lie on both sides of what a ring view (25), a copy (27) and a keepers' view (53) can hold.
func TestFleetsOfEverySizeFindOwnersAndWindows(t *testing.T) {
	for _, nodes := range []int{2, 3, 13, 24, 25, 26, 28, 52, 53, 54, 90} {
		for _, keeperShare := range []float64{0, 0.5, 1} {
			t.Run(fmt.Sprint(nodes, " nodes, keepers ", keeperShare), func(t *testing.T) {
				w := grown(t, nodes, keeperShare, 0)
				w.lookUpFromEverywhere()
				w.Run(20 * time.Second) // the estimate is a running mean
				for _, n := range w.Running() {
					off := math.Abs(math.Log2(n.Overlay.Population() / float64(nodes)))
					if off > 1 || nodes < 14 && off > 0 {
						t.Fatalf("a node counts %.1f members", n.Overlay.Population())
					}
				}
			})
		}
	}
}

func TestAFounderAloneOwnsEveryKey(t *testing.T) {
	w := newWorld(t, 1, 0)
	n := w.NewMember()
	w.Start(n, nil, nil)
	found, keepers := w.Lookup(n, n.ID+1, true).Found, n.Overlay.Keepers()
	if !n.Overlay.Ready() || found.Owner.ID != n.ID || len(found.Window) != 1 || !keepers.Arc.IsWhole() {
		t.Errorf("ready: %v; found %+v; keepers %+v", n.Overlay.Ready(), found, keepers)
	}
}

func TestANewcomerIsSoonReadyAndKnowsItsKeepersByThen(t *testing.T) {
	w := grown(t, 100, 0.4, 0)
	w.Engine.Network.Loss = 0
	for i := range 9 {
		n := w.NewMember()
		n.Role = peer.Role{Keeper: i%3 == 0}
		if i%3 == 1 {
			n.Host.Firewall = &network.Firewall{}
		}
		w.join(n)
		w.within(1500*time.Millisecond, "it is ready", n.Overlay.Ready)
		if known := len(n.Overlay.Keepers().List); known < peer.WindowSize || n.Overlay.Guest() == n.Dialable() {
			t.Errorf("newcomer %d knows %d keepers, and says guest: %v", i, known, n.Overlay.Guest())
		}
	}
}

func TestDeadJoinAddressesArePassedOver(t *testing.T) {
	w := grown(t, 5, 1, 0)
	dead := []netip.AddrPort{w.AddHost(0).Addr(), w.AddHost(1).Addr()}
	stranded, n := w.NewMember(), w.NewMember()
	w.Start(stranded, dead, nil)
	w.Start(n, append(dead, w.JoinAddrs(n)[0]), nil)
	w.within(2*time.Second, "it is ready", n.Overlay.Ready)
	w.throughout(30*time.Second, "a node that reaches nobody founds no ring", func() bool { return !stranded.Overlay.Ready() })
}

// Each pair has never met anybody else, and only one of its join addresses leads to the ring.
func TestTinyRingsFindTheOthersThroughAJoinAddress(t *testing.T) {
	w := grown(t, 20, 1, 0)
	late := w.NewMember()
	for range 12 {
		first := w.NewMember()
		w.Start(first, nil, nil)
		w.Start(w.NewMember(), []netip.AddrPort{first.Host.Addr(), w.AddHost(0).Addr(), w.AddHost(1).Addr(), late.Host.Addr()}, nil)
	}
	w.Run(time.Minute)
	w.Start(late, []netip.AddrPort{w.Pick(func(n *fleet.Node) bool { return len(n.Overlay.Status().Successors) > 2 }).Host.Addr()}, nil)
	w.within(40*w.Round, "there is one ring", w.ringRight)
}

// The newcomer has never been in reach of anybody but its host, which then dies.
func TestANewcomerOnAnIslandLearnsWhomItsHostHasLost(t *testing.T) {
	w := grown(t, 12, 1, 0)
	host, born := w.Running()[5], w.NewMember()
	inside := func(h *engine.Host) bool { return h == host.Host || h == born.Host }
	w.Blocked = func(from, to *engine.Host) bool { return inside(from) != inside(to) }
	w.Run(time.Minute)
	w.Start(born, []netip.AddrPort{host.Host.Addr()}, nil)
	w.Run(30 * time.Second)
	w.Kill(host)
	w.Blocked = nil
	w.within(40*w.Round, "there is one ring", w.ringRight)
}

func TestAFleetRestartsFromWhatItRemembers(t *testing.T) {
	w := grown(t, 40, 0.5, 0.3)
	nodes := w.Running()
	memories := map[*fleet.Node][]peer.Info{}
	for _, n := range nodes {
		memories[n] = n.Overlay.Remember()
		w.Kill(n)
	}
	for _, n := range nodes {
		w.Run(4 * beat)
		w.Start(n, nil, memories[n])
	}
	w.within(20*time.Second, "the fleet is right", w.right)
}

func TestAFleetRestartsWithItsAddressesDealtOutAfresh(t *testing.T) {
	for _, nodes := range []int{3, 5, 40, 150} {
		for _, gap := range []time.Duration{0, 10 * beat} {
			t.Run(fmt.Sprint(nodes, " nodes, ", gap, " apart"), func(t *testing.T) {
				w := grown(t, nodes, 0.5, 0)
				w.dealAddresses(w.Running(), gap)
				w.within(40*w.Round, "the fleet is right", w.right)
			})
		}
	}
}

func TestTwoSidesOfACutMeetAgainAtEachOthersOldAddresses(t *testing.T) {
	w := grown(t, 40, 0.5, 0)
	w.Blocked = func(from, to *engine.Host) bool { return from.Campus%2 != to.Campus%2 }
	var sides [2][]*fleet.Node
	for _, n := range w.Running() {
		sides[n.Host.Campus%2] = append(sides[n.Host.Campus%2], n)
	}
	w.dealAddresses(sides[0], 0)
	w.dealAddresses(sides[1], 0)
	w.Run(10 * time.Minute)
	w.Blocked = nil
	w.within(40*w.Round, "the fleet is right", w.right)
}

// dealAddresses restarts nodes with nothing but their memories, each at the address of the next.
func (w world) dealAddresses(nodes []*fleet.Node, gap time.Duration) {
	var memories [][]peer.Info
	var hosts []*engine.Host
	for _, n := range nodes {
		memories, hosts = append(memories, n.Overlay.Remember()), append(hosts, n.Host)
		w.Kill(n)
	}
	for i, n := range nodes {
		n.Host = hosts[(i+1)%len(hosts)]
		w.Start(n, nil, memories[i])
		w.Run(gap)
	}
}

func TestARestartNeedsNoDiskAndMayChangeAddress(t *testing.T) {
	w := grown(t, 60, 1, 0)
	for _, moves := range []bool{false, true} {
		n := w.Running()[7]
		w.Kill(n)
		if moves {
			n.Host = w.AddHost(n.Host.Campus)
		}
		w.join(n)
		w.within(5*time.Second, "all have its address", w.right)
		w.lookUpFromEverywhere()
	}
}

func TestASleeperBlamesNobodyAndIsSoonBack(t *testing.T) {
	w := grown(t, 60, 1, 0)
	n := w.Running()[7]
	// It falls asleep one try short of evicting its successor, which it could not reach.
	successor := w.Running()[8]
	w.Blocked = func(from, to *engine.Host) bool { return from == successor.Host && to == n.Host }
	n.Overlay.Doubt(w.Now(), successor.ID)
	n.Host.Poke()
	w.Run(1900 * time.Millisecond)
	w.Sleep(n)
	w.Blocked = nil
	w.within(12*time.Second, "the others forget it", w.listedByNobody(n.ID))
	w.Run(time.Minute)
	w.Wake(n)
	w.throughout(time.Second, "it keeps its successor", func() bool { return n.Overlay.Successor() == successor.ID })
	w.within(2*time.Second, "the others have it back", w.right)
}

func TestARevokedMemberIsForgottenAtOnce(t *testing.T) {
	w := grown(t, 40, 0.5, 0)
	revoked := w.Pick(func(n *fleet.Node) bool { return n.Role.Keeper })
	w.Kill(revoked)
	w.Run(2 * beat) // for its last datagrams, which a real link would refuse
	for _, n := range w.Running() {
		n.Overlay.Forget(w.Now(), revoked.ID)
		n.Host.Poke()
	}
	w.throughout(10*time.Second, "nobody lists it", w.listedByNobody(revoked.ID))
}

func TestTheRingStaysRightAtTenPercentLoss(t *testing.T) {
	w := grown(t, 60, 0.3, 0.3)
	w.Engine.Network.Loss = 0.1
	w.throughout(time.Minute, "the ring is right", w.ringRight)
}

// Its one join address names some members, and dies. Nothing then gets through until it has tried them all.
func TestANewcomerTriesItsReferralsAgain(t *testing.T) {
	w := grown(t, 12, 1, 0)
	w.Engine.Network.Loss = 0
	door, n := w.Running()[0], w.NewMember()
	sent := 0
	w.Blocked = func(from, _ *engine.Host) bool { // but for its first two datagrams
		if from == n.Host {
			sent++
		}
		return from == n.Host && sent > 2
	}
	w.Start(n, []netip.AddrPort{door.Host.Addr()}, nil)
	w.Run(500 * time.Millisecond)
	w.Kill(door)
	w.throughout(10*time.Second, "it is not ready", func() bool { return !n.Overlay.Ready() })
	w.Blocked = nil
	w.within(40*w.Round, "there is one ring", func() bool { return n.Overlay.Ready() && w.ringRight() })
}
