package storm

import (
	"fmt"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/placement"
)

// Stories of labs that know when they close.

func (s *storm) openFor(d time.Duration) func(*whole.Machine) {
	return func(m *whole.Machine) { m.SetHours(s.Calendar().Add(d), s.Calendar().Add(-time.Hour)) }
}

// evening cuts the power a minute into the hand-over.
func (s *storm) evening(nightly []*whole.Machine) {
	each(nightly, s.openFor(placement.HandOver))
	s.Run(time.Minute)
	each(nightly, (*whole.Machine).CutPower)
	s.Run(20 * time.Second)
}

func (s *storm) keepersNumber(want int) func() error {
	return func() error {
		if got := len(s.Keepers()); got != want {
			return fmt.Errorf("%d machines keep, and not %d", got, want)
		}
		return nil
	}
}

func TestLabsThatHandOverNeedNoOperatorAtNightOrInTheMorning(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]int{"half close": 3, "all but one campus close": 1} {
		t.Run(name, func(t *testing.T) {
			university(t, 18, 6, func(t *testing.T, s *storm) {
				_, nightly := split(s.Machines, open)
				s.mustPut(s.Machines, 50)
				for range 2 {
					s.evening(nightly)
					s.demand(GetsWork, s.checkGets()())
					s.mustServe()
					each(nightly, s.openFor(time.Hour), start)
					s.Run(30 * time.Second)
					s.demand(PutsWork, s.keepersNumber(18)())
					s.mustServe()
				}
			})
		})
	}
}

func TestLabsThatAllCloseKeepUntilTheEnd(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		each(s.Machines, s.openFor(placement.HandOver))
		for range 30 {
			s.Run(time.Second)
			s.demand(PutsWork, s.keepersNumber(6)())
		}
		each(s.Machines, kill, start)
		s.Run(30 * time.Second)
		s.mustServe()
	})
}

func TestLabsThatCloseKeepOnlyWhileThoseThatStayOnDoNotSuffice(t *testing.T) {
	university(t, 24, 12, func(t *testing.T, s *storm) {
		staying, nightly := split(s.Machines, 9)
		blobs := s.mustPut(s.Machines, 50)
		each(nightly, s.openFor(6*time.Hour))
		s.demand(PutsWork, s.Await(6*time.Minute, s.keepersNumber(len(staying))))
		s.Run(time.Minute)
		each(nightly, shutDown, wipe, start)
		s.demand(FullCopies, safe(blobs)())
		for range 30 {
			s.Run(time.Second)
			s.demand(PutsWork, s.keepersNumber(len(staying))())
		}
		each(staying[:6], func(m *whole.Machine) { m.StoreFails = true })
		s.demand(PutsWork, s.Await(4*time.Minute, s.keepersNumber(24)))
	})
}
