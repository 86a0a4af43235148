package overlay_test

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/engine"
	"driftwood/internal/sim/fleet"
	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/network"
)

func TestGuestsLookUpAndAreNeverListed(t *testing.T) {
	w := newWorld(t, 1, 0.6)
	w.Start(w.NewMember(), nil, nil)
	noGuestListed := w.all(func(n *fleet.Node) bool {
		s := n.Overlay.Status()
		for _, table := range [][]peer.Info{s.Successors, s.Predecessors, s.Fingers, s.Samples, n.Overlay.Keepers().List} {
			for _, info := range table {
				if host := w.HostAt(info.Addr); host != nil && host.Firewall != nil {
					return false
				}
			}
		}
		return true
	})
	for range 80 {
		n := w.NewNode()
		n.Role.Keeper = true // as a node's storage does while keepers are scarce
		w.join(n)
		w.throughout(2*beat, "no guest is listed", noGuestListed)
	}
	w.throughout(10*time.Second, "no guest is listed", noGuestListed)
	w.within(time.Second, "the fleet is right", w.right)
	w.Run(time.Minute) // by when the firewalls have forgotten every idle flow
	w.lookUpFromEverywhere()
}

func TestAGuestOfAFounderAlone(t *testing.T) {
	w := grown(t, 2, 1, 1)
	w.lookUpFromEverywhere()
}

func TestANodeChangesStandingWithItsNetwork(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 2, Of: 40, Logs: inTime}, luck.UpTo(5, `named its successor (\S+) after it had joined`)) {
		return
	}
	w := grown(t, 40, 0, 0)
	n := w.Running()[7]
	move := func(firewall *network.Firewall) {
		w.Sleep(n) // for no time at all, so it must notice by itself
		n.Host = w.AddHost(n.Host.Campus)
		n.Host.Firewall = firewall
		w.Wake(n)
	}
	move(&network.Firewall{})
	w.within(25*time.Second, "it is a guest", n.Overlay.Guest)
	w.within(10*time.Second, "the ring closes over it", w.ringRight)
	w.lookUpFromEverywhere()
	move(nil)
	var joinedAt time.Duration
	w.within(25*time.Second, "it is a member again, and the next has stopped answering for its keys", func() bool {
		if joinedAt == 0 && !n.Overlay.Guest() {
			joinedAt = w.Now()
		}
		next := w.Running()[8].Overlay.Status()
		return w.ringRight() && lists(n.ID, next.Predecessors[:1])
	})
	for w.Now() < joinedAt+10*time.Second { // promise T2 lets a lookup trail a join by five seconds
		for _, l := range w.wrongLookups() {
			if l.Found.Owner.ID != w.Running()[8].ID {
				t.Fatalf("%v found %+v for %v", l.Origin.ID, l.Found, l.Target)
			}
			t.Errorf("a lookup named its successor %v after it had joined", l.Began-joinedAt)
		}
	}
	w.lookUpFromEverywhere()
}

func TestAGuestNoticesWhenItsFirewallOpens(t *testing.T) {
	w := grown(t, 20, 0, 0.3)
	n := w.Pick(func(n *fleet.Node) bool { return !n.Dialable() })
	w.Run(2 * time.Minute)
	n.Host.Firewall = nil
	w.within(70*time.Second, "it is on the ring", w.ringRight)
}

func TestNoCutOrLossMakesAGuestOfAMember(t *testing.T) {
	for name, fault := range map[string]func(world){
		"30% loss": func(w world) { w.Engine.Network.Loss = 0.3 },
		"cut":      func(w world) { w.Blocked = func(from, to *engine.Host) bool { return from.Campus%2 != to.Campus%2 } },
		"one-way":  func(w world) { w.Blocked = func(from, to *engine.Host) bool { return from.Campus%2 > to.Campus%2 } },
		"all deaf": func(w world) { w.Blocked = func(_, _ *engine.Host) bool { return true } },
	} {
		t.Run(name, func(t *testing.T) {
			w := grown(t, 30, 0, 0)
			fault(w)
			for range 10 {
				for _, n := range w.Running() {
					n.Overlay.NetworkChanged(w.Now())
					n.Host.Poke()
				}
				w.throughout(5*time.Second, "nobody is a guest", w.all(func(n *fleet.Node) bool { return !n.Overlay.Guest() }))
			}
			w.Blocked, w.Engine.Network.Loss = nil, 0
			w.within(40*w.Round, "the ring is right again", w.ringRight)
		})
	}
}
