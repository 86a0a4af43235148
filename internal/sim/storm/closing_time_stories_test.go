package storm

import (
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/upkeep"
)

func TestTheLossOfTwoCampusesAtClosingTimeIsRepaired(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Campuses: 4})
	s.enrol(16, whole.Spec{AlwaysOn: true})
	s.Run(15 * time.Second)
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	next := (s.Calendar().UTC().Hour() + 1) % 24
	doomed, _ := split(s.Machines, 2)
	each(doomed, func(m *whole.Machine) { m.Process.Storage.Role.Off = 1 << next })
	s.Run(5 * time.Second)
	blobs := s.mustPut(s.Machines, 50)
	s.Run(10 * time.Second)
	each(doomed, destroy)
	if err := s.Await(repairTime, safe(blobs)); err != nil {
		t.Errorf("two more crashes could lose a blob: %v", err)
	}
}

// No copy can have been put on a machine that stays on.
func TestTheLossOfTwoCampusesIsRepairedWhereEveryCampusCloses(t *testing.T) {
	university(t, 16, 4, func(t *testing.T, s *storm) {
		next := (s.Calendar().UTC().Hour() + 1) % 24
		each(s.Machines, func(m *whole.Machine) { m.Process.Storage.Role.Off = 1 << next })
		s.Run(5 * time.Second)
		blobs := s.mustPut(s.Machines, 50)
		s.Run(10 * time.Second)
		doomed, _ := split(s.Machines, 2)
		each(doomed, destroy)
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	})
}

// nightWithFullStores has two campuses of four labs lost at closing time. The other labs have a campus each, and stores that are 91% full.
func nightWithFullStores(t *testing.T, others int) (*storm, []*whole.Blob) {
	const size = 4 << 10
	campuses := []int{0, 1, 0, 1, 0, 1, 0, 1}
	for i := range others {
		campuses = append(campuses, 2+i)
	}
	s := lopsided(t, campuses...)
	next := (s.Calendar().UTC().Hour() + 1) % 24
	blobs := s.Stock(1000, size)
	s.Run(20 * time.Second)
	each(s.Machines, func(m *whole.Machine) {
		m.Process.Storage.Role.Off = 1 << next
		m.StoreSize = int64(m.Process.Storage.Inventory.Len()) * size * 100 / 91
	})
	s.Run(40 * time.Second)
	each(s.Machines[:8], destroy)
	return s, blobs
}

func TestTheLossOfTwoCampusesAtNightIsRepairedThoughStoresAreNineTenthsFull(t *testing.T) {
	s, blobs := nightWithFullStores(t, 24)
	s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
}

func TestANightThatFindsNoRoomCountsAsARiskAndIsQuiet(t *testing.T) {
	s, _ := nightWithFullStores(t, 10)
	s.Run(2 * repairTime)
	atRisk := 0
	each(s.Members(), func(m *whole.Machine) { atRisk += m.Process.Storage.Stats().Repair.AtRisk })
	if rate := s.busiestAtRest(); atRisk == 0 || rate > upkeep.Limit {
		t.Errorf("%d blobs count as at risk, and the busiest spends %d B/s", atRisk, rate)
	}
}
