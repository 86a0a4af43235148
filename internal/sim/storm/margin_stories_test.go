package storm

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/upkeep"
)

// Stories of what the margin of a spread configuration buys, and what it costs.

// campuses plays a story on a few seeds, with so many lab machines on each campus.
func campuses(t *testing.T, sizes []int, play func(t *testing.T, s *storm)) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Campuses: len(sizes)})
			for round := range slices.Max(sizes) {
				for campus, size := range sizes {
					if round < size {
						s.Add(whole.Spec{AlwaysOn: true, Campus: campus}, slices.Clone(s.Machines[:min(len(s.Machines), 3)])...).Start()
					}
				}
			}
			s.Run(time.Minute)
			s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			play(t, s)
		})
	}
}

func (s *storm) onCampus(campus int) []*whole.Machine {
	return s.Select(func(m *whole.Machine) bool { return m.Campus == campus })
}

func (s *storm) powerCut(machines []*whole.Machine) {
	each(machines, (*whole.Machine).CutPower)
	s.Run(30 * time.Second)
	each(machines, start)
}

// mustServe demands that puts are taken, and that absent keys get a 404.
func (s *storm) mustServe() {
	s.mustPut(s.Members(), 50)
	for range 20 {
		if err := s.answerOf(s.Pick(member).Get, s.NewBlob(1)); !errors.Is(err, env.ErrNotFound) {
			s.Break(PutsWork, "an absent key gets: %v", err)
		}
	}
}

func TestOneCampusAndTwoDeadMachinesNeedNoOperator(t *testing.T) {
	t.Parallel()
	for layout, sizes := range map[string][]int{"three campuses": {8, 8, 8}, "eight campuses": {12, 7, 7, 7, 7, 7, 7, 6}, "one large campus": {16, 3, 3, 2}} {
		for event, e := range map[string]struct {
			dead   [2]int // their campuses
			strike func(s *storm)
		}{
			"a power cut that kills two":            {[2]int{0, 0}, func(s *storm) { s.powerCut(s.onCampus(0)) }},
			"a power cut":                           {[2]int{1, 2}, func(s *storm) { s.powerCut(s.onCampus(0)) }},
			"every process restarts":                {[2]int{1, 2}, func(s *storm) { each(s.Machines, kill); s.Run(30 * time.Second); each(s.Machines, start) }},
			"a power cut everywhere, and its vouch": {[2]int{1, 2}, func(s *storm) { s.powerCut(s.Machines); s.Machines[0].Process.Vouch() }},
			"a campus is lost":                      {[2]int{1, 1}, func(s *storm) { each(s.onCampus(0), destroy) }},
			"a campus is reimaged":                  {[2]int{1, 2}, func(s *storm) { each(s.onCampus(0), kill, wipe, start) }},
		} {
			t.Run(layout+", "+event, func(t *testing.T) {
				campuses(t, sizes, func(t *testing.T, s *storm) {
					blobs := s.mustPut(s.Machines, 50)
					s.Run(10 * time.Second)
					for i, campus := range e.dead {
						s.onCampus(campus)[1+i].Destroy()
					}
					e.strike(s)
					s.Run(10 * time.Second)
					s.neverDenied(blobs, 30*time.Second)
					s.mustServe()
				})
			})
		}
	}
}

func TestACutOffCampusRefusesPutsWhileTheOthersGoOn(t *testing.T) {
	campuses(t, []int{8, 8, 8}, func(t *testing.T, s *storm) {
		inside, outside := split(s.Machines, 1)
		heal := s.Sever(func(from, to *whole.Machine) bool { return (from.Campus == 0) != (to.Campus == 0) })
		for range 4 {
			if taken := s.putThrough(inside, 20); len(taken) > 0 {
				t.Fatalf("%d puts were taken inside", len(taken))
			}
			s.Run(30 * time.Second)
		}
		blobs := s.mustPut(outside, 20)
		s.neverDenied(blobs, 20*time.Second)
		heal()
		s.Run(whole.RingTime)
		s.mustServe()
	})
}

// The one machine that has a record of the key stands among the keepers of its other name, as after the ring has grown.
func TestARecorderAnswersUnderEitherName(t *testing.T) {
	t.Parallel()
	for _, aliased := range []bool{false, true} {
		t.Run(fmt.Sprint("aliased ", aliased), func(t *testing.T) {
			s := story(t, shape{Size: 70, Campuses: 5, AlwaysOn: 1})
			s.Run(30 * time.Second)
			b := s.NewBlob(1)
			recorded, asked := b.Key, partition.Fallback(b.Key)
			if aliased {
				recorded, asked = asked, recorded
			}
			recorder := s.recordersFrom(asked)[0].Process
			recorder.Do(func(now peer.Time) {
				recorder.Storage.Index.Learn(now, 0, budget.Writes, keyindex.Record{Key: recorded})
			})
			if err := s.answerOf(s.Pick(member).Get, b); errors.Is(err, env.ErrNotFound) {
				t.Error("it was denied")
			}
		})
	}
}

func TestWithoutAMarginEachRefusalGivesTheCommandThatEndsIt(t *testing.T) {
	t.Parallel()
	for _, sizes := range [][]int{{12}, {16, 4}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			campuses(t, sizes, func(t *testing.T, s *storm) {
				blobs, laptop := s.mustPut(s.Machines, 50), s.Add(whole.Spec{Reader: true}, s.Machines[:3]...)
				laptop.Start()
				s.Run(10 * time.Second)
				s.onCampus(0)[5].Destroy()
				s.powerCut(slices.DeleteFunc(s.onCampus(0), func(m *whole.Machine) bool { return m == laptop }))
				s.Run(10 * time.Second)
				s.neverDenied(blobs, 30*time.Second)
				if err := s.answerOf(laptop.Get, s.NewBlob(1)); !errors.Is(err, env.ErrGapAfterReboots) {
					t.Errorf("the laptop's answer is: %v", err)
				}
				laptop.Destroy()
				s.mustAskForAVouch()
				s.vouch()
				s.mustServe()

				s.Run(30 * time.Second)
				each(s.Machines[3:], destroy)
				s.Run(40 * time.Second)
				for _, err := range []error{s.answerOf(s.Machines[0].Put, s.NewBlob(1)), s.answerOf(s.Machines[0].Get, s.NewBlob(1))} {
					if !strings.Contains(fmt.Sprint(err), "driftwood authority write-off") {
						t.Errorf("with most keepers dead, the answer is: %v", err)
					}
				}
			})
		})
	}
}

// Each leader's room under the ceiling ends with the round in which it proposes.
func TestAChangeIsFinishedWhateverItCosts(t *testing.T) {
	campuses(t, []int{8, 8, 8}, func(t *testing.T, s *storm) {
		s.reboot(s.Machines)
		s.Machines[0].Process.Vouch()
		for began := s.Now(); s.Now()-began < 30*time.Second; s.Run(50 * time.Millisecond) {
			for _, m := range s.Members() {
				node := m.Process.Storage
				if h := node.Index.Vote(partition.ID(m.ID >> 48)).History; !h.Newest().Open && len(h.Newest().Members) == len(s.Machines) {
					m.Process.Do(func(now peer.Time) {
						m.Process.Ceiling.Charge(now, max(0, m.Process.Ceiling.Room(now, upkeep.Holders)-6000))
					})
				}
			}
		}
		if !s.Settled() {
			t.Error("some list still has former runs")
		}
		s.reimage(s.onCampus(2))
		s.demand(NoOperator, s.Await(serviceTime, s.checkService))
	})
}

// A large fleet's changes wait for room under the ceiling, of which a reboot leaves none.
func TestALargeFleetReplacesItsHeirsAtOnce(t *testing.T) {
	campuses(t, []int{8, 8, 8}, func(t *testing.T, s *storm) {
		labs := slices.Clone(s.Machines)
		for i := range 700 {
			s.Add(whole.Spec{Campus: i % 2}, labs[i%24], labs[(i+7)%24], labs[(i+14)%24]).Start()
			s.Run(100 * time.Millisecond)
		}
		s.Run(3 * time.Minute)
		s.reboot(labs)
		labs[0].Process.Vouch()
		s.Run(30 * time.Second)
		if !s.Settled() {
			t.Error("some list still has former runs")
		}
		s.reimage(s.onCampus(2))
		s.demand(NoOperator, s.Await(serviceTime, s.checkService))
	})
}

// A list without the campus would have no margin, and the next power cut could then need the operator.
func TestACampusThatOnlyRebootsCostsNoListItsMargin(t *testing.T) {
	campuses(t, []int{8, 8, 8}, func(t *testing.T, s *storm) {
		each(s.onCampus(1), shutDown)
		s.After(9*time.Second, func() { each(s.onCampus(1), start) })
		for began := s.Now(); s.Now()-began < 30*time.Second; s.Run(time.Second) {
			if s.Lists().Margin() == 0 {
				t.Fatalf("after %v some list has no margin", s.Now()-began)
			}
		}
	})
}
