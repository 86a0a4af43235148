package overlay_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/sim/fleet"
	"driftwood/internal/sim/network"
	"driftwood/internal/wire"
)

// Two machines that have two addresses each would otherwise hint to each other for ever.
func TestAHintFromASecondAddressDrawsNoHint(t *testing.T) {
	hints := 0
	b := newBare(5, func(message []byte) {
		if gossip.Kind(message[0]) == gossip.CloneHint {
			hints++
		}
	})
	node, neighbour := b.nodes[1], b.nodes[2].Self()
	first, second := neighbour.Addr, bareAddr(100)
	say := func(kind gossip.Kind, from netip.AddrPort) {
		port := gossip.Port{Standing: gossip.Member, Self: neighbour, Sender: senderFunc(func(_ peer.Contact, message []byte) {
			node.Receive(b.now, peer.Identity{Contact: peer.Contact{ID: neighbour.ID, Addr: from}, MayStore: true}, message)
		})}
		port.Send(b.now, node.Self().Contact, kind, func(w *wire.Writer) { w.Addr(bareAddr(101)) })
	}
	if say(gossip.Finger, second); hints != 1 {
		t.Fatalf("a request from another address drew %d hints", hints)
	}
	for range 10 {
		say(gossip.CloneHint, first)
		say(gossip.CloneHint, second)
	}
	if hints > 1 {
		t.Errorf("%d of 20 hints were answered by hints", hints-1)
	}
}

func TestLaptopsThatOnlyTheirOwnCampusCanDialAreGuests(t *testing.T) { behindBorders(t, 3, false) }

func TestACampusWhoseProbesCannotGetOutMakesNoGuestsOfOthers(t *testing.T) {
	for _, campuses := range []int{2, 3} {
		t.Run(fmt.Sprint(campuses), func(t *testing.T) {
			w := newWorld(t, 1, 0)
			var labs []*fleet.Node
			for i := range 4 * campuses {
				n := w.NewMember()
				n.Host.Campus, n.Host.OnePort = i/4, i/4 == campuses-1
				if labs = append(labs, n); i == 0 {
					w.Start(n, nil, nil)
				} else {
					w.join(n)
				}
				w.Run(time.Second)
			}
			for range 15 * 60 { // each member tests itself again meanwhile
				w.Run(time.Second)
				if slices.ContainsFunc(labs, func(n *fleet.Node) bool { return n.Overlay.Guest() }) {
					t.Fatal("a lab that all can dial is a guest")
				}
			}
			laptop := w.NewMember()
			laptop.Host.Campus, laptop.Host.Firewall = 0, new(network.Firewall)
			w.join(laptop)
			w.within(30*time.Second, "a laptop behind a NAT is a guest", laptop.Overlay.Guest)
		})
	}
}

func TestVisitorsPutNoLaptopBehindABorderOnTheRing(t *testing.T) {
	behindBorders(t, 3, true)
}

func TestVisitorsBetweenTwoCampusesPutNoLaptopOnTheRing(t *testing.T) {
	known.Issue(t, "laptops behind a border firewall are on the ring")
	behindBorders(t, 2, true)
}

// Nodes of v0.3.0 answer no check of a prober's outlet. See journal/bugs/a-campus-whose-probes-cannot-get-out.md.
func TestTwoCampusesOfWhichOneAnswersNoChecksPutNoLaptopOnTheRing(t *testing.T) {
	known.Issue(t, "laptops behind a border firewall are on the ring")
	behindBorders(t, 2, false, gossip.DialChecked)
}

func TestTwoCampusesPutNoLaptopBehindABorderOnTheRing(t *testing.T) { behindBorders(t, 2, false) }

func behindBorders(t *testing.T, campuses int, someVisit bool, neverSent ...gossip.Kind) {
	w := newWorld(t, 1, 0)
	w.Mute = func(kind gossip.Kind) bool { return slices.Contains(neverSent, kind) }
	on := func(campus int, firewall *network.Firewall) *fleet.Node {
		n := w.NewMember()
		n.Host.Campus, n.Host.Firewall = campus%campuses, firewall
		return n
	}
	w.Start(on(0, nil), nil, nil)
	for i := 1; i < 9; i++ {
		w.join(on(i, nil))
		w.Run(time.Second)
	}
	w.within(15*time.Second, "the labs have met", w.right)
	var laptops []*fleet.Node
	for i := range 40 {
		laptops = append(laptops, w.join(on(i, &network.Firewall{AtBorder: true})))
		if someVisit && i%5 == 0 {
			laptops[i].Host.Campus = (i + 1) % campuses // its credential names the other
		}
		w.Run(2 * beat)
	}
	w.Run(40 * w.Round)
	members := 0
	for _, n := range laptops {
		if !n.Overlay.Guest() {
			members++
		}
	}
	if members > 0 {
		t.Fatalf("%d of %d laptops behind a border firewall are on the ring", members, len(laptops))
	}
	w.within(time.Second, "the labs are the ring", w.right)
	w.lookUpFromEverywhere()
}
