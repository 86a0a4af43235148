package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// Any change to a protocol gives every seed another story. So each bug that a seed found is kept here as a
// script, which sets its situation up on purpose.

func story(t *testing.T, fleet shape) *storm {
	t.Parallel()
	s := &storm{World: whole.New(1), shape: fleet, counts: map[string]int{}}
	for range fleet.Size {
		s.newcomer()
		s.Run(20 * time.Millisecond)
	}
	s.Run(15 * time.Second)
	t.Cleanup(func() {
		if s.Broken != nil {
			t.Error(s.Broken)
		}
	})
	return s
}

func (s *storm) putSome(count int) {
	for range count {
		s.put()
		s.Run(100 * time.Millisecond)
	}
}

func TestOthersStandInForFullHolders(t *testing.T) {
	s := story(t, shape{Size: 10, Campuses: 3})
	for _, m := range s.Machines[5:] {
		m.StoreSize = tightStore
	}
	s.putSome(80)
	s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
}

func TestServiceReturnsSoonAfterEverybodyRestarts(t *testing.T) {
	s := story(t, shape{Size: 100, Campuses: 8, AlwaysOn: 0.3})
	s.Loss, s.AlwaysOn = 0.01, 0
	for range 60 {
		s.newcomer()
	}
	s.Run(4 * time.Second)
	for _, m := range s.Machines { // the first are for a while the clerks of everything
		m.CutPower()
		s.After(s.Between(0, 5*time.Second), m.Start)
	}
	s.Run(5 * time.Second)
	s.demand(PutsWork, s.Await(10*time.Second, s.checkService))
}

func TestAnOrderIsObeyedByClerksThatHaveSpentTheirAllowance(t *testing.T) {
	s := story(t, shape{Size: 40, Campuses: 3})
	for range 8 { // faster than rosters can follow
		for range 8 {
			s.Pick(func(m *whole.Machine) bool { return m.Running() && !s.isLandmark(m) }).Destroy()
			s.newcomer()
		}
		s.Run(2 * time.Second)
	}
	s.Run(20 * time.Second)
	if s.checkService() == nil {
		t.Fatal("the story no longer leaves any doubt")
	}
	s.OrderWriteOff()
	s.demand(PutsWork, s.Await(20*time.Second, s.checkService))
}

// Five nodes have every blob, and a sixth should have some but cannot. Of those, two copies are surplus
// and only one may go.
func TestTwoSurplusCopiesAreNotDeletedOnEachOthersWord(t *testing.T) {
	s := story(t, shape{Size: 5, Campuses: 5})
	s.putSome(60)
	five := s.Machines
	for _, m := range five {
		m.Process.Pause()
		s.Run(20 * time.Second)
		m.Process.Resume()
	}
	s.newcomer().DiskFails = true
	s.Run(20 * time.Second)
	s.Jitter = 200 * time.Millisecond // a long time between asking and deleting
	for _, m := range five {
		m.StoreSize = 1
	}
	s.Run(time.Minute)
	if !slices.ContainsFunc(five, func(m *whole.Machine) bool { return m.Process.Replica.Stats().DeletedCopies > 0 }) {
		t.Error("nothing was deleted")
	}
}

func TestAFounderWhoseMemoryIsStaleJoinsThoseWhoKnock(t *testing.T) {
	s := story(t, shape{Size: 3, Campuses: 3})
	for _, m := range s.Machines {
		m.Kill()
	}
	founder, others := s.Machines[0], s.Machines[1:]
	for i, m := range others {
		m.Move()
		m.Join = []*whole.Machine{founder, others[1-i]}
	}
	for _, m := range others {
		m.Start()
	}
	s.Run(10 * time.Second)
	founder.Start()
	s.demand(OneRing, s.Await(ringTime, s.CheckRing))
}

// together starts a fleet at one instant, so that the founder hands every slice over by itself.
func together(t *testing.T, size int) *storm {
	s := story(t, shape{Size: 1, Campuses: 5, AlwaysOn: 1})
	for range size - 1 {
		s.newcomer()
	}
	s.Run(20 * time.Second)
	return s
}

func TestTheFounderSoonHandsOverToALargeFleet(t *testing.T) {
	s := together(t, 150)
	s.demand(PutsWork, s.Await(10*time.Second, s.checkService))
}

func TestTheFoundersSignOffOutlivesItAndAClerk(t *testing.T) {
	s := together(t, 9)
	s.Machines[0].Destroy()
	s.Machines[1].Destroy()
	s.Run(10 * time.Second)
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
}

func TestLostBlobsDoNotHoldUpTheRepairOfOthers(t *testing.T) {
	s := story(t, shape{Size: 40, Campuses: 3})
	for range 4000 {
		s.Pick((*whole.Machine).Running).Put(s.NewBlob(1<<10), func(whole.Answer) {})
		s.Run(5 * time.Millisecond)
	}
	s.Run(10 * time.Second)
	for _, m := range s.Machines[12:] { // a quarter of the blobs go with them, and are asked for in vain
		m.Destroy()
	}
	s.demand(FullCopies, s.Await(time.Minute, s.checkCopies))
	s.Machines[11].Destroy()
	s.demand(FullCopies, s.Await(time.Minute, s.checkCopies))
}

func TestTheScrubFindsACopyThatNobodyReads(t *testing.T) {
	s := story(t, shape{Size: 4, Campuses: 3})
	s.putSome(3)
	s.Run(10 * time.Second)
	rotten := s.Machines[1]
	rotten.Rot()
	s.Run(3 * time.Minute)
	if stats := rotten.Process.Replica.Stats(); stats.BadCopies != 1 || stats.Copies != 3 {
		t.Errorf("it found %d bad copies and has %d, want 1 and 3", stats.BadCopies, stats.Copies)
	}
}
