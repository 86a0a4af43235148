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

// afterACut starts labs whose stores have room for twice the blobs, and cuts their campuses apart until each has made copies of its own.
func (s *storm) afterACut(t *testing.T, labs, blobs int) {
	s.enrol(labs, whole.Spec{AlwaysOn: true, StoreSize: 2 * int64(blobs) * stockedBlob})
	s.Run(30 * time.Second)
	s.stocked(blobs)
	s.sever(40*time.Second, func(from, to *whole.Machine) bool { return from.Campus != to.Campus })
	s.Run(5 * time.Minute)
	if s.checkNoSurplus() == nil {
		t.Fatal("the cut has left no surplus copy")
	}
}

// Storm 52100066. Each holder marked its copy at every sweep, just as the others did, and so none vouched for another.
func TestHoldersThatRunOutOfRoomTogetherAreSoonRidOfEverySurplusCopy(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Campuses: 3})
	s.afterACut(t, 6, 100)
	each(s.Machines, pause) // which puts their beats in step
	s.Run(time.Second)
	each(s.Machines, resume)
	s.Run(time.Minute)
	s.squeeze(10 * time.Second) // a try for each of the two copies, and one to spare
}

func TestCrowdedStoresDeleteSurplusCopiesUnderTheCeiling(t *testing.T) {
	const fill = 0.89
	s := storyOf(t, 1, 0, shape{Campuses: 3})
	busiest := 0.0
	s.WatchUpkeep(func(m *whole.Minute) { busiest = max(busiest, m.Rate()) })
	s.afterACut(t, 6, 2000)
	busiest = 0
	for _, m := range s.Machines {
		m.StoreSize = int64(m.Fill(0) * float64(m.StoreSize) / fill)
	}
	s.demand(SurplusGoes, s.Await(20*time.Minute, func() error {
		crowded := s.Select(func(m *whole.Machine) bool { return m.Fill(0) >= placement.Crowded })
		if len(crowded) > 0 {
			return fmt.Errorf("%v are still crowded", crowded)
		}
		return nil
	}))
	if busiest > upkeep.Limit {
		t.Errorf("the busiest spends %.0f B/s", busiest)
	}
}

// The other keepers are a quorum, so the put ends without that holder's vote. It learns of the other holders only from the record.
func TestAHolderThatMissesAPutsRecordIsSentItAgain(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Campuses: 3})
	s.enrol(24, whole.Spec{AlwaysOn: true})
	publisher := s.enrol(1, whole.Spec{})[0]
	s.Run(30 * time.Second)
	s.mustPut([]*whole.Machine{publisher}, 30) // so that it has met every keeper
	for range 20 {                             // which holder makes the fourth copy is by lot
		b := s.NewBlob(stockedBlob)
		heal := s.Sever(func(from, to *whole.Machine) bool { return from == publisher && b.Sound == 3 && to == b.Holders()[2] })
		publisher.Put(b, func(whole.Answer) { heal() })
		s.Run(5 * time.Second)
		if b.Sound != placement.Copies {
			t.Errorf("%v has %d copies", b, b.Sound)
		}
	}
}

// The publisher does not hear that two keepers have stored the blob, and goes round them.
func TestCopiesThatAPutDidNotHearOfLeaveNoSurplus(t *testing.T) {
	university(t, 12, 3, func(t *testing.T, s *storm) {
		publisher := s.enrol(1, whole.Spec{})[0]
		s.Run(30 * time.Second)
		s.mustPut([]*whole.Machine{publisher}, 30) // so that it has met every keeper
		b, placed := s.NewBlob(stockedBlob), 0
		heal := s.Sever(func(from, to *whole.Machine) bool {
			return to == publisher && slices.Contains(b.Holders()[:min(len(b.Holders()), 2)], from)
		})
		publisher.Put(b, func(whole.Answer) { heal(); placed = b.Sound })
		if s.Run(time.Minute); placed <= placement.Copies || b.Sound != placement.Copies {
			t.Errorf("the put placed %d copies, and %d are left", placed, b.Sound)
		}
	})
}
