package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
)

// Stories of stores that are full to the last byte.

// fullFleet has ten stores with room for so many of the smallest blobs.
func fullFleet(t *testing.T, seed uint64, perStore int64) *storm {
	s := storyOf(t, seed, 0, shape{Campuses: 3})
	s.enrol(10, whole.Spec{AlwaysOn: true, StoreSize: perStore * stockedBlob})
	s.Run(30 * time.Second)
	return s
}

func (s *storm) deletions() (copies int) {
	each(s.Members(), func(m *whole.Machine) { copies += int(m.Process.Storage.Stats().Repair.Deleted) })
	return copies
}

// copiesLacking counts those that it takes to give each blob three.
func copiesLacking(blobs []*whole.Blob) (copies int) {
	for _, b := range blobs {
		copies += max(0, placement.SafeCopies-b.Sound)
	}
	return copies
}

func TestNoMoreCopiesMakeWayThanAreLacking(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := fullFleet(t, seed, 400)
			blobs := s.stocked(1200)
			each(s.Machines[3:5], destroy)
			lacking, began := copiesLacking(blobs), s.Now()
			s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
			t.Logf("%d copies were lacking for %v, and %d made way", lacking, s.Now()-began, s.deletions())
			s.Run(time.Minute)
			moved := s.moved()
			if s.Run(5 * time.Minute); s.deletions() > lacking || s.moved() != moved {
				t.Errorf("%d copies made way for %d, and %d were moved later", s.deletions(), lacking, s.moved()-moved)
			}
		})
	}
}

// The room comes while the other holders are vouching.
func TestNoCopyMakesWayInAStoreThatHasComeByRoom(t *testing.T) {
	s := fullFleet(t, 1, 400)
	blobs := s.stocked(1200)
	each(s.Machines[3:5], destroy)
	isMakingWay := func(m *whole.Machine) bool {
		return slices.ContainsFunc(blobs, func(b *whole.Blob) bool { return m.Process.Storage.Inventory.Leaving(b.Key) })
	}
	for end := s.Now() + repairTime; !slices.ContainsFunc(s.Members(), isMakingWay); s.Run(5 * time.Millisecond) {
		if s.Now() > end || s.Broken != nil {
			t.Fatal("no copy began to make way")
		}
	}
	before := s.deletions()
	each(s.Machines, func(m *whole.Machine) { m.StoreSize = 0 })
	if s.Run(5 * time.Second); s.deletions() > before {
		t.Errorf("%d copies made way though there was room", s.deletions()-before)
	}
	s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
}

func TestSmallCopiesMakeWayForLargeOnesAndLargeForSmall(t *testing.T) {
	s := fullFleet(t, 1, 1600)
	blobs := append(s.Stock(30, 64*stockedBlob), s.Stock(100, 5*stockedBlob)...)
	blobs = append(blobs, s.stocked(2000)...)
	each(s.Machines[3:5], destroy)
	s.demand(FullCopies, s.Await(2*repairTime, safe(blobs)))
}

// Holders on the two sides of the cut disagree on which blobs are short, and the third campus hears both.
func TestCopiesDoNotMakeWayForEachOtherBehindACut(t *testing.T) {
	s := fullFleet(t, 1, 400)
	s.stocked(1200)
	s.Sever(func(from, to *whole.Machine) bool { return from.Campus+to.Campus == 1 })
	s.Run(10 * time.Minute)
	moved := s.moved()
	if rate := s.busiestAtRest(); rate > upkeep.Limit || s.moved() != moved {
		t.Errorf("the busiest spends %d B/s, and %d copies are still moved in a minute", rate, s.moved()-moved)
	}
}
