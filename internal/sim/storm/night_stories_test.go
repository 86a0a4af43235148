package storm

import (
	"errors"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// A list names only 24 keepers as away, and the labs left first.
func TestManyLaptopsThatComeAndGoAtNightForgetNoLabs(t *testing.T) {
	nightOfVisitors(t, 2, 4, 9, 2)
}

// With the visitors counted, the keepers would not be spread even if all returned.
func TestLaptopsThatComeAndGoOnOneCampusAtNightForgetNoLabs(t *testing.T) {
	nightOfVisitors(t, 1, 3, 3, 1)
}

// Only laptops make the third campus.
func TestLabsOfTwoCampusesAndLaptopsOfAThirdGetNoGapFromANight(t *testing.T) {
	campuses(t, []int{12, 6, 0}, func(t *testing.T, s *storm) {
		labs := slices.Concat(s.onCampus(1), s.onCampus(0))
		for i := range 6 {
			s.Add(whole.Spec{Campus: 2 * (i % 2)}, labs[:3]...).Start()
		}
		first, third := s.onCampus(0)[12:], s.onCampus(2)
		s.Run(time.Minute)
		for room := range slices.Chunk(labs, 3) {
			each(room, kill)
			s.Run(13 * time.Second)
		}
		for range 3 {
			var visitors []*whole.Machine
			for range 3 {
				visitors = append(visitors, s.Add(whole.Spec{}, first...))
			}
			each(visitors, start)
			s.Run(40 * time.Second)
			each(visitors, func(m *whole.Machine) { m.Kill(); s.Run(15 * time.Second) })
		}
		each(third, kill)
		s.Run(time.Minute)
		s.restartAtOnce(first)
		each(s.Select(func(m *whole.Machine) bool { return !m.Running() }), start)
		s.Run(2 * serviceTime)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// The laptops drain, so only the labs that have closed can keep the first campus from going on alone.
func TestACampusThatIsRestoredFromTheBackupOfANightTakesNoPutsThatOthersDeny(t *testing.T) {
	for name, n := range map[string]night{
		"visitors outweigh the labs":   {labs: []int{8, 3, 0}, laptops: []int{0, 0, 3}, visitors: 12},
		"more visit than can be named": {labs: []int{4, 4, 0}, laptops: []int{0, 3, 3}, visitors: 27, thirdVanishes: true},
		"laptops fill the list":        {labs: []int{4, 4, 4}, laptops: []int{7, 7, 7}},
	} {
		n.resign = (*whole.Process).Drain
		t.Run(name, n.restore)
	}
}

// No list names closed labs here. The last laptop must not resign, so that the backup waits for it.
func TestLaptopsThatAreUnpluggedLeaveNoCampusAlone(t *testing.T) {
	for name, n := range map[string]night{
		"labs on one campus":   {labs: []int{4, 0, 0}, laptops: []int{0, 3, 3}},
		"labs on two campuses": {labs: []int{4, 1, 0}, laptops: []int{0, 3, 3}, thirdResigns: true},
	} {
		n.resign = rest
		t.Run(name, n.restore)
	}
}

// Just one of them stays, takes no copies, and keeps the 404s going. It resigns once another is plugged in.
func TestOneRestingLaptopStaysAsTheSecondCampus(t *testing.T) {
	campuses(t, []int{4}, func(t *testing.T, s *storm) {
		labs := slices.Clone(s.Machines)
		for i := range 4 {
			s.Add(whole.Spec{Campus: 1 + i%2}, labs[:3]...).Start()
		}
		laptops := s.Machines[4:]
		mustStay := func() *whole.Machine {
			s.Run(time.Minute)
			staying := s.Select(func(m *whole.Machine) bool { return !m.AlwaysOn && m.Process.Storage.Role.Current().Keeper })
			if len(staying) != 1 {
				t.Fatalf("the laptops %v are keepers", staying)
			}
			storage := staying[0].Process.Storage
			had := storage.Inventory.Len()
			if s.mustAnswerAbsent(env.ErrNotFound); storage.Role.Resting && storage.Inventory.Len() > had {
				t.Error("it has taken copies")
			}
			return staying[0]
		}
		s.Run(time.Minute)
		each(laptops, func(m *whole.Machine) { rest(m.Process) })
		last := mustStay()
		last.Kill()
		s.Run(time.Minute)
		last.Start()
		rest(last.Process)
		mustStay()
		plugged := s.Add(whole.Spec{Campus: 1}, labs[:3]...)
		if plugged.Start(); mustStay() != plugged {
			t.Error("one that rests is still a keeper")
		}
	})
}

// That is the price of the last test's rule.
func TestLabsOfOneCampusKeepTheir404sWhenARestingLaptopGoesHome(t *testing.T) {
	known.Issue(t, "once it has gone, an absent key gets")
	campuses(t, []int{3}, func(t *testing.T, s *storm) {
		labs := slices.Clone(s.Machines)
		laptop := s.Add(whole.Spec{Campus: 1}, labs...)
		laptop.Start()
		s.Run(time.Minute)
		rest(laptop.Process)
		s.Run(time.Minute)
		s.mustAnswerAbsent(env.ErrNotFound)
		laptop.Kill()
		s.Run(2 * time.Minute)
		if err := s.answerOf(labs[0].Get, s.NewBlob(1)); !errors.Is(err, env.ErrNotFound) {
			t.Errorf("once it has gone, an absent key gets %q", err)
		}
	})
}

// It resigns in the belief that the lab is still there.
func TestALaptopThatRestsJustAsALabDiesStaysAsTheSecondCampus(t *testing.T) {
	campuses(t, []int{5, 1}, func(t *testing.T, s *storm) {
		lab, laptop := s.onCampus(1)[0], s.Add(whole.Spec{Campus: 1}, s.onCampus(0)...)
		laptop.Start()
		s.Run(time.Minute)
		lab.Kill()
		rest(laptop.Process)
		s.Run(2 * time.Minute)
		if h := s.Machines[0].Process.Storage.Index.Vote(0).History; h.Current().OnOneCampus() {
			t.Error("the list is on one campus")
		}
	})
}

func rest(p *whole.Process) { p.Do(func(peer.Time) { p.Storage.Role.Resting = true }) }

// Once the last laptop has drained, this is a network of one campus. See TestACampusRestoredToWhenItWasAloneTakesNoPutsThatOthersDeny.
func TestACampusThatAllOthersHadLeftIsRestoredAndTakesNoPutsThatTheyDeny(t *testing.T) {
	known.Issue(t, "does not exist")
	night{labs: []int{4, 0, 0}, laptops: []int{0, 3, 3}, resign: (*whole.Process).Drain}.restore(t)
}

// A night closes all labs but those of the first campus, which are then backed up. Laptops visit that one, and the rest go home.
type night struct {
	labs, laptops               []int // on each campus
	visitors                    int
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
				s.Run(15 * time.Second)
				m.Kill()
			}
		}
		each(laptops, start)
		s.Run(time.Minute)
		if n.thirdResigns {
			each(s.onCampus(2), func(m *whole.Machine) { n.resign(m.Process); s.Run(40 * time.Second); m.Kill() })
		} else if n.thirdVanishes {
			each(s.onCampus(2), func(m *whole.Machine) { m.Kill(); s.Run(15 * time.Second) })
		}
		each(closed, func(m *whole.Machine) { m.Kill(); s.Run(15 * time.Second) })
		s.Run(time.Minute)
		for range n.visitors / 3 {
			var visitors []*whole.Machine
			for range 3 {
				visitors = append(visitors, s.Add(whole.Spec{}, first[:3]...))
			}
			each(visitors, start)
			s.Run(30 * time.Second)
			each(visitors, func(m *whole.Machine) { m.Kill(); s.Run(10 * time.Second) })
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
		s.mustNotBeDenied(s.putThrough(first, 10), others)
	})
}

// nightOfVisitors closes the labs of three campuses, of which two also have laptops. Others come and go in waves of three.
func nightOfVisitors(t *testing.T, labs, laptops, waves, visitedCampuses int) {
	campuses(t, []int{labs, labs, labs}, func(t *testing.T, s *storm) {
		closed := slices.Clone(s.Machines)
		for i := range 2 * laptops {
			s.Add(whole.Spec{Campus: i % 2}, closed[:3]...).Start()
		}
		first, second := s.onCampus(0)[labs:], s.onCampus(1)[labs:]
		s.Run(time.Minute)
		each(closed, func(m *whole.Machine) { m.Kill(); s.Run(15 * time.Second) })
		for range waves {
			var visitors []*whole.Machine
			for i := range 3 {
				visitors = append(visitors, s.Add(whole.Spec{Campus: i % visitedCampuses}, first[:3]...))
			}
			each(visitors, start)
			s.Run(40 * time.Second)
			each(visitors, func(m *whole.Machine) { m.Kill(); s.Run(15 * time.Second) })
		}
		each(second, kill)
		s.Run(time.Minute)
		s.restartAtOnce(first)
		each(s.Select(func(m *whole.Machine) bool { return !m.Running() }), start)
		s.Run(2 * serviceTime)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// The keepers are given a list of data format 3, which does not say that the two who are at home are laptops.
func TestLaptopsThatMissedTheUpgradeAreNotWaitedFor(t *testing.T) {
	known.Issue(t, "puts were acknowledged")
	s := storyOf(t, 0, 0, shape{Campuses: 3})
	s.enrol(12, whole.Spec{})
	s.Run(time.Minute)
	old := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 100, Nonce: 1, Line: 1}, Fixed: quorum.Threshold{Size: 1}}
	each(s.Machines, func(m *whole.Machine) { old.Members = append(old.Members, m.Process.Storage.Index.Member) })
	each(s.Machines[10:], kill)
	s.Run(20 * time.Second)
	each(s.Members(), func(m *whole.Machine) {
		m.Process.Do(func(peer.Time) { m.Process.Storage.Index.Amend(partition.Everything, quorum.Found(old).Merge) })
	})
	s.Run(time.Minute)
	each(slices.Concat(s.onCampus(2)[:3], s.onCampus(1)[:3]), func(m *whole.Machine) { m.Kill(); s.Run(30 * time.Second) })
	s.Run(serviceTime)
	s.mustPut(s.onCampus(0), 20)
}
