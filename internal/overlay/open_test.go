package overlay_test

import (
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/known"
)

// This is the set-up of other tests here, which so pass only on some seeds.
func TestAFleetSettlesInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	known.Issue(t, `not within 15s: the fleet is right \(0 successors wrong`)
	for seed := range uint64(400) {
		worldOf(t, seed, 0.2, 0.3).grow(120)
	}
}

// Twelve founders have each stayed alone. One node of the ring was given the address of each, beside one that answered first.
func TestAJoinAddressIsTriedThoughAnotherHasAnswered(t *testing.T) {
	known.Issue(t, `not within 1m20s: there is one ring`)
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
