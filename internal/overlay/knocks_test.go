package overlay_test

import (
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/sim/engine"
	"driftwood/internal/sim/fleet"
)

// separate starts a ring of its own, whose first node is given join.
func (w world) separate(nodes int, join []netip.AddrPort, remembered []peer.Info) (first *fleet.Node) {
	first = w.NewMember()
	first.Host.Side = 1
	w.Start(first, join, remembered)
	for range nodes - 1 {
		n := w.NewMember()
		n.Host.Side = 1
		w.Start(n, []netip.AddrPort{first.Host.Addr()}, nil)
		w.Run(beat)
	}
	return first
}

func (w world) split() { w.Blocked = func(from, to *engine.Host) bool { return from.Side != to.Side } }

// One node of each small ring remembers one of the first ring, and 63 laptops that have left.
func TestOneRememberedPeerAmongManyDeadIsEnough(t *testing.T) {
	known.Issue(t, `not within 1m20s: there is one ring`)
	w := grown(t, 10, 1, 0)
	w.split()
	for _, lab := range w.Members()[:4] {
		remembered := []peer.Info{lab.Info()}
		for len(remembered) < 64 {
			remembered = append(remembered, w.NewMember().Info())
		}
		w.separate(8, nil, remembered)
	}
	w.Run(2 * time.Minute)
	w.Blocked = nil
	w.within(40*w.Round, "there is one ring", w.ringRight)
}

// Each campus has never met the others. One of its machines has their address, after two that are dead.
func TestACampusThatJoinsThroughOneOfItsMachinesFindsTheOthers(t *testing.T) {
	known.Issue(t, `not within 1m20s: there is one ring`)
	w := grown(t, 4, 1, 0)
	join := []netip.AddrPort{w.AddHost(0).Addr(), w.AddHost(0).Addr(), w.Members()[0].Host.Addr()}
	w.split()
	for range 3 {
		w.separate(40, join, nil)
	}
	w.Run(30 * time.Second)
	w.Blocked = nil
	w.within(40*w.Round, "there is one ring", w.ringRight)
}
