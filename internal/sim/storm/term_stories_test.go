package storm

import (
	"fmt"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// replaceOneInTheDark is cutPowerAndLoseOne for a campus that may be the only one.
func (s *storm) replaceOneInTheDark(campus int) {
	all := s.Select((*whole.Machine).Running)
	dark := s.Select(func(m *whole.Machine) bool { return m.Campus == campus && m.Running() })
	each(dark, shutDown)
	s.Run(3 * time.Second)
	gone := s.Rand.IntN(len(dark))
	dark[gone].Destroy()
	dark[gone] = s.Add(whole.Spec{AlwaysOn: true, Campus: campus})
	for _, m := range dark {
		m.Join = all[:3]
		m.Start()
	}
}

// On one campus, no process runs for as long as machines that start together usually wait for each other.
func TestATermOfPowerCutsLeavesTwoCopiesOnFewCampuses(t *testing.T) {
	t.Parallel()
	for _, campuses := range []int{1, 2} {
		t.Run(fmt.Sprint(campuses), func(t *testing.T) {
			university(t, 24, campuses, func(t *testing.T, s *storm) { s.mustKeepTwoCopiesThroughATerm(t) })
		})
	}
}

func (s *storm) mustKeepTwoCopiesThroughATerm(t *testing.T) {
	blobs := s.stocked(1000)
	for cut := range 8 {
		s.replaceOneInTheDark(cut % s.Campuses)
		for _, b := range blobs {
			if b.Sound < 2 {
				t.Fatalf("after cut %d, %v has %d copies", cut+1, b, b.Sound)
			}
		}
		s.Run(9 * time.Second)
	}
}

// Whether the view tells of each death before the next cut depends on the seed.
func TestATermOfPowerCutsLeavesTwoCopiesOnTwoCampusesOnEverySeed(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 128; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Campuses: 2})
			s.enrol(24, whole.Spec{AlwaysOn: true})
			s.Run(15 * time.Second)
			s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			s.mustKeepTwoCopiesThroughATerm(t)
		})
	}
}

func TestFourthCopiesDoNotWaitWhileLabsDieOnFewCampuses(t *testing.T) {
	t.Parallel()
	for _, campuses := range []int{1, 2} {
		t.Run(fmt.Sprint(campuses), func(t *testing.T) {
			university(t, 15, campuses, func(t *testing.T, s *storm) {
				blobs := s.stocked(300)
				for range 4 - campuses {
					s.loseOneOnEach(campuses, blobs)
				}
				s.demand(FullCopies, s.Await(2*repairTime, func() error { return lackingAFourth(blobs) }))
			})
		})
	}
}

// Spread keepers need no operator after one campus's power cut, and here each cut comes nine seconds after the last has ended.
func TestQuickPowerCutsOfOneCampusAtATimeNeedNoVouch(t *testing.T) {
	university(t, 24, 3, func(t *testing.T, s *storm) {
		for cut := 0; cut < 15 && s.Broken == nil; cut++ {
			s.cutPowerAndLoseOne(cut % 3)
			if s.Run(9 * time.Second); cut%5 == 4 {
				s.mustPut(s.Select((*whole.Machine).Serving), 32)
			}
		}
	})
}
