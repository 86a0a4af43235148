package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// The newcomer is alone on its campus, so it ranks first for every copy.
func TestOneSlowKeeperDoesNotHoldUpRepair(t *testing.T) {
	university(t, 9, 3, func(t *testing.T, s *storm) {
		var blobs []*whole.Blob
		for i := range 600 {
			b := s.NewBlob(60_000)
			s.Machines[i%9].Put(b, func(whole.Answer) {})
			s.Run(20 * time.Millisecond)
			blobs = append(blobs, b)
		}
		s.Run(10 * time.Second)
		slow := s.Add(whole.Spec{AlwaysOn: true, Campus: 3}, s.Machines[:3]...)
		slow.LimitDownload(50_000)
		slow.Start()
		s.Run(10 * time.Second)
		each(s.Machines[:2], destroy)
		s.Run(45 * time.Second)
		short := 0
		for _, b := range blobs {
			if b.Sound < 3 {
				short++
			}
		}
		if short > 0 {
			t.Errorf("%d blobs still have under three copies", short)
		}
	})
}

// Storm 52203068.
func TestALastCopyIsRepairedOnceItsHolderHasStoppedDripping(t *testing.T) {
	university(t, 8, 2, func(t *testing.T, s *storm) {
		blobs := s.Stock(1, 200<<10)
		s.Run(10 * time.Second)
		holders := slices.Clone(blobs[0].Holders())
		holders[0].Conduct = whole.Drips
		each(holders[1:], destroy)
		s.Run(15 * time.Second)
		holders[0].Conduct = whole.Honest
		s.demand(FullCopies, s.Await(repairTime/2, safe(blobs)))
	})
}

// Every holder chooses the same keeper, whose bytes keep coming and would take half an hour.
func TestACopyThatOnlyDripsHoldsUpNoOther(t *testing.T) {
	university(t, 8, 2, func(t *testing.T, s *storm) {
		blobs := s.Stock(1, 8<<20)
		s.Run(10 * time.Second)
		slow := s.Add(whole.Spec{AlwaysOn: true, Campus: 2}, s.Machines[:3]...)
		slow.LimitDownload(10_000)
		slow.Start()
		s.Run(5 * time.Second)
		each(slices.Clone(blobs[0].Holders()[:2]), destroy)
		s.demand(FullCopies, s.Await(3*time.Minute, safe(blobs)))
	})
}
