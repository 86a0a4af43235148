package storm

import (
	"slices"
	"time"

	"driftwood/internal/sim/whole"
)

// These faults strike a whole campus, as its administrators do.

// campus lists the machines, up or down, of a random campus.
func (s *storm) campus() []*whole.Machine {
	campus := s.Rand.IntN(s.Campuses)
	return s.Select(func(m *whole.Machine) bool { return m.Campus == campus && !m.Destroyed })
}

func (s *storm) isolate(machines []*whole.Machine, d time.Duration) {
	inside := map[*whole.Machine]bool{}
	for _, m := range machines {
		inside[m] = true
	}
	s.sever(d, func(from, to *whole.Machine) bool { return inside[from] != inside[to] })
}

func (s *storm) reimageCampus() {
	machines := s.campus()
	s.cutPower(machines)
	for _, m := range machines {
		m.Wipe()
	}
}

// restore takes snapshots of machines at one instant, and later puts them all back. They may be cut off
// until then, so that nobody sees what they forget, or afterwards, so that nobody can tell them.
func (s *storm) restore(machines []*whole.Machine) {
	s.restoreAfter(s.Between(time.Second, time.Minute), machines)
}

func (s *storm) restoreAfter(after time.Duration, machines []*whole.Machine) {
	var images []whole.Image
	for _, m := range machines {
		images = append(images, m.Backup())
	}
	if s.Chance(0.3) {
		s.isolate(machines, after)
	}
	s.After(after, func() {
		if !s.raging {
			return
		}
		s.cutPower(machines)
		for i, m := range machines {
			if !m.Destroyed {
				m.RollBack(images[i])
			}
		}
		if s.Chance(0.3) {
			s.isolate(machines, s.aWhile())
		}
	})
}

// restoreKeepers leaves nobody who could tell that the disks are old.
func (s *storm) restoreKeepers() {
	s.restoreAfter(s.Between(15*time.Second, 40*time.Second), s.Keepers())
}

// cloneCampus runs copies of a campus's machines beside them for a while. The originals may be cut off meanwhile.
func (s *storm) cloneCampus() {
	machines, d := slices.DeleteFunc(s.campus(), func(m *whole.Machine) bool { return !member(m) }), s.aWhile()
	if len(s.Select((*whole.Machine).Running))+len(machines) > maxFleet {
		return
	}
	for _, m := range machines {
		twin := m.Twin(true)
		twin.Start()
		s.lasting(d, twin.Destroy)
	}
	if s.Chance(0.5) {
		s.isolate(machines, d)
	}
}

// patchNight reboots every lab machine, or everybody, in a few waves that overlap.
func (s *storm) patchNight() {
	waves, gap, all := oneOf(s, 1, 2, 4), s.Between(time.Second, 15*time.Second), s.AlwaysOn == 0 || s.Chance(0.3)
	for _, m := range s.Select(func(m *whole.Machine) bool { return m.Running() && (m.AlwaysOn || all) }) {
		s.After(time.Duration(s.Rand.IntN(waves))*gap, func() {
			if s.raging {
				m.ShutDown()
				s.lasting(s.Between(gap/2, 2*gap), m.Start)
			}
		})
	}
}
