package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
)

// Nobody is away for long, but some campus is nearly always restarting, and the leaders are in doubt.
func TestSpreadKeepersGetNoGapFromBurstsOfRestarts(t *testing.T) {
	eitherWay(t, []int{4, 4, 4}, func(t *testing.T, s *storm, o outage) {
		for range 3 {
			for range 8 {
				some := slices.Clone(s.Machines)
				s.Rand.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
				hit := oneOf(s, s.onCampus(s.Rand.IntN(3)), some[:1+s.Rand.IntN(8)], some)
				if s.Chance(0.7) {
					each(hit, o.stop)
					s.Run(s.Between(0, 3*time.Second))
					each(hit, func(m *whole.Machine) { m.Start(); s.Run(s.Between(0, 300*time.Millisecond)) })
				} else {
					d := s.Between(time.Second, 6*time.Second)
					s.isolate(hit, d)
					s.Run(d)
				}
				s.Run(s.Between(0, 5*time.Second))
			}
			s.Run(serviceTime)
			s.mustHave404sAfter(o)
		}
	})
}

// closeInTurn has campuses go down, each a while after the last.
func (s *storm) closeInTurn(order ...int) { s.stopInTurn(shutDown, order...) }

func (s *storm) stopInTurn(stop func(*whole.Machine), order ...int) {
	for _, campus := range order {
		each(s.onCampus(campus), stop)
		s.Run(2 * time.Minute)
	}
}

func TestLabsThatCloseCampusByCampusOpenWithNoGap(t *testing.T) {
	t.Parallel()
	for _, layout := range [][]int{{3, 2, 2}, {4, 4, 4}, {3, 3, 3, 3, 3}, {13, 13, 13}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			eitherWay(t, layout, func(t *testing.T, s *storm, o outage) {
				for campus := len(layout) - 1; campus > 1; campus-- {
					s.stopInTurn(o.stop, campus)
					s.mustAnswerAbsent(env.ErrNotFound)
				}
				s.bounce(o, s.onCampus(1))
				s.stopInTurn(o.stop, 1, 0)
				for campus := range layout {
					each(s.onCampus(campus), start)
					s.Run(40 * time.Second)
				}
				s.Run(40 * time.Second)
				s.mustHave404sAfter(o)
			})
		})
	}
}

// The first to close was one of three campuses, and the second half of those left.
func TestTheLastCampusTakesPutsAndOnlyAWriteOffOfTheSecondLeavesAGap(t *testing.T) {
	campuses(t, []int{4, 4, 4}, func(t *testing.T, s *storm) {
		s.closeInTurn(2)
		s.Machines[0].Process.WriteOff(idsOf(s.onCampus(2)))
		s.Run(20 * time.Second)
		s.mustAnswerAbsent(env.ErrNotFound)
		s.closeInTurn(1)
		s.mustPut(s.Members(), 10)
		each(s.Members(), kill, start)
		s.mustBeMissed(true, s.onCampus(1)[0], s.Members())
		s.OrderWriteOff()
		s.Run(20 * time.Second)
		s.mustAnswerAbsent(env.ErrGapAfterWriteOff)
	})
}

func TestACampusThatHasDrainedIsNotWaitedFor(t *testing.T) {
	campuses(t, []int{4, 4, 4}, func(t *testing.T, s *storm) {
		s.drainAll(s.onCampus(2))
		s.closeInTurn(1)
		s.mustPut(s.onCampus(0), 10)
	})
}

// A script shuts the labs down one after another, campus by campus. The last two do not come back.
func TestAFullMarginOutlastsAStaggeredPowerOffAndTwoDeaths(t *testing.T) {
	t.Parallel()
	for _, span := range []time.Duration{20 * time.Second, 28 * time.Second} {
		t.Run(span.String(), func(t *testing.T) {
			eitherWay(t, []int{8, 8, 8}, func(t *testing.T, s *storm, o outage) {
				order := slices.Concat(s.onCampus(0), s.onCampus(1), s.onCampus(2))
				each(order, func(m *whole.Machine) { o.stop(m); s.Run(span / 24) })
				each(order[:22], start)
				s.Run(serviceTime)
				s.mustHave404sAfter(o)
			})
		})
	}
}

// Each room is noticed before the next is switched off, and all that are left then answer.
func TestAFullMarginOutlastsAPowerOffRoomByRoomAndTwoDeaths(t *testing.T) {
	eitherWay(t, []int{4, 4, 4, 4, 4}, func(t *testing.T, s *storm, o outage) {
		var order []*whole.Machine
		for i := range 20 {
			order = append(order, s.onCampus(i % 5)[i/5])
		}
		for room := range slices.Chunk(order[:12], 4) {
			each(room, o.stop)
			s.Run(7 * time.Second)
		}
		each(order[12:], o.stop)
		s.Run(5 * time.Second)
		each(order[:18], start)
		s.Run(serviceTime)
		s.mustHave404sAfter(o)
	})
}

func TestPutsAreTakenWhenTheCampusThatClosedFirstOpensFirst(t *testing.T) {
	campuses(t, []int{3, 3, 3}, func(t *testing.T, s *storm) {
		s.closeInTurn(2, 1)
		each(s.onCampus(2), start)
		s.Run(serviceTime)
		s.mustPut(s.Members(), 10)
	})
}

// Laptops make the keepers spread, and go home one after another.
func (s *storm) sendLaptopsHome() (laptops []*whole.Machine) {
	for _, campus := range []int{2, 2, 1, 1} {
		laptops = append(laptops, s.Add(whole.Spec{Campus: campus}, s.Machines[:3]...))
	}
	each(laptops, start)
	s.Run(time.Minute)
	each(laptops, func(m *whole.Machine) { m.ShutDown(); s.Run(45 * time.Second) })
	return laptops
}

func TestNoPutOfTheLabsHangsOnALaptop(t *testing.T) {
	campuses(t, []int{4}, func(t *testing.T, s *storm) {
		s.sendLaptopsHome()
		s.mustPut(s.Members(), 10)
	})
}

func TestKeepersThatOnlyLaptopsMadeSpreadGetNoGap(t *testing.T) {
	eitherWay(t, []int{4}, func(t *testing.T, s *storm, o outage) {
		laptops := s.sendLaptopsHome()
		each(s.onCampus(0), o.stop, start)
		each(laptops, start)
		s.Run(serviceTime)
		s.mustHave404sAfter(o)
	})
}

func TestOneLaptopGivesThreeCampusesOfLabsNoGap(t *testing.T) {
	eitherWay(t, []int{3, 3, 3}, func(t *testing.T, s *storm, o outage) {
		labs := [][]*whole.Machine{s.onCampus(0), s.onCampus(1), s.onCampus(2)}
		s.Add(whole.Spec{Campus: 1}, s.Machines[:3]...).Start()
		s.Run(time.Minute)
		for _, campus := range []int{2, 1} {
			each(labs[campus], o.stop)
			s.Run(2 * time.Minute)
		}
		each(labs[0], o.stop, start)
		s.Run(40 * time.Second)
		each(labs[1], start)
		each(labs[2], start)
		s.Run(2 * serviceTime)
		s.mustHave404sAfter(o)
	})
}

// closeLabsBesideLaptops has the labs of two campuses close in turn, while a laptop stays on at each of some campuses.
func (s *storm) closeLabsBesideLaptops(o outage, campuses ...int) (closed, laptops []*whole.Machine) {
	first, second := s.onCampus(2), s.onCampus(1)
	for _, campus := range campuses {
		laptops = append(laptops, s.Add(whole.Spec{Campus: campus}, s.Machines[:3]...))
	}
	each(laptops, start)
	s.Run(time.Minute)
	for _, labs := range [][]*whole.Machine{first, second} {
		each(labs, o.stop)
		s.Run(time.Minute)
	}
	if slices.Contains(campuses, 2) { // then the keepers were still spread when the second campus closed
		s.mustAnswerAbsent(env.ErrNotFound)
	} else {
		s.mustPut(s.Members(), 10)
	}
	return slices.Concat(first, second), laptops
}

// mustOpenWithNoGap bounces the first campus, switches the others on, and demands the 404s.
func (s *storm) mustOpenWithNoGap(o outage, off []*whole.Machine) {
	s.bounce(o, s.onCampus(0))
	each(off, start)
	s.Run(serviceTime)
	s.mustHave404sAfter(o)
}

func TestLaptopsThatGoHomeAfterTheLabsLeaveNoGap(t *testing.T) {
	t.Parallel()
	for _, at := range [][]int{{2}, {1, 1, 1}, {2, 2, 1, 1}} {
		t.Run(fmt.Sprint("on campuses ", at), func(t *testing.T) {
			eitherWay(t, []int{3, 3, 3}, func(t *testing.T, s *storm, o outage) {
				closed, laptops := s.closeLabsBesideLaptops(o, at...)
				each(laptops, func(m *whole.Machine) { o.stop(m); s.Run(45 * time.Second) })
				s.mustOpenWithNoGap(o, slices.Concat(closed, laptops))
			})
		})
	}
}

func TestLabsThatOpenAgainWaitForNoLaptop(t *testing.T) {
	eitherWay(t, []int{3, 3, 3}, func(t *testing.T, s *storm, o outage) {
		closed, laptops := s.closeLabsBesideLaptops(o, 1)
		laptops[0].Destroy()
		s.Run(time.Minute)
		each(closed, start)
		s.Run(30 * time.Second)
		s.mustPut(s.Members(), 10)
		s.OrderWriteOff()
		s.Run(20 * time.Second)
		s.mustHave404sAfter(o)
	})
}

// The labs that had closed take puts with the first campus, and close again. The laptop has seen none of it.
func TestACampusThatWentOnWithReturningLabsAndIsRestoredDeniesNothing(t *testing.T) {
	eitherWay(t, []int{3, 3, 3}, func(t *testing.T, s *storm, o outage) {
		first := s.onCampus(0)
		closed, laptops := s.closeLabsBesideLaptops(o, 1)
		rollBack := snapshot(first)
		each(laptops, pause)
		each(closed, start)
		s.Run(40 * time.Second)
		blobs := s.mustPut(first, 10)
		each(slices.Concat(first, closed), shutDown)
		each(first, rollBack, start)
		laptops[0].Process.Resume()
		s.Run(time.Minute)
		s.mustNotBeDenied(blobs, first)
	})
}

func TestACampusThatIsRevokedIsNotWaitedFor(t *testing.T) {
	campuses(t, []int{4, 4, 4}, func(t *testing.T, s *storm) {
		expelled := s.onCampus(2)
		s.closeInTurn(2)
		each(expelled, s.Expel)
		s.Run(20 * time.Second)
		s.closeInTurn(1)
		s.mustPut(s.onCampus(0), 10)
	})
}

// Some lists then refuse puts while others could still follow the wave down.
func TestAFullMarginOutlastsAPowerOffInAnyOrder(t *testing.T) {
	eitherWay(t, []int{8, 8, 8}, func(t *testing.T, s *storm, o outage) {
		order := slices.Concat(s.onCampus(0), s.onCampus(1), s.onCampus(2))
		s.Rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		each(order, func(m *whole.Machine) { o.stop(m); s.Run(28 * time.Second / 24) })
		each(order[:22], start)
		s.Run(serviceTime)
		s.mustHave404sAfter(o)
	})
}

func TestLabsThatDieAFewAtATimeKeepTheir404s(t *testing.T) {
	campuses(t, slices.Repeat([]int{3}, 9), func(t *testing.T, s *storm) {
		var doomed []*whole.Machine
		for i := range 18 {
			doomed = append(doomed, s.onCampus(3 + i%6)[i/6])
		}
		for wave := range slices.Chunk(doomed, 3) {
			each(wave, shutDown)
			s.Run(14 * time.Second)
		}
		s.Run(30 * time.Second)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// It is switched on only to be drained, and is never a member again.
func TestAClosedCampusThatIsDrainedAtOnceIsNotWaitedFor(t *testing.T) {
	campuses(t, []int{3, 3, 2}, func(t *testing.T, s *storm) {
		closed := s.onCampus(2)
		s.closeInTurn(2)
		s.rebootAtOnce(s.onCampus(0))
		for _, m := range closed {
			m.Start()
			s.drainAll([]*whole.Machine{m})
		}
		s.Run(20 * time.Second)
		s.closeInTurn(1)
		s.mustPut(s.onCampus(0), 10)
	})
}

func TestPutsGoOnWhileOneCampusIsClosedAndAnotherIsPartlyReimaged(t *testing.T) {
	campuses(t, []int{3, 3, 3}, func(t *testing.T, s *storm) {
		s.closeInTurn(2)
		s.reimage(s.onCampus(1)[:2])
		s.rebootAtOnce(s.onCampus(1)[2:])
		s.OrderWriteOff()
		s.Run(30 * time.Second)
		s.mustPut(s.Members(), 10)
	})
}

func TestALaptopThatResignsAtNightLeavesNoGap(t *testing.T) {
	t.Parallel()
	for _, campus := range []int{1, 2} {
		t.Run(fmt.Sprint("on campus ", campus), func(t *testing.T) {
			eitherWay(t, []int{3, 3, 3}, func(t *testing.T, s *storm, o outage) {
				closed, laptops := s.closeLabsBesideLaptops(o, campus)
				laptops[0].Process.Drain()
				s.Run(time.Minute)
				o.stop(laptops[0])
				s.mustOpenWithNoGap(o, slices.Concat(closed, laptops))
			})
		})
	}
}

func TestALaptopThatComesOnAtNightForgetsNoLabs(t *testing.T) {
	eitherWay(t, []int{3, 3, 3}, func(t *testing.T, s *storm, o outage) {
		closed := slices.Concat(s.onCampus(1), s.onCampus(2))
		sleeper := s.Add(whole.Spec{Campus: 1}, s.Machines[:3]...)
		sleeper.Start()
		s.Run(time.Minute)
		sleeper.Process.Pause()
		each(closed, o.stop)
		s.Run(time.Minute)
		s.Add(whole.Spec{}, s.onCampus(0)...).Start()
		s.Run(30 * time.Second)
		sleeper.Process.Resume()
		s.Run(time.Minute)
		s.mustOpenWithNoGap(o, closed)
	})
}

// No leader has then seen a lab machine.
func TestLaptopsThatRestartWhileAllLabsAreClosedForgetNoLabs(t *testing.T) {
	eitherWay(t, []int{2, 2, 2}, func(t *testing.T, s *storm, o outage) {
		labs := slices.Clone(s.Machines)
		for i := range 7 {
			s.Add(whole.Spec{Campus: i % 3}, labs[:3]...).Start()
		}
		s.Run(time.Minute)
		each(labs, o.stop)
		each(s.Machines[6:], o.stop, start)
		s.Run(time.Minute)
		for _, campus := range []int{2, 1} {
			each(s.onCampus(campus)[2:], o.stop)
			s.Run(time.Minute)
		}
		s.bounce(o, s.onCampus(0)[2:])
		each(slices.Concat(s.onCampus(0)[:2], s.onCampus(1), s.onCampus(2)), start)
		s.Run(serviceTime)
		s.mustHave404sAfter(o)
	})
}

// If the list waited for stillness, the dead would become a quorum of it.
func TestLabsThatDieThreeEveryNineSecondsKeepTheir404s(t *testing.T) {
	campuses(t, slices.Repeat([]int{3}, 9), func(t *testing.T, s *storm) {
		for i := range 18 {
			if s.onCampus(3 + i%6)[i/6].ShutDown(); i%3 == 2 {
				s.Run(9 * time.Second)
			}
		}
		s.Run(serviceTime)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// There is no lab machine. A newcomer that leads must not take the laptops that it never saw for labs, and wait for them.
// Whether one leads is up to the ids, so the story is played on several seeds.
func TestANewLaptopWaitsForNoLaptopsThatWentHome(t *testing.T) { laptopsGoHome(t, false) }

func TestANewLaptopBesideLabsWaitsForNoLaptopsThatWentHome(t *testing.T) { laptopsGoHome(t, true) }

// laptopsGoHome leaves one campus of three, whose first machines may be labs.
func laptopsGoHome(t *testing.T, labs bool) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Campuses: 3})
			for i := range 9 {
				s.Add(whole.Spec{Campus: i % 3, AlwaysOn: labs && i%3 == 0}, slices.Clone(s.Machines[:min(i, 3)])...).Start()
			}
			s.Run(time.Minute)
			s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			each(s.onCampus(2), shutDown)
			s.Run(8 * time.Second)
			for range 7 {
				s.Add(whole.Spec{}, s.onCampus(0)[:3]...).Start()
			}
			s.Run(time.Minute)
			each(s.onCampus(1), func(m *whole.Machine) { m.ShutDown(); s.Run(20 * time.Second) })
			s.Run(serviceTime)
			s.mustPut(s.onCampus(0), 50)
		})
	}
}
