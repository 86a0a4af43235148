package storm

import (
	"math"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/placement"
)

// Stories of fleets in which only three labs stay on at night.

// ringOfLabs spaces labs evenly around the ring, on three campuses in turn. Those at the given places stay on.
func ringOfLabs(t *testing.T, labs int, stayOn ...int) (s *storm, staying, nightly []*whole.Machine) {
	return ringOn(t, func(place int) int { return place % 3 }, labs, stayOn...)
}

// ringOn is ringOfLabs with a choice of campuses.
func ringOn(t *testing.T, campusOf func(place int) int, labs int, stayOn ...int) (s *storm, staying, nightly []*whole.Machine) {
	s = storyOf(t, 1, 0, shape{Campuses: 3})
	for i := range labs {
		id := ring.ID(math.MaxUint64 / uint64(labs) * uint64(i+1))
		m := s.AddWithID(id, whole.Spec{AlwaysOn: true, Campus: campusOf(i)}, slices.Clone(s.Machines[:min(i, 3)])...)
		if m.Start(); slices.Contains(stayOn, i) {
			staying = append(staying, m)
		} else {
			nightly = append(nightly, m)
		}
	}
	each(nightly, s.openFor(6*time.Hour))
	s.Run(time.Minute)
	s.demand(PutsWork, s.AwaitTurns())
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	s.demand(PutsWork, s.keepersNumber(labs)())
	if s.Broken != nil {
		t.FailNow()
	}
	return s, staying, nightly
}

func TestLabsHandOverThoughNoneHasAllWhoStayOnInView(t *testing.T) {
	s, _, nightly := ringOfLabs(t, 84, 0, 28, 56)
	each(nightly, s.openFor(placement.HandOver))
	if s.Await(3*time.Minute, s.keepersNumber(3)) != nil {
		t.Fatalf("%d of %d labs still keep", len(s.Keepers())-3, len(nightly))
	}
	s.Run(2 * time.Minute)
	each(nightly, (*whole.Machine).CutPower)
	s.Run(20 * time.Second)
	s.mustServe()
}

func TestAHandOverRefusesNoPut(t *testing.T) {
	s, staying, nightly := ringOfLabs(t, 33, 0, 11, 22)
	var refusals []error
	stop := s.Poisson(10, func() {
		staying[s.Rand.IntN(3)].Put(s.NewBlob(64), func(a whole.Answer) {
			if a.Err != nil {
				refusals = append(refusals, a.Err)
			}
		})
	})
	each(nightly, s.openFor(placement.HandOver))
	s.Run(45 * time.Second)
	stop()
	s.Run(10 * time.Second)
	s.demand(PutsWork, s.keepersNumber(3)())
	if len(refusals) > 0 {
		t.Errorf("%d puts were refused, the first with %q", len(refusals), refusals[0])
	}
}

func TestPutsLeaveFourCopiesWhereFewLabsStayOn(t *testing.T) {
	s, _, _ := ringOfLabs(t, 48, 0, 1, 2)
	blobs := s.mustPut(s.Machines, 100)
	s.Run(30 * time.Second)
	if blobs = slices.DeleteFunc(blobs, func(b *whole.Blob) bool { return b.Sound <= placement.Copies }); len(blobs) > 0 {
		t.Errorf("%d of 100 blobs have a fifth copy", len(blobs))
	}
}

// closeWith has laptops leave with the labs, a minute after those have handed over.
func (s *storm) closeWith(t *testing.T, nightly, laptops []*whole.Machine) {
	s.Run(time.Minute)
	each(slices.Concat(laptops, nightly), (*whole.Machine).CutPower)
	s.Run(serviceTime)
	s.mustTakePuts(t, s.Members(), "at night")
	s.mustServe()
}

func TestLaptopsThatLeaveAtClosingTimeTakeNoVotesAlong(t *testing.T) {
	s, _, nightly := ringOfLabs(t, 18, 0, 7, 14)
	laptops := s.enrol(9, whole.Spec{})
	s.Run(time.Minute)
	each(nightly, s.openFor(placement.HandOver))
	s.Run(30 * time.Second)
	s.closeWith(t, nightly, laptops)
}

func TestLaptopsThatComeAfterTheHandOverTakeNoVotesAlong(t *testing.T) {
	s, staying, nightly := ringOfLabs(t, 18, 0, 7, 14)
	each(nightly, s.openFor(placement.HandOver))
	s.Run(time.Minute)
	s.demand(PutsWork, s.keepersNumber(len(staying))())
	s.closeWith(t, nightly, s.enrol(9, whole.Spec{}))
}

func TestLaptopsStandInForALabThatDiesAtNight(t *testing.T) {
	s, staying, nightly := ringOfLabs(t, 18, 0, 7, 14)
	s.enrol(3, whole.Spec{})
	s.Run(time.Minute)
	each(nightly, s.openFor(placement.HandOver))
	s.Run(placement.HandOver - time.Minute)
	each(nightly, (*whole.Machine).CutPower)
	s.demand(PutsWork, s.keepersNumber(5)()) // two laptops fill in, and no more
	staying[1].Destroy()
	s.Run(time.Minute)
	s.mustServe()
}

func TestLaptopsStandInForTwoLabsThatDieAtNight(t *testing.T) {
	s, staying, nightly := ringOfLabs(t, 18, 0, 7, 14)
	s.enrol(9, whole.Spec{})
	s.Run(time.Minute)
	each(nightly, s.openFor(placement.HandOver))
	s.Run(placement.HandOver - time.Minute)
	each(nightly, (*whole.Machine).CutPower)
	s.Run(time.Minute)
	s.mustServe()
	each(staying[:2], (*whole.Machine).Destroy)
	s.Run(serviceTime)
	if taken := len(s.putThrough(s.Members(), 20)); taken < 20 {
		t.Fatalf("%d of 20 puts are taken after two deaths", taken)
	}
}

// fillTo gives a store the size at which it is so full.
func fillTo(share float64) func(*whole.Machine) {
	return func(m *whole.Machine) {
		m.StoreSize = int64(float64(m.Process.Storage.Inventory.Len()*stockedBlob) / share)
	}
}

func TestAHandOverLeavesRoomForTheNightsPuts(t *testing.T) {
	s, staying, nightly := ringOfLabs(t, 9, 0, 1, 2)
	each(staying, func(m *whole.Machine) { m.StoreSize = 600 * stockedBlob })
	s.stocked(1500)
	each(staying, fillTo(0.91))
	s.Run(time.Minute)
	each(nightly, s.openFor(placement.HandOver))
	s.Run(2 * time.Minute)
	s.demand(PutsWork, s.keepersNumber(3)())
	for _, m := range staying {
		if fill := m.Fill(0); fill < placement.Overfull || fill > placement.Brimful {
			t.Errorf("%v is %.1f%% full", m, 100*fill)
		}
	}
	s.mustPut(staying, 3)
}

func TestLaptopsTakeNoVotesAlongWhereLabsStayOnAtTwoCampuses(t *testing.T) {
	known.Issue(t, `\d+ of 20 puts are taken at night`)
	s, _, nightly := ringOfLabs(t, 18, 0, 7, 12)
	laptops := s.enrol(9, whole.Spec{})
	s.Run(time.Minute)
	each(nightly, s.openFor(placement.HandOver))
	s.Run(30 * time.Second)
	s.closeWith(t, nightly, laptops)
}

func TestTheNightsPutsLeaveRoomForThirdCopies(t *testing.T) {
	s, staying, nightly := ringOfLabs(t, 9, 0, 1, 2, 3, 4)
	each(staying, func(m *whole.Machine) { m.StoreSize = 100 * stockedBlob })
	s.stocked(60)
	each(nightly, s.openFor(placement.HandOver))
	s.Run(2 * time.Minute)
	for range 200 {
		staying[0].Put(s.NewBlob(stockedBlob), func(whole.Answer) {})
		s.Run(500 * time.Millisecond)
	}
	for _, m := range staying {
		if m.Fill(0) > placement.Brimful {
			t.Errorf("%v has no room left", m)
		}
	}
}

// mustTakePuts demands that each of twenty puts is acknowledged.
func (s *storm) mustTakePuts(t *testing.T, through []*whole.Machine, when string) {
	t.Helper()
	if taken := len(s.putThrough(through, 20)); taken < 20 {
		t.Fatalf("%d of 20 puts are taken %s", taken, when)
	}
}

func TestTheHandOverOfTwoLabsLeavesRoomForPuts(t *testing.T) {
	s, staying, nightly := ringOn(t, func(place int) int { return max(0, place-2) }, 5, 0, 1, 2)
	each(staying, func(m *whole.Machine) { m.StoreSize = 1000 * stockedBlob })
	s.stocked(800)
	s.mustTakePuts(t, staying, "by day")
	each(nightly, s.openFor(placement.HandOver))
	s.Run(2 * time.Minute)
	s.mustTakePuts(t, staying, "after the hand-over")
	s.Run(placement.HandOver - 3*time.Minute)
	each(nightly, (*whole.Machine).CutPower)
	s.Run(5 * time.Minute)
	s.mustTakePuts(t, staying, "at night")
}

func TestAnAddedLabStopsNoPuts(t *testing.T) {
	s, labs, _ := ringOfLabs(t, 4, 0, 1, 2, 3)
	each(labs, func(m *whole.Machine) { m.StoreSize = 1000 * stockedBlob })
	s.stocked(750)
	s.mustTakePuts(t, labs, "among four")
	s.enrol(1, whole.Spec{AlwaysOn: true})
	s.Run(time.Minute)
	s.mustTakePuts(t, labs, "among five")
}
