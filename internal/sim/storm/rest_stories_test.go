package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/placement"
)

// Stories in which repair must come to rest.

func (s *storm) copiesMadeIn(d time.Duration) (copies int64) {
	each(s.Members(), func(m *whole.Machine) { copies -= m.Process.Storage.Stats().RepairedCopies })
	s.Run(d)
	each(s.Members(), func(m *whole.Machine) { copies += m.Process.Storage.Stats().RepairedCopies })
	return copies
}

func TestSmallLabsThatStayOnComeToRest(t *testing.T) {
	s, staying, _ := ringOfLabs(t, 9, 0, 1, 2)
	each(staying, func(m *whole.Machine) { m.StoreSize = 100 * stockedBlob })
	s.stocked(300)
	s.Run(3 * time.Minute)
	if copies := s.copiesMadeIn(12 * time.Minute); copies > 0 {
		t.Errorf("an idle network has made %d more copies", copies)
	}
	for _, m := range staying {
		if fill := m.Fill(0); fill < placement.Crowded || fill >= placement.Overfull {
			t.Errorf("%v meets the night %.0f%% full", m, 100*fill)
		}
	}
}

// A holder behind the cut sees too few copies, and the third campus sees too many.
func TestACutBetweenTwoCampusesLetsTheCrowdedStoresOfAThirdComeToRest(t *testing.T) {
	campuses(t, []int{1, 2, 2}, func(t *testing.T, s *storm) {
		s.stocked(200)
		each(s.onCampus(2), fillTo(0.75))
		heal := s.Sever(func(from, to *whole.Machine) bool { return from.Campus+to.Campus == 1 })
		if s.copiesMadeIn(2*time.Minute) == 0 {
			t.Fatal("the cut has called for no copy")
		}
		if copies := s.copiesMadeIn(2 * time.Minute); copies > 0 {
			t.Fatalf("an idle network has made %d more copies", copies)
		}
		heal()
		s.Run(5 * time.Minute)
		for _, b := range s.Blobs {
			for _, m := range b.Holders() {
				if b.Sound > placement.Copies && m.Fill(0) >= placement.Crowded {
					t.Fatalf("%v is crowded, and still has a surplus copy of %v", m, b)
				}
			}
		}
	})
}

func TestALaptopThatRestsLeavesItsBlobsToTheOtherHolders(t *testing.T) {
	campuses(t, []int{6}, func(t *testing.T, s *storm) {
		laptop := s.enrol(1, whole.Spec{})[0]
		s.Run(time.Minute)
		s.Stock(100, 400_000)
		s.Run(time.Minute)
		held, before := int64(laptop.Process.Storage.Inventory.Len()), laptop.BodyBytesNear
		rest(laptop.Process)
		if copies := s.copiesMadeIn(time.Minute); held == 0 || copies < held {
			t.Errorf("%d of its %d copies were replaced", copies, held)
		}
		if sent := laptop.BodyBytesNear - before; sent > 0 {
			t.Errorf("it has uploaded %d bytes", sent)
		}
	})
}

// Holders whose lists of each other differ compare them for ever.
func TestOverTwelveHoldersAgreeOnWhatTheyShare(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Campuses: 6})
	s.enrol(18, whole.Spec{}) // laptops, since labs would delete the surplus
	s.Run(time.Minute)
	blobs := s.stocked(30)
	for campus := range s.Campuses { // each in turn is alone with one holder
		holder := blobs[0].Holders()[0]
		isIn := func(m *whole.Machine) bool { return m == holder || m.Campus == campus }
		heal := s.Sever(func(from, to *whole.Machine) bool { return isIn(from) != isIn(to) })
		s.Run(time.Minute)
		heal()
		s.Run(time.Minute)
	}
	s.Run(3 * time.Minute)
	holders := blobs[0].Holders()
	if len(holders) <= 12 {
		t.Fatalf("the cuts have left only %d copies", len(holders))
	}
	lists := func(m, other *whole.Machine) bool {
		return slices.Contains(m.Process.Storage.Inventory.Others(blobs[0].Key), other.ID)
	}
	for _, m := range holders {
		for _, other := range holders {
			if lists(m, other) && !lists(other, m) {
				t.Errorf("%v lists %v, which leaves it out", m, other)
			}
		}
	}
}
