package storm

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/mark/marktest"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/rollcall"
)

// An untrue word of the operator's can get an acknowledged blob a 404. These stories show what holds all the same.

// mustExcuseOnly demands that the story has come to the limit, and that the judge counts it under its own name.
func (s *storm) mustExcuseOnly(t *testing.T, limit whole.Excuse) {
	for _, excuse := range []whole.Excuse{whole.UntrueWriteOff, whole.UntrueVouch} {
		if (s.Excused[excuse] > 0) != (excuse == limit) {
			t.Errorf("there were %d %s", s.Excused[excuse], excuse)
		}
	}
}

// mustServeOnceHealed demands that only the far side of the story's cut denies some blobs, and only until it heals.
func (s *storm) mustServeOnceHealed(t *testing.T, blobs []*whole.Blob, near, far []*whole.Machine) {
	s.denyNothing(t, near, blobs)
	s.keepAsking(far, blobs, 20*time.Second)
	s.mustExcuseOnly(t, whole.UntrueWriteOff)
	s.end(s.undo[0])
	s.Run(whole.RingTime)
	for _, b := range blobs {
		s.demand(GetsWork, s.answerOf(oneOf(s, far...).Get, b))
	}
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
}

// To the far side two machines have died. To the near side seven have, and it must take puts again.
func TestAWriteOffOfKeepersBeyondACutLosesNothingAndMisleadsOnlyUntilItHeals(t *testing.T) {
	university(t, 9, 3, func(t *testing.T, s *storm) {
		near, far := slices.Clone(s.Machines[:2]), slices.Clone(s.Machines[2:])
		earlier := s.mustPut(far, 10)
		s.isolate(far, time.Hour)
		near = append(near, s.enrol(3, whole.Spec{AlwaysOn: true})...)
		s.Run(time.Minute)
		near[0].Process.WriteOff(idsOf(far))
		s.Run(30 * time.Second)
		s.denyNothing(t, s.Machines, slices.Concat(earlier, s.mustPut(far, 10)))
		s.mustServeOnceHealed(t, s.mustPut(near, 10), near, far)
	})
}

// The far side has long been without the near one, whose machines are in reach from the instant of the heal.
func TestNothingIsDeniedOnceTheCutBetweenTwoLiveSidesHasHealed(t *testing.T) {
	t.Parallel()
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

func TestAVouchForRestoredDisksDeniesOnlyWhatTheyForgot(t *testing.T) {
	t.Parallel()
	for name, standing := range map[string]bool{"once": false, "standing": true} {
		t.Run(name, func(t *testing.T) {
			university(t, 9, 3, func(t *testing.T, s *storm) {
				kept := s.mustPut(s.Machines, 10)
				rollBack := snapshot(s.Machines)
				forgotten := s.mustPut(s.Machines, 10)
				each(s.Machines, kill, rollBack, start)
				s.denyNothing(t, s.Machines, forgotten)
				if standing {
					s.Machines[0].Process.VouchStanding(true)
				} else {
					s.Machines[0].Process.Vouch()
				}
				s.keepAsking(s.Machines, forgotten, 20*time.Second)
				s.mustExcuseOnly(t, whole.UntrueVouch)
				for _, b := range forgotten {
					s.demand(PutsWork, s.answerOf(s.Machines[0].Put, b))
				}
				s.denyNothing(t, s.Machines, slices.Concat(kept, forgotten))
				s.demand(GetsWork, s.checkGets()())
			})
		})
	}
}

// Its record is all that is left of the blobs.
func TestAVouchForRestoredDisksDeniesNothingThatOneKeeperInReachRemembers(t *testing.T) {
	university(t, 9, 3, func(t *testing.T, s *storm) {
		restored := s.Machines[1:]
		rollBack := snapshot(restored)
		blobs := s.mustPut(s.Machines, 20)
		s.Run(10 * time.Second)
		each(restored, kill, rollBack, start)
		s.Run(20 * time.Second)
		s.vouch()
		s.denyNothing(t, s.Machines, blobs)
	})
}

// restoreAllButAFormerKeeper has one more lab record some blobs and drain, but stay on. All the others then go back to
// disks from before the puts, under a standing vouch. Those disks name the former keeper, or are from before it came.
func (s *storm) restoreAllButAFormerKeeper(named bool) []*whole.Blob {
	s.Machines[0].Process.VouchStanding(true)
	return s.restoreAllButADrainedLab(named)
}

func (s *storm) restoreAllButADrainedLab(named bool) []*whole.Blob {
	labs := slices.Clone(s.Machines)
	s.Run(10 * time.Second)
	rollBack := snapshot(labs)
	former := s.enrol(1, whole.Spec{AlwaysOn: true})[0]
	s.Run(90 * time.Second)
	if named {
		rollBack = snapshot(labs)
	}
	blobs := s.mustPut(labs, 10)
	s.Run(90 * time.Second)
	former.Process.Drain()
	s.demand(DrainEnds, s.Await(repairTime, func() error {
		if !former.Process.Drained() {
			return fmt.Errorf("%v has not drained", former)
		}
		return nil
	}))
	each(labs, kill, rollBack, start)
	return blobs
}

func TestAVouchForRestoredDisksDeniesNothingThatAFormerKeeperOnTheirListsRemembers(t *testing.T) {
	university(t, 9, 3, func(t *testing.T, s *storm) {
		s.keepAsking(s.Machines, s.restoreAllButAFormerKeeper(true), 2*time.Minute)
	})
}

func TestAVouchForRestoredDisksDeniesNothingThatAKeeperUnknownToThemRemembers(t *testing.T) {
	university(t, 9, 3, func(t *testing.T, s *storm) {
		s.keepAsking(s.Machines, s.restoreAllButAFormerKeeper(false), 2*time.Minute)
	})
}

// The judge excuses a 404 for as long as the ring may be young. A call-up does not need that.
func TestACallUpFindsAFormerKeeperAmongLaptopsAndReaders(t *testing.T) {
	university(t, 60, 3, func(t *testing.T, s *storm) {
		blobs := s.restoreAllButAFormerKeeper(false)
		s.enrol(40, whole.Spec{})
		s.enrol(40, whole.Spec{Reader: true})
		former := s.Machines[60].Process.Storage.Index
		blobs = slices.DeleteFunc(blobs, func(b *whole.Blob) bool { _, known := former.Locate(b.Key); return !known })
		s.denyNothing(t, s.Machines[:60], blobs)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

func TestACallUpEndsThoughSomeMembersCannotReachEachOther(t *testing.T) {
	t.Parallel()
	for name, apart := range map[string]func(a, b *whole.Machine) bool{
		"laptops":      func(a, b *whole.Machine) bool { return a != b && !a.AlwaysOn && !b.AlwaysOn },
		"two campuses": func(a, b *whole.Machine) bool { return a.Campus+b.Campus == 1 },
	} {
		t.Run(name, func(t *testing.T) {
			campuses(t, []int{7, 7, 7}, func(t *testing.T, s *storm) {
				s.enrol(12, whole.Spec{})
				s.Machines[0].Process.VouchStanding(true)
				s.Run(30 * time.Second)
				defer s.Sever(apart)()
				s.reboot(s.Machines[:21])
				s.Run(whole.RingTime)
				for range 20 {
					if err := s.answerOf(s.Machines[2].Get, s.NewBlob(1)); !errors.Is(err, env.ErrNotFound) {
						t.Fatal(err)
					}
				}
			})
		})
	}
}

func TestAFormerKeeperThatReachesOneCampusBringsItsRecordsThere(t *testing.T) {
	askBesideAHalfReachedKeeper(t, whole.RingTime)
}

func TestAFormerKeeperThatReachesOneCampusIsNeverDeniedThere(t *testing.T) {
	askBesideAHalfReachedKeeper(t, 0)
}

func askBesideAHalfReachedKeeper(t *testing.T, after time.Duration) {
	campuses(t, []int{4, 4, 2}, func(t *testing.T, s *storm) {
		near := s.onCampus(2)
		blobs := s.restoreAllButAFormerKeeper(false)
		isFar := func(a, b *whole.Machine) bool { return a == s.Machines[10] && a != b && !slices.Contains(near, b) }
		defer s.Sever(func(a, b *whole.Machine) bool { return isFar(a, b) || isFar(b, a) })()
		s.Run(after)
		s.denyNothing(t, near, blobs)
	})
}

func TestAFormerKeeperThatMissedTheCallUpBringsItsRecordsOnItsReturn(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*storm, *whole.Machine) (back func()){
		"off":    func(_ *storm, m *whole.Machine) func() { m.ShutDown(); return func() { m.Start() } },
		"asleep": func(_ *storm, m *whole.Machine) func() { pause(m); return func() { resume(m) } },
		"cut off": func(s *storm, m *whole.Machine) func() {
			s.isolate([]*whole.Machine{m}, time.Hour)
			return func() { s.end(s.undo[0]) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			university(t, 9, 3, func(t *testing.T, s *storm) {
				blobs := s.restoreAllButAFormerKeeper(false)
				back := leave(s, s.Machines[9])
				s.Run(3 * time.Minute)
				if err := s.answerOf(s.Machines[0].Get, s.NewBlob(1)); !errors.Is(err, env.ErrNotFound) {
					t.Errorf("the call-up has not ended: %v", err)
				}
				s.mustPut(s.Machines[:9], 50)
				back()
				s.Run(whole.RingTime)
				s.denyNothing(t, s.Machines, blobs)
			})
		})
	}
}

func TestAVouchForRestoredDisksDeniesNothingAtTheFormerKeeperThatRemembersIt(t *testing.T) {
	university(t, 9, 3, func(t *testing.T, s *storm) {
		blobs := s.restoreAllButAFormerKeeper(false)
		marktest.Need(t, "the asker alone knows the key")
		s.denyNothing(t, s.Machines[9:], blobs)
	})
}

func TestAVouchIsRefusedIfAFormerKeeperCanProveARestore(t *testing.T) {
	university(t, 9, 3, func(t *testing.T, s *storm) {
		blobs := s.restoreAllButADrainedLab(false)
		s.Run(20 * time.Second)
		s.vouch()
		s.denyNothing(t, s.Machines, blobs)
	})
}

// The command gives a summons first, and the vouch some seconds later. One that was asleep hears of both at once.
func TestFormerKeepersBringTheirRecordsAtASummonsOrAPlainVouch(t *testing.T) {
	t.Parallel()
	for name, give := range map[string]func(*whole.Process){"summons": (*whole.Process).SummonGuests, "vouch": (*whole.Process).Vouch} {
		t.Run(name, func(t *testing.T) {
			university(t, 9, 3, func(t *testing.T, s *storm) {
				blobs, former := s.restoreAllButADrainedLab(false), s.Machines[9]
				pause(former)
				s.Run(30 * time.Second)
				give(s.Machines[0].Process)
				resume(former)
				s.Run(rollcall.GuestsTime)
				s.denyNothing(t, s.Machines[:9], blobs)
				for _, b := range blobs {
					if _, known := s.recordersFrom(b.Key)[0].Process.Storage.Index.Locate(b.Key); !known {
						t.Fatalf("its leader lacks the record of %v", b)
					}
				}
			})
		})
	}
}
