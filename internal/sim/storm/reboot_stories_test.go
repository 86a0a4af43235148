package storm

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// Stories of what a restart and a reboot each cost.

// An outage is one of the two ways in which a node stops that will start again on its own disk.
type outage struct {
	stop       func(*whole.Machine)
	needsVouch bool // where it strikes a quorum
}

// eitherWay plays a story with processes that restart, and with machines that reboot.
func eitherWay(t *testing.T, sizes []int, play func(t *testing.T, s *storm, o outage)) {
	t.Parallel()
	for name, o := range map[string]outage{"restarts": {kill, false}, "reboots": {shutDown, true}} {
		t.Run(name, func(t *testing.T) {
			campuses(t, sizes, func(t *testing.T, s *storm) { play(t, s, o) })
		})
	}
}

// bounce stops machines and starts them again at once, and lets them settle.
func (s *storm) bounce(o outage, machines []*whole.Machine) {
	each(machines, o.stop, start)
	s.Run(40 * time.Second)
}

// vouchAfter gives the one vouch that the contract allows for an outage, if any.
func (s *storm) vouchAfter(o outage) {
	if o.needsVouch {
		s.vouch()
	}
}

// mustHave404sAfter demands puts and 404s: after restarts with no operator, and after reboots with one vouch.
func (s *storm) mustHave404sAfter(o outage) {
	s.vouchAfter(o)
	s.mustAnswerAbsent(env.ErrNotFound)
}

// mustAskForAVouch demands that puts and absent keys are refused with the command that ends that.
func (s *storm) mustAskForAVouch() {
	for _, err := range []error{s.answerOf(s.Pick(member).Put, s.NewBlob(1)), s.answerOf(s.Pick(member).Get, s.NewBlob(1))} {
		if text := fmt.Sprint(err); !strings.Contains(text, "driftwood authority vouch") || strings.Contains(text, "authority write-off") {
			s.Break(PutsWork, "with nobody vouched for, the answer is: %v", err)
		}
	}
}

var layouts = [][]int{{3}, {12}, {5, 5}, {3, 3, 3}, {10, 10, 10}}

func TestTheRestartOfEveryProcessNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, layout := range layouts {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			campuses(t, layout, func(t *testing.T, s *storm) {
				for range 2 {
					each(s.Machines, kill, start)
					s.Run(10 * time.Second)
					s.mustAnswerAbsent(env.ErrNotFound)
				}
			})
		})
	}
}

// A restart gains no vote before the vouch, and loses none after it.
func TestTheRebootOfEveryMachineKeepsGetsGoingAndNeedsOneVouch(t *testing.T) {
	t.Parallel()
	for _, layout := range layouts {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			campuses(t, layout, func(t *testing.T, s *storm) {
				s.mustPut(s.Machines, 20)
				s.rebootAtOnce(s.Machines)
				s.demand(GetsWork, s.checkGets()())
				s.mustAskForAVouch()
				each(s.Machines, kill, start)
				s.Run(20 * time.Second)
				s.mustAskForAVouch()
				s.Machines[0].Process.Vouch()
				each(s.Machines, kill, start)
				s.Run(10 * time.Second)
				s.mustAnswerAbsent(env.ErrNotFound)
			})
		})
	}
}

func TestRepairWaitsForNoVouch(t *testing.T) {
	campuses(t, []int{3, 3, 3}, func(t *testing.T, s *storm) {
		blobs := s.mustPut(s.Machines, 50)
		s.Run(10 * time.Second)
		each(s.Machines[7:], destroy)
		s.reboot(s.Machines)
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
		s.demand(GetsWork, s.checkGets()())
	})
}

func TestTheRebootOfAQuorumBesideAnotherStopsOnlyThe404s(t *testing.T) {
	t.Parallel()
	for rebooting, layout := range map[int][]int{2: {4}, 3: {10}, 7: {8, 8, 8}} {
		t.Run(fmt.Sprint(rebooting, " of ", layout), func(t *testing.T) {
			campuses(t, layout, func(t *testing.T, s *storm) {
				s.rebootAtOnce(s.Machines[:rebooting-1])
				s.mustAnswerAbsent(env.ErrNotFound)
				s.rebootAtOnce(s.Machines[:rebooting])
				s.mustAnswerAbsent(env.ErrGapAfterReboots)
				s.vouch()
				s.mustAnswerAbsent(env.ErrNotFound)
			})
		})
	}
}

func TestSpreadKeepersRebootCampusByCampusWithNoOperator(t *testing.T) {
	t.Parallel()
	for _, layout := range [][]int{{2, 1, 1}, {3, 3, 3}, {10, 10, 10}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			campuses(t, layout, func(t *testing.T, s *storm) {
				for campus := range layout {
					s.powerCut(s.onCampus(campus))
					each(s.onCampus(campus), func(m *whole.Machine) { s.awaitVotes(m, serviceTime) })
				}
				s.mustAnswerAbsent(env.ErrNotFound)
			})
		})
	}
}

func TestRebootsTenSecondsApartNeedNoOperatorBesideTwoCrashLoops(t *testing.T) {
	t.Parallel()
	for _, layout := range [][]int{{16}, {4, 4, 4, 4}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			campuses(t, layout, func(t *testing.T, s *storm) {
				loopers := s.byRank()[:2]
				for _, m := range s.Select(func(m *whole.Machine) bool { return !slices.Contains(loopers, m) }) {
					each([]*whole.Machine{m}, shutDown, start)
					for began := s.Now(); s.Now()-began < 10*time.Second && s.Broken == nil; {
						each(loopers, kill, start)
						s.Run(s.Between(500*time.Millisecond, 3*time.Second))
					}
				}
				s.Run(30 * time.Second)
				s.mustAnswerAbsent(env.ErrNotFound)
			})
		})
	}
}

func TestUnderAStandingVouchRebootsNeedNoOperatorUntilItIsWithdrawn(t *testing.T) {
	t.Parallel()
	for name, host := range map[string]*whole.Host{"with modelled orders": nil, "with the orders' own gossip": new(whole.Host)} {
		t.Run(name, func(t *testing.T) {
			s := storyOf(t, 0, 0, shape{Campuses: 1})
			labs := s.enrolOn(host, 6, whole.Spec{AlwaysOn: true})
			s.Run(30 * time.Second)
			labs[0].Process.VouchStanding(true)
			s.Run(10 * time.Second)
			for range 3 {
				s.rebootAtOnce(labs)
				s.mustAnswerAbsent(env.ErrNotFound)
			}
			labs[0].Process.VouchStanding(false)
			s.Run(10 * time.Second)
			s.mustAnswerAbsent(env.ErrNotFound)
			rollBack := snapshot(labs)
			blobs := s.mustPut(labs, 10)
			each(labs, kill, rollBack, start)
			s.denyNothing(t, labs, blobs)
			s.mustAskForAVouch()
		})
	}
}

// Each process dies with more in its log than its note says, and the next two at their very first sync.
func TestADeathBetweenASyncAndItsNoteIsARestart(t *testing.T) {
	campuses(t, []int{5}, func(t *testing.T, s *storm) {
		first := s.Machines[0].Process
		s.raging = true
		each(s.Machines, func(m *whole.Machine) { s.crashAfterSync(m, 3) })
		s.putSome(300)
		s.raging = false
		s.endFaults()
		if s.Machines[0].Process == first {
			t.Fatal("no process has died")
		}
		s.Run(10 * time.Second)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

func TestAFounderThatRebootsAloneTakesPutsAfterAVouch(t *testing.T) {
	s := story(t, shape{Size: 1, Campuses: 1, AlwaysOn: 1})
	s.reboot(s.Machines)
	s.addMachines(4)
	s.Run(30 * time.Second)
	s.mustAskForAVouch()
	s.vouch()
	s.mustAnswerAbsent(env.ErrNotFound)
}

// Nobody vouches for a term, in which a quorum reboots again and again. Each write-off is of too few to hide a key.
func TestManyRebootsAndHarmlessWriteOffsLeaveAGapThatOneVouchEnds(t *testing.T) {
	t.Parallel()
	for name, writtenOff := range map[string]func(s *storm) []*whole.Machine{
		"two keepers":                    func(s *storm) []*whole.Machine { return s.Machines[7:9] },
		"three machines that never kept": func(s *storm) []*whole.Machine { return s.enrol(3, whole.Spec{Reader: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			campuses(t, []int{9}, func(t *testing.T, s *storm) {
				for range 12 {
					s.rebootAtOnce(s.Machines[4:])
				}
				s.mustAnswerAbsent(env.ErrGapAfterReboots)
				gone := writtenOff(s)
				each(gone, destroy)
				s.Machines[0].Process.WriteOff(idsOf(gone))
				s.Run(30 * time.Second)
				s.vouch()
				s.mustAnswerAbsent(env.ErrNotFound)
			})
		})
	}
}

func TestAbsentKeysSoonGet404AfterLabsHaveMoved(t *testing.T) {
	eitherWay(t, []int{3, 3, 3}, func(t *testing.T, s *storm, o outage) {
		each(s.Machines, o.stop, (*whole.Machine).Move, start)
		s.Run(11 * time.Second)
		s.vouchAfter(o)
		for _, m := range s.Machines {
			if err := s.answerOf(m.Get, s.NewBlob(1<<10)); !errors.Is(err, env.ErrNotFound) {
				t.Fatalf("%v says: %v", m, err)
			}
		}
	})
}

// The second power cut finds the first list unretired, and most keepers come back at new addresses. One then dies.
func TestPutsAreBackAtOnceAfterAVouchForTwoPowerCuts(t *testing.T) {
	campuses(t, []int{12}, func(t *testing.T, s *storm) {
		s.reboot(s.Machines)
		s.Run(5 * time.Second)
		each(s.Machines, shutDown)
		each(s.Machines[3:], (*whole.Machine).Move)
		each(s.Machines, start)
		s.Run(15 * time.Second)
		s.Machines[0].Process.Vouch()
		s.Run(time.Second)
		s.Machines[11].Destroy()
		s.Run(time.Second)
		s.mustPut(s.Members(), 20)
		s.Run(serviceTime)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// Storm 52101603. Two of five keepers have a proposal that the others would not take on their word. Those three could
// retire the list, but one has rebooted, so they cannot open the next one without the two.
func TestKeepersWhoseVotesAreNeededAreBelieved(t *testing.T) {
	s := story(t, shape{Size: 5, Campuses: 1, AlwaysOn: 1})
	s.Run(time.Minute)
	keepers := s.Keepers()
	led, rebooting, tellers := partition.At(keepers[0].ID), keepers[2], keepers[3:]
	lone := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 100}}
	for _, m := range keepers[2:] {
		lone.Members = append(lone.Members, m.Process.Storage.Index.Member)
	}
	rebooting.ShutDown()
	for _, m := range tellers {
		m.Process.Storage.Index.Amend(partition.Span{First: led, Last: led}, func(h quorum.History) quorum.History { return h.With(lone) })
	}
	for _, m := range tellers { // so that neither can confirm the other's word
		m.Process.Pause()
		rebooting.Start()
		s.Run(20 * time.Second)
		m.Process.Resume()
	}
	s.demand(NoOperator, s.Await(serviceTime, s.checkUnaidedService))
}
