package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/budget"
)

// A new lab machine is slow to take over the records, and meanwhile reports that it has no history.
// Five others die, one every half minute. Each should be replaced in time, so that no doubt is left.
func TestANewcomerThatIsCatchingUpHoldsUpNoChangeOfKeepers(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]bool{"quick": false, "slow": true} {
		t.Run(name, func(t *testing.T) {
			university(t, 12, 3, func(t *testing.T, s *storm) {
				labs := s.Machines[:12:12]
				s.mustPut(labs, 300)
				newcomer := s.enrol(1, whole.Spec{AlwaysOn: true})[0]
				run := newcomer.Process
				var starve func()
				starve = func() {
					if slow && newcomer.Process == run {
						newcomer.Process.Do(func(now peer.Time) {
							for _, m := range labs {
								newcomer.Process.Storage.Blobs.Budget.Charge(now, m.ID, budget.Hearsay, 1<<20)
							}
						})
						s.After(time.Second, starve)
					}
				}
				starve()
				for _, m := range labs[7:] {
					s.Run(30 * time.Second)
					m.Destroy()
				}
				s.Run(30 * time.Second)
				newcomer.ShutDown()
				newcomer.Start() // and now it catches up
				s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			})
		})
	}
}

// The first two keepers of a range are both in a crash loop, while seven others are replaced one at a time.
func TestTwoNeighboursInACrashLoopArePassedOver(t *testing.T) {
	t.Parallel()
	for _, up := range []time.Duration{700 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		t.Run(fmt.Sprint("up for ", up), func(t *testing.T) {
			university(t, 16, 4, func(t *testing.T, s *storm) {
				loopers := s.byRank()[:2]
				others := s.Select(func(m *whole.Machine) bool { return !slices.Contains(loopers, m) })[3:]
				for _, m := range others[:7] {
					for began := s.Now(); s.Now()-began < 25*time.Second; s.Run(up) {
						each(loopers, shutDown)
						s.Run(100 * time.Millisecond)
						each(loopers, start)
					}
					s.replace(m)
				}
				s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			})
		})
	}
}

// lopsided starts lab machines on the given campuses.
func lopsided(t *testing.T, campuses ...int) *storm {
	s := story(t, shape{Campuses: 3})
	for _, campus := range campuses {
		s.Add(whole.Spec{Campus: campus, AlwaysOn: true}, slices.Clone(s.Machines[:min(len(s.Machines), 3)])...).Start()
	}
	s.Run(15 * time.Second)
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	return s
}

// The disks that fill are on the small campuses. Without them, the list would hang on the one machine that then dies.
func TestOneDeathAmongFullDisksLeavesNoDoubtWhereverTheyAre(t *testing.T) {
	t.Parallel()
	for _, campuses := range [][]int{{0, 0, 1, 0, 1, 0, 0, 0}, {0, 0, 1, 0, 2, 0, 0, 0}, {0, 0, 1, 2, 1, 1, 0, 0}} {
		t.Run(fmt.Sprint(campuses), func(t *testing.T) {
			s := lopsided(t, campuses...)
			for _, m := range s.Machines[3:] {
				m.DiskFails = true
				s.putSome(20)
				s.Run(15 * time.Second)
			}
			s.Run(time.Minute)
			s.Machines[2].Destroy()
			s.Run(20 * time.Second)
			each(s.Machines, func(m *whole.Machine) { m.DiskFails = false })
			s.demand(PutsWork, s.Await(serviceTime, s.checkService))
		})
	}
}

// It stays a keeper for its campus's sake, and so is first in a list that it cannot lead.
func TestADiskThatStaysFullHoldsUpNoChangeOfKeepers(t *testing.T) {
	s := lopsided(t, 0, 0, 1, 1, 0, 0, 0, 0)
	s.Machines[3].DiskFails = true
	s.putSome(20)
	for _, m := range s.Machines[4:8] {
		s.Run(30 * time.Second)
		m.Destroy()
		s.Add(m.Spec, s.Machines[0]).Start()
	}
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
}

// The manual has machines upgraded one by one on this signal, and the hint that they stay on may be missing.
func TestAKeeperHasItsVotesBackWithinAMinuteAmongLaptops(t *testing.T) {
	s := story(t, shape{Size: 20, Campuses: 3})
	s.Run(30 * time.Second)
	for _, m := range s.Machines[5:8] {
		m.ShutDown()
		m.Start()
		s.demand(PutsWork, s.Await(time.Minute, func() error {
			if !m.Serving() || !m.Process.Storage.Voting() {
				return fmt.Errorf("%v has no votes", m)
			}
			return nil
		}))
	}
}
