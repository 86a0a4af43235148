package overlay_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/engine"
)

func TestAMemberThatACrowdJoinsThroughOnlyRefersIt(t *testing.T) {
	// A handshake with its cookie is over 900 B. Testing the newcomer as well would double that.
	const crowd, bytesEach = 300, 1200
	w := grown(t, 200, 0, 0)
	w.Run(30 * time.Second)
	door := w.Running()[7]
	others := func() uint64 { t := door.Overlay.Traffic(); return t.Ring + t.Fingers }
	before := door.Maintenance() - others()
	for range crowd {
		w.Start(w.NewMember(), []netip.AddrPort{door.Host.Addr()}, nil)
		w.Run(20 * time.Millisecond)
	}
	w.within(5*time.Second, "all have joined", w.ringRight)
	if each := (door.Maintenance() - others() - before) / crowd; each > bytesEach {
		t.Errorf("a newcomer cost it %d bytes", each)
	}
}

func TestANewcomerFallsBackOnTheMemberThatReferredIt(t *testing.T) {
	w := grown(t, 30, 0, 0)
	w.Run(10 * time.Second)
	door, n := w.Running()[7], w.NewMember()
	w.Blocked = func(from, to *engine.Host) bool { return from == n.Host && to != door.Host }
	w.Start(n, []netip.AddrPort{door.Host.Addr()}, nil)
	w.within(10*time.Second, "the member helps it itself", func() bool { return n.Overlay.Successor() == door.ID })
}

func TestACrowdWithSamplesSparesTheJoinAddress(t *testing.T) {
	const crowd, bytesEach = 300, 300 // a referral costs over 900
	w := grown(t, 200, 0, 0)
	w.Run(30 * time.Second)
	members := slices.Clone(w.Running())
	door, members := members[0], members[1:]
	before := door.Maintenance()
	for range crowd {
		var sample []netip.AddrPort
		for _, info := range w.Strangers(members, 4) {
			sample = append(sample, info.Addr)
		}
		w.StartEnrolled(w.NewMember(), []netip.AddrPort{door.Host.Addr()}, sample)
		w.Run(5 * time.Millisecond)
	}
	w.within(5*time.Second, "all have joined", w.ringRight)
	if each := (door.Maintenance() - before) / crowd; each > bytesEach {
		t.Errorf("a newcomer cost it %d bytes", each)
	}
}

func TestANewcomerGoesBackToItsSampleWhileTheJoinAddressIsSilent(t *testing.T) {
	w := grown(t, 30, 0, 0)
	w.Run(10 * time.Second)
	dead, n := w.NewMember(), w.NewMember()
	w.Blocked = func(from, _ *engine.Host) bool { return from == n.Host }
	w.StartEnrolled(n, []netip.AddrPort{dead.Host.Addr()}, []netip.AddrPort{w.Running()[7].Host.Addr()})
	w.Run(20 * time.Second)
	w.Blocked = nil
	w.within(20*time.Second, "it has joined", w.ringRight)
}

func TestAMemberThatEverybodySeeksHearsFromFewOfThem(t *testing.T) {
	w := grown(t, 300, 0, 0)
	w.Run(time.Minute)
	w.Engine.Network.Loss = 0
	sought, found := w.Running()[7], 0
	before := sought.Overlay.Traffic().Lookups
	for _, n := range w.Running() {
		n.Overlay.Search(w.Now(), sought.ID, func(_ peer.Time, f peer.Found) {
			if f.Owner.Contact == sought.Info().Contact {
				found++
			}
		})
		n.Host.Poke()
		w.Run(10 * time.Millisecond)
	}
	w.Run(2 * time.Second)
	// A query that reaches it costs about 1,000 B.
	if each := (sought.Overlay.Traffic().Lookups - before) / 300; found != 300 || each > 100 {
		t.Errorf("%d found it, and each cost it %d bytes", found, each)
	}
}
