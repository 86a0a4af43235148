package overlay_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/sim/fleet"
	"driftwood/internal/sim/network"
	"driftwood/internal/wire"
)

// clone starts another machine from a node's image.
func (w world) clone(original *fleet.Node, firewall *network.Firewall, remembered []peer.Info) *fleet.Node {
	n := &fleet.Node{ID: original.ID, Role: original.Role, Host: w.AddHost(original.Host.Campus)}
	n.Host.Firewall = firewall
	join := w.JoinAddrs(n)
	if original.Running() && w.Rand.IntN(2) == 0 {
		join = []netip.AddrPort{original.Host.Addr()}
	}
	w.Start(n, join, remembered)
	return n
}

// onlyPlaced reports whether one process has its id's place in every neighbour's view, and the others are set aside.
func (w world) onlyPlaced(elder *fleet.Node, clones []*fleet.Node) func() bool {
	elsewhere := func(p peer.Info) bool { return p.ID == elder.ID && p.Addr != elder.Host.Addr() }
	return func() bool {
		members := slices.DeleteFunc(w.Members(), func(n *fleet.Node) bool { return slices.Contains(clones, n) })
		for i, n := range members {
			s := n.Overlay.Status()
			if s.Guest || n.Overlay.Successor() != members[(i+1)%len(members)].ID ||
				slices.ContainsFunc(slices.Concat(s.Successors, s.Predecessors), elsewhere) {
				return false
			}
		}
		return !slices.ContainsFunc(clones, func(n *fleet.Node) bool {
			return !n.Overlay.Ready() || !n.Overlay.Guest() || !n.Overlay.SetAside() || n.Overlay.Self().Keeper
		})
	}
}

func TestAllClonesButTheLongestRunningAreSetAside(t *testing.T) {
	for _, c := range []struct {
		nodes, clones int
		gap           time.Duration
	}{{3, 1, 0}, {24, 20, 0}, {24, 20, 4 * beat}, {24, 50, 0}, {120, 20, 4 * beat}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := grown(t, c.nodes, 1, 0)
			w.Run(time.Minute)
			original := w.Running()[1]
			var clones []*fleet.Node
			for i := range c.clones {
				clones = append(clones, w.clone(original, nil, original.Overlay.Remember()[:i%2*2]))
				w.Run(c.gap)
			}
			w.Run(15 * time.Second)
			before := map[*fleet.Node]uint64{}
			for _, n := range w.Running() {
				before[n] = n.Maintenance()
			}
			w.throughout(time.Minute, "the original has the place", w.onlyPlaced(original, clones))
			for n, bytes := range before {
				if rate := (n.Maintenance() - bytes) / 60; rate > 4000 { // storage needs the rest
					t.Errorf("%v spends %d B/s", n.Host.Addr(), rate)
				}
			}
			if known := len(original.Overlay.Clones()); known != c.clones {
				t.Errorf("the original reports %d clones", known)
			}
			for _, n := range clones {
				l := w.Lookup(n, original.ID, true)
				w.within(3*time.Second, "a clone's lookup ends", func() bool { return l.Ended != peer.Never })
				if l.Found.Owner.Addr != original.Host.Addr() {
					t.Errorf("a clone found %+v", l.Found.Owner)
				}
			}

			w.Kill(original)
			w.Run(40 * w.Round)
			heir := slices.IndexFunc(clones, func(n *fleet.Node) bool { return !n.Overlay.Guest() })
			if heir < 0 || heir > 0 && c.gap > 0 {
				t.Fatalf("clone %d has the place", heir)
			}
			rest := slices.Delete(slices.Clone(clones), heir, heir+1)
			w.throughout(time.Minute, "the next in age has the place", w.onlyPlaced(clones[heir], rest))
			for _, n := range rest {
				w.Kill(n)
			}
			w.within(2*time.Minute, "the trouble is over", func() bool { return len(clones[heir].Overlay.Clones()) == 0 })
		})
	}
}

func TestACloneBehindAFirewallLeavesThePlaceToOneThatCanBeDialled(t *testing.T) {
	for _, guestFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(guestFirst), func(t *testing.T) {
			w := grown(t, 120, 1, 0)
			member := w.Running()[7]
			if guestFirst {
				w.Kill(member)
				w.Run(10 * time.Second)
			}
			guest := w.clone(member, &network.Firewall{}, nil)
			if guestFirst {
				w.Run(time.Minute)
				member = w.clone(member, nil, nil)
			}
			w.within(time.Minute, "the guest is set aside", guest.Overlay.SetAside)
			w.Run(5 * time.Second)
			w.throughout(time.Minute, "the member has the place", w.onlyPlaced(member, []*fleet.Node{guest}))
		})
	}
}

func TestARestartAtANewAddressIsNoClone(t *testing.T) {
	w := grown(t, 40, 1, 0)
	n := w.Running()[7]
	for range 5 {
		remembered := n.Overlay.Remember()
		w.Kill(n)
		n.Host = w.AddHost(n.Host.Campus)
		w.Start(n, nil, remembered)
		w.throughout(3*time.Second, "it knows of no clone", func() bool { return !n.Overlay.Guest() && len(n.Overlay.Clones()) == 0 })
		w.within(2*time.Second, "all have its address", w.right)
	}
}

func TestNoOtherMemberCanSetANodeAside(t *testing.T) {
	var asks [][]byte
	b := newBare(5, func(message []byte) {
		if gossip.Kind(message[0]) == gossip.CloneAsk {
			asks = append(asks, slices.Clone(message))
		}
	})
	victim, liar := b.nodes[1], b.nodes[2]
	port := gossip.Port{Standing: gossip.Member, Self: liar.Self()}
	speakAs := func(sender peer.Contact) {
		port.Sender = senderFunc(func(_ peer.Contact, message []byte) { victim.Receive(b.now, peer.Identity{Contact: sender}, message) })
	}
	speakAs(liar.Self().Contact)
	for i := range 100 {
		port.Send(b.now, victim.Self().Contact, gossip.CloneHint, func(w *wire.Writer) { w.Addr(bareAddr(100 + i)) })
	}
	if len(asks) == 0 || len(asks) > 5 {
		t.Fatalf("100 hints drew %d asks", len(asks))
	}
	// A hello is not secret, so the liar knows what to echo.
	answer := func() {
		port.Send(b.now, victim.Self().Contact, gossip.CloneAnswer, func(w *wire.Writer) {
			w.U64(1)
			w.U64(uint64(1000 * time.Hour))
			w.Raw(asks[0][len(asks[0])-16:])
			w.U8(2)
			w.Addr(bareAddr(0))
		})
	}
	answer()
	victim.Receive(b.now, peer.Identity{Contact: victim.Self().Contact}, asks[0]) // its own ask, sent back
	if victim.Guest() || len(victim.Clones()) > 0 {
		t.Fatal("a lie was believed")
	}
	speakAs(peer.Contact{ID: victim.Self().ID, Addr: bareAddr(100)})
	if answer(); !victim.SetAside() {
		t.Fatal("the same words from its own credential were not believed")
	}
	b.run(10 * time.Second)
	if answer(); victim.Guest() {
		t.Fatal("an old answer was believed")
	}
}
