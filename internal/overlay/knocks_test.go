package overlay_test

import (
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/engine"
	"driftwood/internal/sim/fleet"
	"driftwood/internal/sim/luck"
	"driftwood/internal/upkeep"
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
func TestOneRememberedPeerAmongManyDeadIsEnough(t *testing.T) { rememberOnePeer(t, 0) }

func TestOneRememberedPeerIsEnoughForANodeWithNoRoom(t *testing.T) {
	rememberOnePeer(t, upkeep.Limit)
}

// Storm 52210436. All that its join addresses can name are dead, and it remembers nobody but them.
func TestANodeThatRemembersOnlyItsJoinAddressesGetsPastTheirDeadReferrals(t *testing.T) {
	w := newWorld(t, 0, 0)
	a, b, n := w.NewMember(), w.NewMember(), w.NewMember()
	var dead []peer.Info
	for range 64 {
		dead = append(dead, w.NewMember().Info())
	}
	w.Start(a, []netip.AddrPort{b.Host.Addr()}, dead)
	w.Start(b, []netip.AddrPort{a.Host.Addr()}, dead)
	w.within(40*w.Round, "the two have met", w.ringRight)
	w.Start(n, []netip.AddrPort{a.Host.Addr(), b.Host.Addr()}, []peer.Info{a.Info(), b.Info()})
	w.within(5*w.Round, "there is one ring", w.ringRight)
}

// That node spends so many bytes a second on other work.
func rememberOnePeer(t *testing.T, spent int) {
	w := grown(t, 10, 1, 0)
	w.split()
	for _, lab := range w.Members()[:4] {
		remembered := []peer.Info{lab.Info()}
		for len(remembered) < 64 {
			remembered = append(remembered, w.NewMember().Info())
		}
		n := w.separate(8, nil, remembered)
		w.EachSecond = append(w.EachSecond, func() { n.Spend(w.Now(), spent) })
	}
	w.Run(2 * time.Minute)
	w.Blocked = nil
	w.within(40*w.Round, "there is one ring", w.ringRight)
}

// Each campus has never met the others. One of its machines has their address, after two that are dead.
// It has no room under its ceiling, as after a boot.
func TestACampusThatJoinsThroughOneOfItsMachinesFindsTheOthers(t *testing.T) {
	w := grown(t, 4, 1, 0)
	join := []netip.AddrPort{w.AddHost(0).Addr(), w.AddHost(0).Addr(), w.Members()[0].Host.Addr()}
	w.split()
	for range 3 {
		door := w.separate(40, join, nil)
		w.EachSecond = append(w.EachSecond, func() { door.Spend(w.Now(), upkeep.Limit) })
	}
	w.Run(30 * time.Second)
	w.Blocked = nil
	w.within(40*w.Round, "there is one ring", w.ringRight)
}

// A reply to a shuffle can come while a starting node waits for its join address, and is then taken for referrals.
func TestReferralsFromAnotherMemberDoNotEndTheKnocksAtAJoinAddress(t *testing.T) {
	w := grown(t, 4, 1, 0)
	join := []netip.AddrPort{w.Members()[0].Host.Addr()}
	w.split()
	for range 4 {
		door := w.NewMember()
		door.Host.Side = 1
		follow := func(count int) {
			for range count {
				n := w.NewMember()
				n.Host.Side = 1
				w.Start(n, []netip.AddrPort{door.Host.Addr()}, nil)
			}
		}
		follow(3)
		w.Run(beat)
		w.Start(door, []netip.AddrPort{w.AddHost(0).Addr(), w.AddHost(0).Addr(), join[0]}, nil)
		follow(36)
		w.Run(time.Second)
	}
	w.Run(30 * time.Second)
	w.Blocked = nil
	w.within(40*w.Round, "there is one ring", w.ringRight)
}

// Twelve founders have each stayed alone. One node of the ring was given the address of each, beside one that answered first.
func TestAJoinAddressIsTriedThoughAnotherHasAnswered(t *testing.T) {
	w := grown(t, 60, 0.2, 0)
	w.split()
	for _, member := range w.Members()[:12] {
		founder := w.separate(1, nil, nil)
		w.Start(w.NewMember(), []netip.AddrPort{member.Host.Addr(), founder.Host.Addr()}, nil)
	}
	w.Run(30 * time.Second)
	w.Blocked = nil
	w.within(40*w.Round, "there is one ring", w.ringRight)
}

// All have the founder's address, and a few have a second.
func TestARareJoinAddressIsTriedBesideACommonOne(t *testing.T) {
	w := grown(t, 2, 1, 0)
	common := w.Members()[0].Host.Addr()
	w.split()
	for i := range 120 {
		join := []netip.AddrPort{common}
		if i >= 110 {
			join = append(join, w.separate(1, nil, nil).Host.Addr())
		}
		w.Start(w.NewMember(), join, nil)
		w.Run(beat)
	}
	w.Run(30 * time.Second)
	w.Blocked = nil
	w.within(40*w.Round, "there is one ring", w.ringRight)
}

// Eight nodes of a ring of hundreds each remember one founder that has stayed alone, and 63 laptops that have left.
func TestOneRememberedPeerIsEnoughOnALargeRing(t *testing.T) {
	w := grown(t, 400, 0.2, 0)
	w.split()
	for _, member := range w.Members()[:8] {
		remembered := []peer.Info{w.separate(1, nil, nil).Info()}
		for len(remembered) < 64 {
			remembered = append(remembered, w.NewMember().Info())
		}
		w.Start(w.NewMember(), []netip.AddrPort{member.Host.Addr()}, remembered)
	}
	w.Run(10 * time.Second)
	w.Blocked = nil
	w.within(40*w.Round, "there is one ring", w.ringRight)
}

// Each campus's uplink drops most of what it is given, and for longer than a member has tries.
func TestARingHoldsWhileMostDatagramsBetweenCampusesAreLost(t *testing.T) {
	w := grown(t, 30, 0.5, 0)
	lose := func(share float64) {
		w.Blocked = func(from, to *engine.Host) bool { return from.Campus != to.Campus && w.Rand.Float64() < share }
	}
	lose(0.35)
	w.Run(time.Minute)
	lose(0.55)
	w.Run(time.Minute)
	w.throughout(time.Minute, "every successor is right", w.ringRight)
}

// lossy is a ring that has long lost a share of the datagrams between campuses.
func lossy(t *testing.T, seed uint64, share float64) world {
	w := worldOf(t, seed, 0.5, 0).grow(30)
	w.Blocked = func(from, to *engine.Host) bool { return from.Campus != to.Campus && w.Rand.Float64() < share }
	w.Run(90 * time.Second)
	return w
}

// Here the loss is about what counts as heavy, where the gauge must not go on and off.
func TestARingHoldsWhileNearlyHalfOfAllDatagramsAreLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := lossy(t, seed, 0.45)
		w.throughout(time.Minute, "every successor is right", w.ringRight)
	}
}

func TestTheDeadAreAskedNoLongerThanTheLossExplains(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 3, Of: 40, Logs: inTime}, luck.UpTo(40, heldLate)) {
		return
	}
	t.Parallel()
	for seed := range uint64(4) {
		w := lossy(t, seed, 0.3)
		for i, n := range w.Running() {
			if i%6 < 2 {
				w.Kill(n)
			}
		}
		w.within(20*time.Second, "the ring has closed", w.ringRight)
	}
}
