package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/upkeep"
)

func (s *storm) enrolCrowd() {
	for range 110 {
		s.enrol(1, whole.Spec{})
		s.Run(100 * time.Millisecond)
	}
}

// Every lab keeps already, so no wave would ever bring the other campuses.
func TestACrowdOfLaptopsIsDraftedWhereAllLabsAreOnOneCampus(t *testing.T) {
	campuses(t, []int{24, 0, 0}, func(t *testing.T, s *storm) {
		s.enrolCrowd()
		s.Run(time.Minute)
		for campus := 1; campus < 3; campus++ {
			if keeping := s.Select(func(m *whole.Machine) bool { return m.Campus == campus && m.Process.Overlay.Self().Keeper }); len(keeping) < 4 {
				t.Errorf("%d laptops keep on campus %d", len(keeping), campus)
			}
		}
	})
}

// See journal/bugs/laptops-waited-for-labs-that-all-kept.md.
func TestPutsOutlastTheLabsCampusSoonAfterACrowdOfLaptops(t *testing.T) {
	loseLabsAfterCrowd(t, 95*time.Second)
}

func TestPutsOutlastTheLabsCampusAMinuteAfterACrowdOfLaptops(t *testing.T) {
	loseLabsAfterCrowd(t, 50*time.Second) // the crowd takes 11 s to come
}

func loseLabsAfterCrowd(t *testing.T, after time.Duration) {
	campuses(t, []int{24, 0, 0}, func(t *testing.T, s *storm) {
		s.enrolCrowd()
		s.Run(after)
		labs, others := split(s.Machines, 1)
		s.isolate(labs, time.Hour)
		s.Run(20 * time.Second)
		s.mustPut(others, 100)
	})
}

// The leader whose change comes last waits for room, and every member of its old list has reason to look it up.
func TestOldMembersDoNotThrongALeaderThatWaitsForRoom(t *testing.T) {
	campuses(t, []int{24, 0, 0}, func(t *testing.T, s *storm) {
		worst := 0.0
		s.WatchUpkeep(func(m *whole.Minute) { worst = max(worst, m.Counted) })
		s.enrolCrowd()
		if s.Run(2 * time.Minute); worst > upkeep.Limit {
			t.Errorf("a node's upkeep took %.0f B/s", worst)
		}
	})
}

func TestNoLabCallsTheKeepersSpreadBeforeItsListsAre(t *testing.T) {
	campuses(t, []int{24, 0, 0}, func(t *testing.T, s *storm) {
		labs := slices.Clone(s.Machines)
		s.enrolCrowd()
		claim := func() (least int) {
			least = fullMargin
			for _, lab := range labs {
				least = min(least, lab.Process.Storage.Margin())
			}
			return least
		}
		for range 30 {
			if s.Run(5 * time.Second); claim() > 0 && s.Lists().Margin() == 0 {
				t.Fatalf("every lab claims a margin of %d or more, and some list is not spread", claim())
			}
		}
		if claim() == 0 {
			t.Error("some lab still says that the keepers are not spread")
		}
	})
}
