package storm

import (
	"slices"
	"time"

	"driftwood/internal/sim/whole"
)

// As with laterSeeds, only the seeds from networkSeeds on have networkFaults. Each of those has one.
const networkSeeds = 100_000_000

var networkFaults = []fault{
	{"border firewalls", (*storm).arriveBehindBorders},
	{"two addresses", (*storm).joinByIPv6},
	{"guests of a dead campus", (*storm).strandGuests},
	{"reordering", (*storm).reorder},
	{"crowded stores", (*storm).crowdStores},
}

// arrive starts a few laptops, unless the fleet is large enough.
func (s *storm) arrive(spec whole.Spec) (laptops []*whole.Machine) {
	spec.CacheSize = 2
	for range min(oneOf(s, 1, 3, 6), maxFleet-len(s.Select((*whole.Machine).Running))) {
		laptops = append(laptops, s.Add(spec, s.Machines[:landmarks:landmarks]...))
	}
	each(laptops, (*whole.Machine).Start)
	return laptops
}

// arriveBehindBorders brings laptops that only the campus on which they stand can dial. Some are visitors from the next.
func (s *storm) arriveBehindBorders() {
	campus := s.Rand.IntN(s.Campuses)
	s.arrive(whole.Spec{Campus: campus, Guest: true, Border: &campus})
	if s.Chance(0.5) {
		s.arrive(whole.Spec{Campus: (campus + 1) % s.Campuses, Guest: true, Border: &campus})
	}
}

// FewBeyondABorder is no limit of the promises, but two rows of docs/known-issues.md.
const FewBeyondABorder whole.Excuse = "laptops behind a border firewall that were not judged, which is a known issue"

// dismissTheUnjudged ends the laptops behind a border that has under two members beyond it, apart from those of a visitor's own campus.
// With none at all, everybody can dial them. The other cases are open bugs: see journal/bugs/visitors-probe-from-within-a-border.md.
func (s *storm) dismissTheUnjudged() {
	for _, m := range s.Select(func(m *whole.Machine) bool { return m.Border != nil && !m.Destroyed }) {
		within := s.Select(func(other *whole.Machine) bool { return other.Border != nil && *other.Border == *m.Border })
		beyond := slices.DeleteFunc(s.Members(), func(other *whole.Machine) bool {
			return slices.ContainsFunc(within, func(w *whole.Machine) bool { return w.Campus == other.Campus })
		})
		if len(beyond) < 2 {
			if m.Destroy(); slices.ContainsFunc(s.Members(), func(other *whole.Machine) bool { return other.Campus != *m.Border }) {
				s.Excused[FewBeyondABorder]++
			}
		}
	}
}

func (s *storm) joinByIPv6() {
	s.arrive(whole.Spec{Campus: s.Rand.IntN(s.Campuses), JoinsByIPv6: true})
}

// strandGuests cuts the power of a campus whose students go on reading at home.
func (s *storm) strandGuests() {
	campus := s.Rand.IntN(s.Campuses)
	guests := s.arrive(whole.Spec{Campus: campus, Guest: true})
	s.After(s.Between(5*time.Second, 20*time.Second), func() {
		if s.raging && len(s.acked) > 0 {
			s.cutPower(slices.DeleteFunc(s.Members(), func(m *whole.Machine) bool { return m.Campus != campus }))
			s.lasting(s.aWhile(), s.Poisson(1, func() { s.openInClass(bell{blob: oneOf(s, s.acked...), class: guests}) }))
		}
	})
}

func (s *storm) reorder() {
	s.Weather = whole.Weather{Jitter: oneOf(s, 10*time.Millisecond, 40*time.Millisecond, 100*time.Millisecond)}
	s.lasting(s.aWhile(), func() { s.Weather = whole.Weather{} })
}

// crowdStores leaves some stores about so full that they begin to delete surplus copies, and to refuse spare ones.
func (s *storm) crowdStores() {
	d, percent := oneOf(s, s.aWhile(), time.Hour), oneOf[int64](s, 75, 85, 95)
	for _, m := range oneOf(s, s.campus, s.some)() {
		if size := m.Used() * 100 / percent; m.StoreSize == 0 && size > 0 {
			m.Crowd(size)
			s.lasting(d, func() { m.Crowd(0) })
		}
	}
}
