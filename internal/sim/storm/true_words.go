package storm

import (
	"slices"
	"time"

	"driftwood/internal/sim/whole"
)

// A seed keeps its faults, or none that is on record would replay. So only the seeds from laterSeeds on can have laterFaults.
const laterSeeds = 60_000_000

var laterFaults = []fault{
	{"true write-off behind a cut", func(s *storm) { s.strandAStaleKeeper(false) }},
	{"old write-off that meets a stale list", func(s *storm) { s.strandAStaleKeeper(true) }},
	{"copy of the founder's folder", (*storm).copyTheFounder},
}

// strandAStaleKeeper stops one keeper, has new labs take over, and destroys the other disks. The stopped one returns behind a cut,
// with two newcomers. The dead are written off, before that or on its side.
func (s *storm) strandAStaleKeeper(orderFirst bool) {
	keepers := s.Keepers()
	if len(keepers) < 3 || len(s.Machines) > maxFleet {
		return
	}
	stale, dead := keepers[len(keepers)-1], keepers[:len(keepers)-1]
	stale.Kill()
	s.lasting(time.Hour, stale.Start)
	for _, m := range s.newLabs(oneOf(s, 3, 6), dead[0]) {
		m.Start()
	}
	succeeded := s.Between(5*time.Second, 30*time.Second)
	s.atADeskAfter(succeeded, func(*whole.Machine) {
		for _, m := range dead {
			m.CutPower()
			m.Wipe()
			s.lasting(time.Hour, m.Start)
		}
	})
	if orderFirst {
		s.atADeskAfter(succeeded+time.Second, func(desk *whole.Machine) { desk.Process.WriteOff(idsOf(dead)) })
	}
	s.atADeskAfter(succeeded+5*time.Second, func(*whole.Machine) {
		near := append(s.newLabs(2, stale), stale)
		s.isolate(near, s.Between(30*time.Second, 2*time.Minute))
		for _, m := range near {
			m.Start()
		}
		if orderFirst {
			near[0].Process.Replay()
		} else {
			near[0].Process.WriteOff(idsOf(dead))
		}
	})
}

// copyTheFounder installs some labs behind a cut, the first from an image of the founder's prepared folder.
func (s *storm) copyTheFounder() {
	if len(s.Machines) > maxFleet {
		return
	}
	first := s.newLabs(1)[0]
	first.Prepared = true
	labs := append(s.newLabs(oneOf(s, 2, 5), first), first)
	s.isolate(labs, s.aWhile())
	for _, m := range labs {
		m.Start()
	}
}

// newLabs adds machines that have yet to start. They join by the landmarks, and by some others.
func (s *storm) newLabs(count int, others ...*whole.Machine) (labs []*whole.Machine) {
	join := slices.Concat(s.Machines[:min(len(s.Machines), landmarks)], others)
	for range count {
		labs = append(labs, s.Add(whole.Spec{Campus: s.Rand.IntN(s.Campuses), AlwaysOn: true}, slices.Clone(join)...))
	}
	return labs
}
