package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// exhaustUpkeep has other work take, from now on, all the room under every node's ceiling that the ring does not need.
func (s *storm) exhaustUpkeep() {
	s.Poisson(10, func() {
		for _, m := range s.Select((*whole.Machine).Running) {
			p := m.Process
			p.Do(func(now peer.Time) { p.Ceiling.Charge(now, max(0, p.Ceiling.Room(now, upkeep.Ring))) })
		}
	})
	s.Run(10 * time.Second)
}

func (s *storm) awaitAllVotes(limit time.Duration) {
	end := s.Now() + limit
	for _, m := range s.Select((*whole.Machine).Running) {
		s.awaitVotes(m, end-s.Now())
	}
}

func (s *storm) checkFullMargin() error {
	for _, m := range s.Select((*whole.Machine).Running) {
		if margin := m.Process.Storage.Margin(); margin != quorum.MaxMargin {
			return fmt.Errorf("%v gives a margin of %d", m, margin)
		}
	}
	return nil
}

// The machines miss some puts, so they must also search for those records before they can hand off.
func TestVotesComeBackAfterAPowerCutThoughUpkeepHasNoRoom(t *testing.T) {
	university(t, 30, 5, func(t *testing.T, s *storm) {
		s.stocked(3000)
		s.exhaustUpkeep()
		dark, rest := split(s.Machines, 1)
		each(dark, shutDown)
		s.mustPut(rest, 32)
		each(dark, (*whole.Machine).Start)
		s.awaitAllVotes(15 * time.Second)
	})
}

// The others drop a campus that is cut off, which leaves them two campuses and no margin.
func TestACampusHasItsVotesSoonAfterACutThoughUpkeepHasNoRoom(t *testing.T) {
	university(t, 24, 3, func(t *testing.T, s *storm) {
		far, rest := split(s.Machines, 1)
		s.isolate(far, time.Hour)
		s.Run(time.Minute)
		s.mustPut(rest, 32)
		s.exhaustUpkeep()
		s.end(s.undo[0])
		s.demand(NoOperator, s.Await(15*time.Second, s.checkFullMargin))
	})
}

// The founder hands over to the first dozen or so, who are too few for the full margin, and a start leaves little room for a second change.
func TestASmallFleetHasItsMarginSoonAfterItsStart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Campuses: 3})
			for range 24 {
				s.enrol(1, whole.Spec{AlwaysOn: true})
				s.Run(50 * time.Millisecond)
			}
			s.Run(5 * time.Second)
			s.demand(NoOperator, s.Await(13*time.Second, s.checkFullMargin))
		})
	}
}

// The laptops were keepers for half of the catalogue, so each leader must search what they bring.
func TestACallUpEndsInTimeThoughUpkeepHasNoRoom(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		labs := slices.Clone(s.Machines)
		s.enrol(20, whole.Spec{})
		s.Run(time.Minute)
		s.Stock(3000, stockedBlob)
		labs = append(labs, s.enrol(24, whole.Spec{AlwaysOn: true})...)
		s.Machines[0].Process.VouchStanding(true)
		s.Run(3 * time.Minute)
		s.Stock(3000, stockedBlob)
		s.exhaustUpkeep()
		s.reboot(labs)
		s.Run(10 * time.Second) // until every leader has counted
		s.demand(PutsWork, s.Await(serviceTime-10*time.Second, s.checkUnaidedService))
	})
}

// replaceEach replaces machines in a random order, each as soon as every blob has three copies again, while puts go on.
func (s *storm) replaceEach(machines []*whole.Machine, blobs []*whole.Blob) {
	for _, i := range s.Rand.Perm(len(machines)) {
		s.replace(machines[i])
		s.Run(3 * time.Second)
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
		s.mustPut(s.Select((*whole.Machine).Serving), 4)
	}
}

// A list that waited for room while seven of its members died could never be retired.
func TestAFleetThatIsReplacedLabByLabKeepsItsPutsAnd404s(t *testing.T) {
	university(t, 30, 5, func(t *testing.T, s *storm) {
		s.replaceEach(slices.Clone(s.Machines), s.stocked(300))
		s.demand(NoOperator, s.Await(serviceTime, s.checkUnaidedService))
		s.awaitAllVotes(serviceTime)
	})
}

func TestOldHoldersReturnToAFleetThatWasReplacedMeanwhile(t *testing.T) {
	university(t, 30, 5, func(t *testing.T, s *storm) {
		blobs := s.stocked(300)
		away, rest := slices.Clone(s.Machines[3:6]), slices.Concat(s.Machines[:3], s.Machines[6:])
		for _, m := range away {
			m.ShutDown()
			s.Run(15 * time.Second)
		}
		s.replaceEach(rest, blobs)
		for _, m := range away {
			m.Join = s.Members()[:3]
		}
		each(away, (*whole.Machine).Start)
		for range 10 {
			s.Run(5 * time.Second)
			s.mustPut(s.Select(func(m *whole.Machine) bool { return m.Serving() && !slices.Contains(away, m) }), 16)
		}
		s.demand(NoOperator, s.Await(serviceTime-50*time.Second, s.checkUnaidedService))
		s.awaitAllVotes(time.Second)
		s.mustPut(away, 32)
	})
}
