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

// afterACut starts keepers whose stores have room for twice the blobs, and cuts their campuses apart until each has made copies of its own.
func (s *storm) afterACut(t *testing.T, areLabs bool, blobs int) {
	s.enrol(6, whole.Spec{AlwaysOn: areLabs, StoreSize: 2 * int64(blobs) * stockedBlob})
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
	s.afterACut(t, false, 100) // laptops keep their surplus while they have room
	each(s.Machines, pause)    // which puts their beats in step
	s.Run(time.Second)
	each(s.Machines, resume)
	s.Run(time.Minute)
	s.squeeze(10 * time.Second) // a try for each of the two copies, and one to spare
}

func TestCrowdedStoresDeleteSurplusCopiesUnderTheCeiling(t *testing.T) {
	const fill = 0.89
	s := story(t, shape{Campuses: 3}) // which waits for no lab, so that the cut leaves far more than a twentieth
	busiest := 0.0
	s.WatchUpkeep(func(m *whole.Minute) { busiest = max(busiest, m.Rate()) })
	s.afterACut(t, true, 2000)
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

// Each side of the cut makes three copies of its own, of old blobs and of new ones.
func TestTheSurplusOfACutGoesThoughAllItsHoldersRestart(t *testing.T) {
	university(t, 12, 3, func(t *testing.T, s *storm) {
		blobs := s.stocked(100)
		heal := s.Sever(func(from, to *whole.Machine) bool { return from.Campus+to.Campus == 1 })
		blobs = append(blobs, s.mustPut(s.Machines, 50)...)
		s.Run(time.Minute)
		fourEach := func() error {
			if i := slices.IndexFunc(blobs, func(b *whole.Blob) bool { return b.Sound != placement.Copies }); i >= 0 {
				return fmt.Errorf("%v has %d copies", blobs[i], blobs[i].Sound)
			}
			return nil
		}
		if fourEach() == nil {
			t.Fatal("the cut has called for no fifth copy")
		}
		each(s.Machines, kill, start)
		heal()
		s.demand(SurplusGoes, s.Await(5*time.Minute, fourEach))
	})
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

// fillUp puts blobs until some are refused.
func (s *storm) fillUp() (blobs []*whole.Blob) {
	refused := 0
	for ; refused < 4 && s.Broken == nil; s.Run(200 * time.Millisecond) {
		b := s.NewBlob(stockedBlob)
		s.Pick((*whole.Machine).Running).Put(b, func(a whole.Answer) {
			if a.Err == nil {
				blobs = append(blobs, b)
			} else {
				refused++
			}
		})
	}
	s.Run(10 * time.Second)
	return blobs
}

// Each outage has third copies made in the others' reserves. Those must be the ones to go when the two labs return.
func TestOutagesDoNotUseUpTheRoomForThirdCopies(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Campuses: 3})
	labs := s.enrol(9, whole.Spec{AlwaysOn: true, StoreSize: 300 * stockedBlob})
	s.Run(time.Minute)
	blobs := s.fillUp()
	for range 4 {
		each(labs[:2], kill)
		s.Run(20 * time.Second)
		each(labs[:2], start)
		s.Run(30 * time.Second)
		blobs = append(blobs, s.fillUp()...)
	}
	for _, m := range labs {
		if m.Fill(0) > placement.Overfull {
			t.Errorf("%v is %.0f%% full, where puts stop at about 85%%", m, 100*m.Fill(0))
		}
	}
	each(labs[:2], destroy)
	s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
}

// The surplus takes three stores into their reserves, though not to 80%.
func TestSurplusCopiesStopNoPutsAmongFiveLabs(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Campuses: 3})
	labs := s.enrol(5, whole.Spec{AlwaysOn: true, StoreSize: 300 * stockedBlob})
	s.Run(time.Minute)
	s.stocked(235)
	each(labs[3:], pause)
	s.Run(25 * time.Second)
	each(labs[3:], resume)
	s.Run(time.Minute)
	s.mustTakePuts(t, labs, "after the outage")
}
