package storm

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
)

func TestManyLaptopsThatComeAndGoAtNightForgetNoLabs(t *testing.T) {
	nightOfVisitors(t, 2, 4, 9, 2)
}

// With the visitors counted, the keepers would not be spread even if all returned.
func TestLaptopsThatComeAndGoOnOneCampusAtNightForgetNoLabs(t *testing.T) {
	nightOfVisitors(t, 1, 3, 3, 1)
}

// Only laptops make the third campus.
func TestLabsOfTwoCampusesAndLaptopsOfAThirdGetNoGapFromANight(t *testing.T) {
	eitherWay(t, []int{12, 6, 0}, func(t *testing.T, s *storm, o outage) {
		labs := slices.Concat(s.onCampus(1), s.onCampus(0))
		for i := range 6 {
			s.Add(whole.Spec{Campus: 2 * (i % 2)}, labs[:3]...).Start()
		}
		first, third := s.onCampus(0)[12:], s.onCampus(2)
		s.Run(time.Minute)
		for room := range slices.Chunk(labs, 3) {
			each(room, o.stop)
			s.Run(13 * time.Second)
		}
		for range 3 {
			var visitors []*whole.Machine
			for range 3 {
				visitors = append(visitors, s.Add(whole.Spec{}, first...))
			}
			each(visitors, start)
			s.Run(40 * time.Second)
			each(visitors, func(m *whole.Machine) { o.stop(m); s.Run(15 * time.Second) })
		}
		each(third, o.stop)
		s.Run(time.Minute)
		s.bounce(o, first)
		each(s.Select(func(m *whole.Machine) bool { return !m.Running() }), start)
		s.Run(2 * serviceTime)
		s.mustHave404sAfter(o)
	})
}

// The laptops drain, so in the end the first campus goes on alone. How soon it does must not matter.
func TestACampusThatIsRestoredFromTheBackupOfANightTakesNoPutsThatOthersDeny(t *testing.T) {
	t.Parallel()
	for name, n := range map[string]night{
		"visitors outweigh the labs":   {labs: []int{8, 3, 0}, laptops: []int{0, 0, 3}, visitors: 12},
		"more visit than can be named": {labs: []int{4, 4, 0}, laptops: []int{0, 3, 3}, visitors: 27, thirdVanishes: true},
		"laptops leave 15 s apart":     {labs: []int{4, 4, 4}, laptops: []int{7, 7, 7}},
		"laptops leave 30 s apart":     {labs: []int{4, 4, 4}, laptops: []int{7, 7, 7}, apart: 30 * time.Second},
		"laptops leave 60 s apart":     {labs: []int{4, 4, 4}, laptops: []int{7, 7, 7}, apart: time.Minute},
	} {
		n.resign = (*whole.Process).Drain
		t.Run(name, n.restore)
	}
}

func TestACampusThatUnpluggedLaptopsHadLeftIsRestoredAndTakesNoPuts(t *testing.T) {
	t.Parallel()
	for name, n := range map[string]night{
		"labs on one campus":   {labs: []int{4, 0, 0}, laptops: []int{0, 3, 3}},
		"labs on two campuses": {labs: []int{4, 1, 0}, laptops: []int{0, 3, 3}, thirdResigns: true},
	} {
		n.resign = rest
		t.Run(name, n.restore)
	}
}

func TestLabsOfOneCampusKeepTheir404sWhenARestingLaptopGoesHome(t *testing.T) {
	campuses(t, []int{3}, func(t *testing.T, s *storm) {
		labs := slices.Clone(s.Machines)
		laptop := s.Add(whole.Spec{Campus: 1}, labs...)
		laptop.Start()
		s.Run(time.Minute)
		rest(laptop.Process)
		s.Run(time.Minute)
		s.mustAnswerAbsent(env.ErrNotFound)
		laptop.ShutDown()
		s.Run(2 * time.Minute)
		if err := s.answerOf(labs[0].Get, s.NewBlob(1)); !errors.Is(err, env.ErrNotFound) {
			t.Errorf("once it has gone, an absent key gets %q", err)
		}
	})
}

func rest(p *whole.Process) { p.Do(func(peer.Time) { p.Storage.Role.Resting = true }) }

// Once the last laptop has drained, this is a network of one campus.
func TestACampusThatAllOthersHadLeftIsRestoredAndTakesNoPutsThatTheyDeny(t *testing.T) {
	night{labs: []int{4, 0, 0}, laptops: []int{0, 3, 3}, resign: (*whole.Process).Drain}.restore(t)
}

// A night closes all labs but those of the first campus, which are then backed up. Laptops visit that one, and the rest go home.
type night struct {
	labs, laptops               []int // on each campus
	visitors                    int
	apart                       time.Duration        // the laptops go home; zero is 15 s
	thirdResigns, thirdVanishes bool                 // before the labs close
	resign                      func(*whole.Process) // as the other laptops do before they go
}

// restore has the day begin, and then starts the first campus from the night's backup, behind a cut.
func (n night) restore(t *testing.T) {
	campuses(t, n.labs, func(t *testing.T, s *storm) {
		first, closed := split(s.Machines, 1)
		var laptops []*whole.Machine
		for campus, count := range n.laptops {
			for range count {
				laptops = append(laptops, s.Add(whole.Spec{Campus: campus}, first[:3]...))
			}
		}
		goHome := func(m *whole.Machine) {
			if m.Running() {
				n.resign(m.Process)
				s.Run(cmp.Or(n.apart, 15*time.Second))
				m.ShutDown()
			}
		}
		each(laptops, start)
		s.Run(time.Minute)
		if n.thirdResigns {
			each(s.onCampus(2), func(m *whole.Machine) { n.resign(m.Process); s.Run(40 * time.Second); m.ShutDown() })
		} else if n.thirdVanishes {
			each(s.onCampus(2), func(m *whole.Machine) { m.ShutDown(); s.Run(15 * time.Second) })
		}
		each(closed, func(m *whole.Machine) { m.ShutDown(); s.Run(15 * time.Second) })
		s.Run(time.Minute)
		for range n.visitors / 3 {
			var visitors []*whole.Machine
			for range 3 {
				visitors = append(visitors, s.Add(whole.Spec{}, first[:3]...))
			}
			each(visitors, start)
			s.Run(30 * time.Second)
			each(visitors, func(m *whole.Machine) { m.ShutDown(); s.Run(10 * time.Second) })
		}
		each(laptops, goHome)
		s.Run(time.Minute)
		rollBack := snapshot(first)

		_, others := split(s.Machines, 1)
		each(others, start)
		s.Run(2 * serviceTime)
		s.mustAnswerAbsent(env.ErrNotFound)
		s.isolate(first, time.Hour)
		each(first, kill, rollBack, start)
		s.Run(40 * time.Second)
		s.mustRefusePuts(first, others)
	})
}

// nightOfVisitors closes the labs of three campuses, of which two also have laptops. Others come and go in waves of three.
func nightOfVisitors(t *testing.T, labs, laptops, waves, visitedCampuses int) {
	eitherWay(t, []int{labs, labs, labs}, func(t *testing.T, s *storm, o outage) {
		closed := slices.Clone(s.Machines)
		for i := range 2 * laptops {
			s.Add(whole.Spec{Campus: i % 2}, closed[:3]...).Start()
		}
		first, second := s.onCampus(0)[labs:], s.onCampus(1)[labs:]
		s.Run(time.Minute)
		each(closed, func(m *whole.Machine) { o.stop(m); s.Run(15 * time.Second) })
		for range waves {
			var visitors []*whole.Machine
			for i := range 3 {
				visitors = append(visitors, s.Add(whole.Spec{Campus: i % visitedCampuses}, first[:3]...))
			}
			each(visitors, start)
			s.Run(40 * time.Second)
			each(visitors, func(m *whole.Machine) { o.stop(m); s.Run(15 * time.Second) })
		}
		each(second, o.stop)
		s.Run(time.Minute)
		s.bounce(o, first)
		each(s.Select(func(m *whole.Machine) bool { return !m.Running() }), start)
		s.Run(2 * serviceTime)
		s.mustHave404sAfter(o)
	})
}
