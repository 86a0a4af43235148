package storm

import (
	"errors"
	"slices"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/placement"
)

// A blow is what a margin of 3 must bear with no operator, and with two dead machines besides.
type blow struct {
	name   string
	strike func(s *storm, campus []*whole.Machine)
	away   bool // the campus takes no part afterwards
}

var blows = []blow{
	{"a campus restarts", (*storm).reboot, false},
	{"everybody restarts", func(s *storm, _ []*whole.Machine) { s.reboot(s.Machines) }, false},
	{"a campus is reimaged", (*storm).reimage, false},
	{"a campus is lost", func(_ *storm, campus []*whole.Machine) { each(campus, (*whole.Machine).CutPower) }, true},
	{"a campus is cut off", (*storm).cutOffAndPut, true},
}

// drill ends a storm whose keepers have the margin for it with one blow. Puts and 404s must come back by themselves.
func (s *storm) drill() {
	if s.Broken != nil || s.Lists().Margin() < 3 {
		return
	}
	// Until the keepers that the storm restarted are members again, a blow would be a second event.
	_ = s.Await(serviceTime, func() error {
		if !s.Settled() {
			return errors.New("not yet")
		}
		return nil
	})
	s.bear(oneOf(s, blows...), s.Lists())
}

func (s *storm) bear(b blow, lists whole.Lists) {
	const besides = 2
	campus, keepers, struck := s.campus(), s.Keepers(), s.Now()
	outside := func(m *whole.Machine) bool { return m.Running() && !(b.away && slices.Contains(campus, m)) }
	s.Tell("DRILL %s", b.name)
	for range besides {
		if m := oneOf(s, keepers...); !s.isLandmark(m) {
			m.Destroy()
		}
	}
	b.strike(s, campus)
	roomy := s.Select(func(m *whole.Machine) bool { return outside(m) && !m.Guest && m.StoreSize == 0 })
	if !s.MustBear(lists, outside) || len(roomy) < placement.SafeCopies { // or the blow comes on top of the storm's
		return
	}
	s.counts["drill: "+b.name]++
	complaint := s.Await(serviceTime, func() error { return s.checkServiceAt(outside) })
	if complaint != nil {
		if !s.MustBear(append(lists, s.RetiredUntold(struck, outside)...), outside) {
			s.counts["drill: not judged, for it destroyed hand-offs that were under a second old"]++
			return
		}
		s.TellDoubt()
	}
	s.demand(NoOperator, complaint)
}

func each(machines []*whole.Machine, do ...func(*whole.Machine)) {
	for _, step := range do {
		for _, m := range machines {
			step(m)
		}
	}
}

func (s *storm) reboot(machines []*whole.Machine) {
	each(machines, (*whole.Machine).CutPower, (*whole.Machine).Start)
}

func (s *storm) reimage(machines []*whole.Machine) {
	each(machines, (*whole.Machine).CutPower, (*whole.Machine).Wipe, (*whole.Machine).Start)
}

// cutOffAndPut goes on putting inside the campus. The world judges every acknowledgement, and none is due.
func (s *storm) cutOffAndPut(campus []*whole.Machine) {
	s.isolate(campus, time.Hour)
	s.Poisson(0.5, func() {
		if m := s.Pick(func(m *whole.Machine) bool { return m.Running() && slices.Contains(campus, m) }); m != nil {
			m.Put(s.NewBlob(1<<10), func(whole.Answer) {})
		}
	})
	s.Run(10 * time.Second)
}
