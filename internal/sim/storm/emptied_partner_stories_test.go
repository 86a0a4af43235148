package storm

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/placement"
)

// Each flap of the cut has most partners asked anew, and the emptied ones, whose ids are highest, must not wait behind them.
func TestEmptiedPartnersAreNoticedThoughACutFlapsAndCeilingsAreFull(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const labs, cutOff, flap = 32, 22, 6 * time.Second
	for seed := range uint64(8) {
		s := &storm{World: whole.New(seed), shape: shape{Campuses: 3}, counts: map[string]int{}}
		s.Run(15 * time.Second)
		s.enrol(labs, whole.Spec{AlwaysOn: true})
		s.Run(15 * time.Second)
		s.demand(PutsWork, s.Await(serviceTime, s.checkService))
		blobs := s.stocked(600)
		s.WatchRepair()
		byID := slices.SortedFunc(slices.Values(s.Machines), func(a, b *whole.Machine) int { return cmp.Compare(a.ID, b.ID) })
		emptied := byID[labs-2:]
		each(byID[cutOff:], s.fillCeiling)
		cutAndHeal := func() {
			s.isolate(byID[:cutOff], flap)
			s.Run(2 * flap)
		}
		cutAndHeal()
		each(emptied, kill, wipe, start)
		for end := s.Now() + whole.RepairTime + flap; s.Now() < end && s.Broken == nil; {
			cutAndHeal()
		}
		if s.Broken == nil {
			continue
		}
		for _, b := range blobs {
			for _, holder := range b.Holders() {
				for _, m := range emptied {
					counted := slices.Contains(holder.Process.Storage.Inventory.Others(b.Key), m.ID)
					if s.Broken.Promise == whole.NothingLost && b.Sound < placement.SafeCopies && counted && !m.Stores(b) {
						t.Fatalf("seed %d: %v; %v still counts the copy of emptied %v", seed, s.Broken, holder, m)
					}
				}
			}
		}
		t.Fatalf("seed %d: %v", seed, s.Broken)
	}
}
