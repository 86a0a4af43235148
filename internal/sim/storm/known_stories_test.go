package storm

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
)

// These are the two situations in which an acknowledged blob can get 404. See the README's known issues.

// showDenials fails with the symptom only if the judge takes every false 404 for one of that situation.
func (s *storm) showDenials(t *testing.T, blobs []*whole.Blob, at []*whole.Machine, situation whole.Excuse) {
	if s.keepAsking(at, blobs, 20*time.Second); s.Broken == nil && s.Excused[situation] > 0 {
		t.Errorf("acknowledged blobs got 404 %d times", s.Excused[situation])
	}
}

// To the far side two machines have died. To the near side seven have, and it must take puts again.
func TestAPutAfterAWriteOffIsNotDeniedBeyondTheCut(t *testing.T) {
	known.Issue(t, "acknowledged blobs got 404")
	university(t, 9, 3, func(t *testing.T, s *storm) {
		near, far := slices.Clone(s.Machines[:2]), slices.Clone(s.Machines[2:])
		s.isolate(far, time.Hour)
		near = append(near, s.enrol(3, whole.Spec{AlwaysOn: true})...)
		s.Run(time.Minute)
		near[0].Process.WriteOff(idsOf(far))
		s.Run(30 * time.Second)
		s.showDenials(t, s.mustPut(near, 10), far, whole.TwoLiveSides)
	})
}

// Every disk and message is as after a power cut.
func TestOldDisksOnSeveralCampusesThatNobodyWitnessedDenyNothing(t *testing.T) {
	known.Issue(t, "acknowledged blobs got 404")
	university(t, 9, 3, func(t *testing.T, s *storm) {
		rollBack := snapshot(s.Machines)
		blobs := s.mustPut(s.Machines, 10)
		each(s.Machines, kill, rollBack, start)
		s.Run(40 * time.Second)
		s.showDenials(t, blobs, s.Machines, whole.OldDisks)
	})
}

// Storm 4387. Four of the only campus's six keepers are cut off, and their clones start beside the other two.
func TestClonesOfFourKeepersOfSixAreJudgedAsTwoLiveSides(t *testing.T) {
	university(t, 6, 1, func(t *testing.T, s *storm) {
		others, originals := slices.Clone(s.Machines[:2]), slices.Clone(s.Machines[2:])
		s.isolate(originals, time.Hour)
		for _, m := range originals {
			m.Twin(true).Start()
		}
		var blobs []*whole.Blob
		for range 15 {
			s.Run(time.Second)
			blobs = append(blobs, s.putThrough(others, 4)...)
		}
		if s.Run(15 * time.Second); len(blobs) > 0 {
			s.keepAsking(originals, blobs, 30*time.Second)
		}
	})
}

// To the restored campus this is a power cut of a network that has no other. To the rest, one campus of three is lost.
func TestACampusRestoredToWhenItWasAloneTakesNoPutsThatOthersDeny(t *testing.T) {
	known.Issue(t, "does not exist")
	campuses(t, []int{3}, func(t *testing.T, s *storm) {
		first := slices.Clone(s.Machines)
		rollBack := snapshot(first)
		for i := range 6 {
			s.Add(whole.Spec{Campus: 1 + i%2, AlwaysOn: true}, first...).Start()
		}
		s.Run(time.Minute)
		s.isolate(first, time.Hour)
		each(first, kill, rollBack, start)
		s.Run(30 * time.Second)
		s.denyNothing(t, s.Machines[3:], s.putThrough(first, 10))
	})
}

// The far side has long been without the near one, whose machines are in reach from the instant of the heal.
func TestNothingIsDeniedOnceTheCutBetweenTwoLiveSidesHasHealed(t *testing.T) {
	for _, labs := range []int{12, 45} {
		t.Run(fmt.Sprint(labs, " labs"), func(t *testing.T) {
			university(t, labs, 3, func(t *testing.T, s *storm) {
				near, far := split(s.Machines, 1)
				s.isolate(far, time.Hour)
				s.Run(time.Minute)
				near[0].Process.WriteOff(idsOf(far))
				s.Run(time.Minute)
				blobs := s.mustPut(near, 20)
				s.end(s.undo[0])
				for _, b := range blobs {
					oneOf(s, far...).Get(b, func(a whole.Answer) {
						if errors.Is(a.Err, env.ErrNotFound) {
							t.Errorf("%v was denied", b)
						}
					})
				}
				s.denyNothing(t, far, blobs)
			})
		})
	}
}

// Storm 3000553. The only witness is cut off when the old disks start. It is back for a later restart, when the logs have outgrown its stamps.
func TestALaterRestartMakesNoRollbackWitnessed(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		labs := s.Machines[:6:6]
		witness := s.enrol(1, whole.Spec{Guest: true})
		s.Run(5 * time.Second)
		rollBack := snapshot(labs)
		blobs := s.mustPut(witness, 5)
		s.Run(15 * time.Second)
		s.isolate(witness, time.Hour)
		each(labs, kill, rollBack, start)
		s.Run(20 * time.Second)
		s.mustPut(labs, 50)
		s.end(s.undo[0])
		each(labs, kill, start)
		s.keepAsking(labs, blobs, 30*time.Second)
	})
}

// A revocation must not let the far side retire the old list without the one member off the first campus.
func TestARevokedKeeperAndARestoredCampusTakeNoPutsThatOthersDeny(t *testing.T) {
	restoreBesideKeeperThatWasGivenUp(t, (*whole.Process).Revoke)
}

// A write-off must, and may leave no gap, since one keeper is no quorum.
func TestAWrittenOffKeeperAndARestoredCampusTakeNoPutsThatOthersDeny(t *testing.T) {
	known.Issue(t, "does not exist")
	restoreBesideKeeperThatWasGivenUp(t, func(p *whole.Process, m *whole.Machine) { p.WriteOff([]ring.ID{m.ID}) })
}

// Behind the cut nobody has heard of the order, and all the members of the old list are back, as after a power cut.
func restoreBesideKeeperThatWasGivenUp(t *testing.T, giveUp func(*whole.Process, *whole.Machine)) {
	campuses(t, []int{3, 1}, func(t *testing.T, s *storm) {
		first, lone := s.onCampus(0), s.onCampus(1)[0]
		rollBack := snapshot(first)
		lone.Kill()
		for i := range 6 {
			s.Add(whole.Spec{Campus: 1 + i%2, AlwaysOn: true}, first...).Start()
		}
		far := s.Machines[4:]
		s.Run(time.Minute)
		giveUp(far[0].Process, lone)
		s.Run(30 * time.Second)
		s.isolate(far, time.Hour)
		each(first, kill, rollBack, start)
		lone.Start()
		s.Run(40 * time.Second)
		s.mustNotBeDenied(s.putThrough(first, 10), far)
	})
}
