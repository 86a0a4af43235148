package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/rollcall"
)

// In these stories the operator says only true things, so nothing that is acknowledged may be denied, and the judge has no excuse.

// mustWaitOutTheCut demands that the near side takes no put, and that all is well once the story's cut has healed, with no further order.
func (s *storm) mustWaitOutTheCut(t *testing.T, near, far []*whole.Machine) {
	s.Run(30 * time.Second)
	blobs := s.mustPut(far, 10)
	s.mustRefusePuts(near, far)
	s.denyNothing(t, near, blobs)
	s.end(s.undo[0])
	s.Run(whole.RingTime)
	for _, m := range s.Members() {
		for _, b := range blobs {
			s.demand(GetsWork, s.answerOf(m.Get, b))
		}
	}
	s.mustAnswerAbsent(env.ErrNotFound)
}

// succeedTwoOfThree stops one of three keepers, has some labs take over, and destroys the other two.
func (s *storm) succeedTwoOfThree(labs int) (stale *whole.Machine, dead, successors []*whole.Machine) {
	dead, stale = slices.Clone(s.Machines[:2]), s.Machines[2]
	stale.Kill()
	successors = s.enrol(labs, whole.Spec{AlwaysOn: true})
	s.Run(time.Minute)
	each(dead, destroy)
	s.Run(time.Minute)
	return stale, dead, successors
}

func TestAWriteOffOfDeadKeepersWhoseSuccessorsAreCutOffDeniesNothing(t *testing.T) {
	campuses(t, []int{3}, func(t *testing.T, s *storm) {
		stale, dead, far := s.succeedTwoOfThree(6)
		s.isolate(far, time.Hour)
		stale.Start()
		near := append(s.enrol(2, whole.Spec{AlwaysOn: true}), stale)
		s.Run(time.Minute)
		stale.Process.WriteOff(idsOf(dead))
		s.mustWaitOutTheCut(t, near, far)
	})
}

func TestAnOldWriteOffThatMeetsAStaleListDeniesNothing(t *testing.T) {
	campuses(t, []int{3}, func(t *testing.T, s *storm) {
		stale, dead, far := s.succeedTwoOfThree(6)
		far[0].Process.WriteOff(idsOf(dead))
		s.Run(time.Minute)
		s.isolate(far, time.Hour)
		stale.Start()
		near := append(s.enrol(2, whole.Spec{AlwaysOn: true}), stale)
		s.Run(time.Minute)
		stale.Process.Replay()
		s.mustWaitOutTheCut(t, near, far)
	})
}

func TestAWriteOffOfRestoredKeepersWhoseSuccessorsAreCutOffDeniesNothing(t *testing.T) {
	campuses(t, []int{3}, func(t *testing.T, s *storm) {
		first := s.restoreFirstKeepersBehindACut(make([]int, 12))
		first[0].Process.WriteOff(idsOf(first))
		s.mustWaitOutTheCut(t, first, s.Machines[len(first):])
	})
}

func TestAWriteOffOfANewcomerLeavesNoGapWhileTheKeepersAreOnlyStopped(t *testing.T) {
	campuses(t, []int{5}, func(t *testing.T, s *storm) {
		keepers := slices.Clone(s.Machines)
		each(keepers, kill)
		desk := s.Add(whole.Spec{AlwaysOn: true}, keepers...)
		desk.Start()
		for range 3 {
			s.Add(whole.Spec{AlwaysOn: true}, keepers[0], desk).Start()
		}
		s.Run(8 * time.Second)
		dead := s.Machines[len(s.Machines)-1:]
		each(dead, destroy)
		s.Run(20 * time.Second)
		desk.Process.WriteOff(idsOf(dead))
		s.Run(30 * time.Second)
		each(keepers, start)
		s.Run(whole.RingTime)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// Two machines can be a quorum of a list that nobody in reach has heard of. One cannot.
func TestALostQuorumIsReplacedOnlyIfAllButOneMachineAreAccountedFor(t *testing.T) {
	t.Parallel()
	for asleep := range 3 {
		t.Run(fmt.Sprint(asleep, " asleep"), func(t *testing.T) {
			campuses(t, []int{4}, func(t *testing.T, s *storm) {
				desk, dead := s.Machines[0], slices.Clone(s.Machines[1:])
				var sleepers []*whole.Machine
				for range asleep {
					sleepers = append(sleepers, s.Add(whole.Spec{}, desk))
				}
				each(dead, destroy)
				s.enrol(3, whole.Spec{AlwaysOn: true})
				s.Run(time.Minute)
				if asleep > 1 {
					desk.Process.WriteOff(idsOf(sleepers)) // which says nothing of what they do later
					s.Run(time.Second)
					desk.Process.WriteOff(idsOf(dead))
					s.Run(30 * time.Second)
					s.mustRefusePuts(s.Members(), s.Members())
					sleepers[0].Start()
					s.Run(20 * time.Second)
				}
				desk.Process.WriteOff(idsOf(dead))
				s.Run(30 * time.Second)
				s.mustAnswerAbsent(env.ErrGapAfterWriteOff)
			})
		})
	}
}

// The one keeper that is left has rebooted, so the order can be used only after a vouch, and meanwhile all reboot again.
func TestThePowerToReplaceALostQuorumOutlastsReboots(t *testing.T) {
	campuses(t, []int{4}, func(t *testing.T, s *storm) {
		dead := slices.Clone(s.Machines[1:])
		each(dead, destroy)
		s.enrol(3, whole.Spec{AlwaysOn: true})
		s.rebootAtOnce(s.Members())
		s.Machines[0].Process.WriteOff(idsOf(dead))
		s.Run(30 * time.Second)
		s.rebootAtOnce(s.Members())
		s.vouch()
		s.Run(20 * time.Second)
		s.mustAnswerAbsent(env.ErrGapAfterWriteOff)
	})
}

func TestARollCallReachesLaptopsAndGuestsThatMayStore(t *testing.T) {
	campuses(t, []int{30}, func(t *testing.T, s *storm) {
		desk := s.Machines[3]
		s.enrol(3, whole.Spec{})
		s.enrol(3, whole.Spec{Guest: true})
		s.Run(time.Minute)
		desk.Process.SummonGuests()
		s.Run(rollcall.GuestsTime)
		waiting := len(s.Machines)
		for _, m := range s.Machines {
			desk.Process.Do(func(now peer.Time) {
				desk.Process.Storage.Summon(now, m.ID, 0, func(_ peer.Time, page []byte) {
					if statement, ok := rollcall.Parse(m.ID, page); !ok || !statement.Member.Is(m.Process.Storage.Index.Member) {
						t.Errorf("%v, which is %+v, gave no statement", m, m.Spec)
					}
					waiting--
				})
			})
		}
		s.awaitAnswers(&waiting)
	})
}

// See journal/bugs/slow-laptops-never-answer-the-roll.md.
func TestARollCallReachesALaptopAtRoundTripsOfFourSeconds(t *testing.T) {
	campuses(t, []int{6, 6, 6}, func(t *testing.T, s *storm) {
		desk, laptop, answered := s.Machines[0].Process, s.enrol(1, whole.Spec{})[0], false
		s.Run(time.Minute)
		laptop.Lag = 2 * time.Second
		s.Run(time.Minute)
		desk.SummonGuests()
		for range rollcall.GuestsTime / rollcall.AskEvery {
			desk.Do(func(now peer.Time) {
				desk.Storage.Summon(now, laptop.ID, 0, func(_ peer.Time, page []byte) { answered = answered || len(page) > 0 })
			})
			s.Run(rollcall.AskEvery)
		}
		if s.Run(10 * time.Second); !answered {
			t.Error("the laptop gave no statement")
		}
	})
}

func TestARollCallReachesAGuestAtRoundTripsOfOverTwoSeconds(t *testing.T) {
	campuses(t, []int{4, 4, 4}, func(t *testing.T, s *storm) {
		desk, guest, answered := s.Machines[0].Process, s.enrol(1, whole.Spec{Guest: true})[0], false
		s.Run(30 * time.Second)
		guest.Lag = 1200 * time.Millisecond
		s.Run(40 * time.Second)
		each(s.Machines[3:12], destroy)
		s.Run(30 * time.Second)
		desk.SummonGuests()
		for range 2 * rollcall.GuestsTime / rollcall.AskEvery {
			desk.Do(func(now peer.Time) {
				desk.Storage.Summon(now, guest.ID, 0, func(_ peer.Time, page []byte) { answered = answered || len(page) > 0 })
			})
			s.Run(rollcall.AskEvery)
		}
		if !answered {
			t.Error("the guest gave no statement")
		}
	})
}
