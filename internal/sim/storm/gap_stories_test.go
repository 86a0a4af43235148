package storm

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// mustAnswerAbsent demands working puts, and one answer for keys that nobody has put.
func (s *storm) mustAnswerAbsent(want error) {
	s.mustPut(s.Select(func(m *whole.Machine) bool { return member(m) && !m.Reader }), 10)
	for range 20 {
		if err := s.answerOf(s.Pick(member).Get, s.NewBlob(1)); !errors.Is(err, want) {
			s.Break(PutsWork, "an absent key gets %q, and should get %q", err, want)
		}
	}
}

func (s *storm) vouch() {
	s.Pick(member).Process.Vouch()
	s.Run(5 * time.Second)
}

// mustNotBeDenied is stricter than the judge: it knows no excuse.
func (s *storm) mustNotBeDenied(blobs []*whole.Blob, at []*whole.Machine) {
	for _, b := range blobs {
		if err := s.answerOf(oneOf(s, at...).Get, b); errors.Is(err, env.ErrNotFound) {
			s.Break(whole.NoFalse404, "%v is denied", b)
		}
	}
}

func (s *storm) rebootAtOnce(machines []*whole.Machine) {
	s.reboot(machines)
	s.Run(40 * time.Second)
}

func TestAWriteOffLeavesAGapOnlyWhereAKeyMayBeHidden(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		layout []int
		lost   int
		want   error
	}{
		{[]int{5}, 2, env.ErrNotFound}, {[]int{10, 2}, 2, env.ErrNotFound}, {[]int{2, 2, 2}, 2, env.ErrNotFound},
		{[]int{3}, 1, env.ErrNotFound}, {[]int{3}, 2, env.ErrGapAfterWriteOff}, {[]int{4}, 2, env.ErrGapAfterWriteOff}, {[]int{5, 5}, 5, env.ErrGapAfterWriteOff},
		{[]int{8, 8, 8}, 20, env.ErrGapAfterWriteOff},
	} {
		t.Run(fmt.Sprint(c.layout, " less ", c.lost), func(t *testing.T) {
			campuses(t, c.layout, func(t *testing.T, s *storm) {
				blobs, lost := s.mustPut(s.Machines, 20), slices.Clone(s.Machines[len(s.Machines)-c.lost:])
				each(lost, destroy)
				for range c.lost {
					s.Add(whole.Spec{AlwaysOn: true}, s.Machines[:2]...).Start()
				}
				s.Run(time.Minute)
				s.Machines[0].Process.WriteOff(idsOf(lost))
				s.Run(30 * time.Second)
				s.vouch() // which lifts no gap of this kind
				s.mustAnswerAbsent(c.want)
				s.mustNotBeDenied(blobs, s.Members())
			})
		})
	}
}

func TestAHistoryThatStartsAfreshDeniesNothing(t *testing.T) {
	campuses(t, []int{2, 2, 2}, func(t *testing.T, s *storm) {
		blobs := s.mustPut(s.Machines, 20)
		each(s.Machines, func(m *whole.Machine) { m.ClockError = 2 * time.Hour }) // so only the roll call shows that the order is new
		s.reimage(s.Machines)
		s.Run(30 * time.Second)
		s.Machines[0].Process.WriteOff(idsOf(s.Machines))
		s.Run(30 * time.Second)
		s.mustAnswerAbsent(env.ErrGapAfterWriteOff)
		s.mustNotBeDenied(blobs, s.Machines)
	})
}

// The order is only minutes old, or reaches nodes that have long been running. Neither makes it speak of this loss.
func TestAReplayedWriteOffStartsNothingAfresh(t *testing.T) {
	t.Parallel()
	for _, laptopOpens := range []time.Duration{0, 2 * time.Minute} {
		t.Run(laptopOpens.String(), func(t *testing.T) {
			campuses(t, []int{5, 5, 5}, func(t *testing.T, s *storm) {
				labs, first := slices.Clone(s.Machines), s.onCampus(0)
				laptop := s.Add(whole.Spec{Reader: true}, first...)
				laptop.Start()
				s.reimage(first)
				s.Run(15 * time.Second)
				s.onCampus(1)[0].Process.WriteOff(idsOf(first))
				s.Run(20 * time.Second)
				blobs := s.mustPut(labs, 20)
				each(s.Machines, shutDown)
				each(first, func(m *whole.Machine) { m.Join = first }, wipe, start)
				s.Run(laptopOpens)
				laptop.Start()
				s.Run(time.Minute)
				s.mustNotBeDenied(blobs, first)
				each(labs, start)
				s.Run(30 * time.Second)
				s.onCampus(1)[0].Process.WriteOff(idsOf(first))
				s.Run(30 * time.Second)
				s.vouch()
				s.mustAnswerAbsent(env.ErrNotFound)
			})
		})
	}
}

func TestAVouchCoversTheRebootsBeforeItAndNoneAfter(t *testing.T) {
	t.Parallel()
	for _, layout := range [][]int{{3}, {6}, {5, 5}, {30}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			campuses(t, layout, func(t *testing.T, s *storm) {
				labs := slices.Clone(s.Machines)
				s.vouch() // too early
				rollBack := snapshot(labs)
				for range 2 {
					s.rebootAtOnce(labs)
					s.mustAskForAVouch()
					s.vouch()
					s.mustAnswerAbsent(env.ErrNotFound)
				}
				blobs := s.mustPut(labs, 20)
				// The old lists are back, and some node passes on the vouches that retired them.
				each(labs, kill, rollBack, start)
				s.Run(40 * time.Second)
				labs[0].Process.Replay()
				s.Run(5 * time.Second)
				s.mustAskForAVouch()
				s.mustNotBeDenied(blobs, labs)
			})
		})
	}
}

// Heirs that are vouched for count as members, so one dead machine needs no write-off, and its write-off hides nothing.
func TestAPowerCutAndAWriteOffLeaveAGapThatAVouchEndsInEitherOrder(t *testing.T) {
	t.Parallel()
	for _, layout := range [][]int{{12}, {2, 2, 2}} {
		for _, vouchFirst := range []bool{true, false} {
			t.Run(fmt.Sprint(layout, ", vouch first: ", vouchFirst), func(t *testing.T) {
				campuses(t, layout, func(t *testing.T, s *storm) {
					dead := s.Machines[len(s.Machines)-1]
					dead.Destroy()
					s.rebootAtOnce(s.Machines)
					if vouchFirst {
						s.vouch()
						s.mustAnswerAbsent(env.ErrNotFound)
					}
					s.Machines[0].Process.WriteOff([]ring.ID{dead.ID})
					s.Run(30 * time.Second)
					if !vouchFirst {
						s.mustAskForAVouch()
						s.vouch()
					}
					s.mustAnswerAbsent(env.ErrNotFound)
				})
			})
		}
	}
}

func TestMachinesThatRebootOneAtATimeLeaveNoGap(t *testing.T) {
	t.Parallel()
	for _, layout := range [][]int{{3}, {4}, {5}, {1, 1, 1}, {12}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			campuses(t, layout, func(t *testing.T, s *storm) {
				s.rebootInTurn(s.Machines, time.Minute)
				s.Run(10 * time.Second)
				s.mustAnswerAbsent(env.ErrNotFound)
			})
		})
	}
}

// The second campus goes down while the first is away, so for some seconds the keepers in reach are not spread.
func TestSpreadKeepersThatRestartOnEachOthersHeelsLeaveNoGap(t *testing.T) {
	eitherWay(t, []int{4, 4, 4}, func(t *testing.T, s *storm, o outage) {
		each(s.onCampus(2), o.stop)
		s.Run(9 * time.Second)
		each(s.onCampus(1), o.stop, start)
		each(s.onCampus(2), start)
		s.Run(40 * time.Second)
		s.mustHave404sAfter(o)
	})
}

// restartWhileACampusIsAway restarts the largest of three campuses, once the smallest has been down for a while.
func restartWhileACampusIsAway(t *testing.T, away time.Duration) {
	eitherWay(t, []int{2, 1, 1}, func(t *testing.T, s *storm, o outage) {
		each(s.onCampus(2), o.stop)
		s.Run(away)
		each(s.onCampus(0), o.stop, start)
		s.Run(2 * time.Second)
		each(s.onCampus(2), start)
		s.Run(40 * time.Second)
		s.mustHave404sAfter(o)
	})
}

func TestSpreadKeepersKeepTheirMarginThroughAReboot(t *testing.T) {
	restartWhileACampusIsAway(t, 25*time.Second)
}

func TestSpreadKeepersGetNoGapHoweverLongACampusIsAway(t *testing.T) {
	restartWhileACampusIsAway(t, 2*time.Minute)
}

func TestAnOldImageOfTheFounderDeniesNothing(t *testing.T) {
	s := story(t, shape{Size: 1, Campuses: 1, AlwaysOn: 1})
	founder := s.Machines[0]
	rollBack := snapshot(s.Machines)
	for i := 1; i < 12; i++ {
		s.Add(whole.Spec{Campus: i % 3, AlwaysOn: true}, founder).Start()
	}
	s.Run(30 * time.Second)
	s.mustAnswerAbsent(env.ErrNotFound)
	blobs, first := s.mustPut(s.Machines, 20), s.onCampus(0)
	each(s.Machines, shutDown)
	each(first[1:], wipe)
	rollBack(founder)
	each(first, start)
	s.Run(40 * time.Second)
	s.mustNotBeDenied(blobs, first)
}

// One machine has been written off, which explains no gap. The rogue tells of one all the same.
func TestAForgedGapOutlastsNeitherItsForgerNorAVouch(t *testing.T) {
	t.Parallel()
	for name, gaps := range map[string]quorum.History{"write-off": {WrittenOff: true}, "reboots": {}} {
		t.Run(name, func(t *testing.T) {
			campuses(t, []int{4, 4, 4}, func(t *testing.T, s *storm) {
				dead, rogue := s.Machines[10], s.Machines[11]
				dead.Destroy()
				s.Machines[0].Process.WriteOff([]ring.ID{dead.ID})
				s.Run(20 * time.Second)
				s.forgeGap(rogue, gaps)
				s.mustAnswerAbsent(env.ErrNotFound)
			})
		})
	}
}

// The order was given in haste, and names a quorum that is back. Their word spares the gap, unless they have rebooted:
// then the order says that they were restored.
func TestAWriteOffWaitsForTheWordOfThoseThatAnswer(t *testing.T) {
	eitherWay(t, []int{2, 2, 2}, func(t *testing.T, s *storm, o outage) {
		away := s.Machines[2:]
		each(away, o.stop)
		s.enrol(4, whole.Spec{AlwaysOn: true})
		s.Run(time.Minute)
		each(away, start)
		s.Run(5 * time.Second)
		s.Machines[0].Process.WriteOff(idsOf(away))
		s.Run(40 * time.Second)
		s.vouchAfter(o)
		if o.needsVouch {
			s.mustAnswerAbsent(env.ErrGapAfterWriteOff)
		} else {
			s.mustAnswerAbsent(env.ErrNotFound)
		}
	})
}

func TestALeaderThatStartsAfterTheWriteOffStartsAfreshToo(t *testing.T) {
	campuses(t, []int{2, 2, 2}, func(t *testing.T, s *storm) {
		s.reimage(s.Machines)
		s.Run(30 * time.Second)
		s.Machines[0].Process.WriteOff(idsOf(s.Machines))
		s.reimage(s.Machines[1:3])
		s.Run(time.Minute)
		s.mustAnswerAbsent(env.ErrGapAfterWriteOff)
	})
}

func TestARollCallReachesEveryKeeperAndWhomTheyWaitFor(t *testing.T) {
	campuses(t, []int{60}, func(t *testing.T, s *storm) {
		drafted, emptied := s.Machines[5:9], s.Machines[9]
		each(s.Machines, shutDown)
		emptied.Wipe()
		each(drafted, func(m *whole.Machine) { m.AlwaysOn = false })
		each(s.Machines[:len(s.Machines)-1], start) // one is dead, so some lists cannot be retired
		s.Run(6 * time.Second)
		var roll storage.RollPage
		for asker, waiting, first := s.Machines[0].Process, 0, true; first || roll.Next != 0; first = false {
			waiting++
			asker.Do(func(now peer.Time) {
				asker.Storage.CallRoll(now, roll.Next, func(_ peer.Time, page storage.RollPage) {
					roll.Roll, roll.Next, roll.Replaced = roll.With(page.Roll), page.Next, append(roll.Replaced, page.Replaced...)
					waiting--
				})
			})
			s.awaitAnswers(&waiting)
		}
		for _, m := range s.Members() {
			if !slices.Contains(roll.Running, m.Process.Storage.Index.Member.Incarnation) || slices.Contains(roll.Replaced, m.ID) != (m == emptied) {
				t.Errorf("%v is not on the roll as it should be", m)
			}
		}
	})
}

// A campus has been reimaged and written off. That left no gap, but could have.
func TestAForgedGapDoesNotLastAfterALargeWriteOff(t *testing.T) {
	campuses(t, []int{4, 4, 4}, func(t *testing.T, s *storm) {
		s.reimage(s.onCampus(0))
		s.Run(20 * time.Second)
		s.Machines[0].Process.WriteOff(idsOf(s.onCampus(0)))
		s.Run(20 * time.Second)
		s.forgeGap(s.Machines[11], quorum.History{WrittenOff: true})
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// forgeGap has a keeper tell of a gap, and then be expelled. The operator vouches.
func (s *storm) forgeGap(rogue *whole.Machine, gaps quorum.History) {
	rogue.Process.Do(func(peer.Time) {
		rogue.Process.Storage.Index.Amend(partition.Everything, func(h quorum.History) quorum.History {
			if gaps.WrittenOff {
				return h.Merge(gaps)
			}
			return h.WithStandIn(7, 0)
		})
	})
	s.Run(3 * time.Minute)
	rogue.Destroy()
	s.Run(30 * time.Second)
	s.vouch()
}

// To the other two this looks like a plain reboot, which must leave no gap.
func TestOneOfThreeKeepersThatWentOnAloneAndIsRestoredDeniesNothing(t *testing.T) {
	campuses(t, []int{3}, func(t *testing.T, s *storm) {
		three, lone := slices.Clone(s.Machines), s.Machines[0]
		rollBack := snapshot(three[:1])
		each(three[1:], pause)
		for range 2 {
			s.Add(whole.Spec{AlwaysOn: true}, lone).Start()
		}
		s.Run(40 * time.Second)
		b := s.NewBlob(1 << 10)
		acknowledged := s.answerOf(lone.Put, b) == nil
		each(slices.Concat(s.Machines[3:], three[:1]), shutDown)
		each(three[:1], rollBack, start)
		each(three[1:], func(m *whole.Machine) { m.Process.Resume() })
		if s.Run(40 * time.Second); acknowledged {
			s.mustNotBeDenied([]*whole.Blob{b}, three)
		}
	})
}
