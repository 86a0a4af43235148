package storm

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
)

// Stories of disks that are restored or cloned. Nobody vouches for those, so no answer may be wrong, whoever saw what.

// denyNothing asks for acknowledged blobs from now on. Unlike the world's judge, it knows no excuse for a 404.
func (s *storm) denyNothing(t *testing.T, machines []*whole.Machine, blobs []*whole.Blob) {
	denied := 0
	stop := s.Poisson(10, func() {
		oneOf(s, machines...).Get(oneOf(s, blobs...), func(a whole.Answer) {
			if errors.Is(a.Err, env.ErrNotFound) {
				denied++
			}
		})
	})
	s.Run(40 * time.Second)
	stop()
	if denied > 0 {
		t.Errorf("%d gets of acknowledged blobs were denied", denied)
	}
}

// mustRefusePuts demands that old disks take no put. If they do, it shows whether the others deny it.
func (s *storm) mustRefusePuts(restored, others []*whole.Machine) {
	taken := s.putThrough(restored, 10)
	s.mustNotBeDenied(taken, others)
	if len(taken) > 0 {
		s.Break(whole.PutHasQuorum, "machines with no vote took %d puts", len(taken))
	}
}

// mustBearRestore demands that labs on old disks deny nothing: by themselves, once they are written off, and after
// the vouch for a later power cut. The write-off must bring puts back.
func (s *storm) mustBearRestore(t *testing.T, labs []*whole.Machine, forgotten []*whole.Blob) {
	s.denyNothing(t, labs, forgotten)
	labs[0].Process.WriteOff(idsOf(labs))
	s.denyNothing(t, labs, forgotten)
	s.mustPut(labs, 10)
	s.rebootAtOnce(labs)
	labs[0].Process.Vouch()
	s.denyNothing(t, labs, forgotten)
	s.mustPut(labs, 10)
}

// Every disk and message is as after a power cut.
func TestOldDisksThatNobodyCanTellFromNewOnesDenyNothing(t *testing.T) {
	t.Parallel()
	for _, layout := range [][]int{{3}, {6}, {5, 5}, {3, 3, 3}, {8, 8, 8}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			campuses(t, layout, func(t *testing.T, s *storm) {
				rollBack := snapshot(s.Machines)
				blobs := s.mustPut(s.Machines, 10)
				each(s.Machines, kill, rollBack, start)
				s.mustBearRestore(t, s.Machines, blobs)
			})
		})
	}
}

// enrolOn is enrol for machines that share a processor, and run the orders' gossip too.
func (s *storm) enrolOn(host *whole.Host, count int, spec whole.Spec) []*whole.Machine {
	for range count {
		spec.Campus = len(s.Machines) % s.Campuses
		m := s.Add(spec, slices.Clone(s.Machines[:min(len(s.Machines), 3)])...)
		m.Host = host
		m.Start()
	}
	return slices.Clone(s.Machines[len(s.Machines)-count:])
}

// The nodes run the orders' own gossip. The image is from before the labs met any laptop.
func TestOldDisksDenyNothingToLaptops(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		off      time.Duration
		labsMove bool
	}{"at once": {}, "once the laptops have a ring": {off: time.Minute}, "at new addresses": {labsMove: true}} {
		t.Run(name, func(t *testing.T) {
			s, host := storyOf(t, 0, 0, shape{Campuses: 3}), new(whole.Host)
			labs := s.enrolOn(host, 6, whole.Spec{AlwaysOn: true})
			s.Run(30 * time.Second)
			rollBack := snapshot(labs)
			s.enrolOn(host, 20, whole.Spec{Reader: true})
			s.enrolOn(host, 2, whole.Spec{Reader: true, Guest: true})
			s.Run(30 * time.Second)
			blobs := s.mustPut(labs, 20)
			each(labs, kill, rollBack)
			s.Run(c.off)
			if c.labsMove {
				each(labs[3:], (*whole.Machine).Move)
			}
			each(labs, start)
			s.denyNothing(t, s.Machines, blobs)
			s.mustBearRestore(t, labs, blobs)
		})
	}
}

// No datagram can pass between the labs and anybody who saw what they have forgotten.
func TestOldDisksThatAllHaveNewAddressesDenyNothing(t *testing.T) {
	university(t, 12, 3, func(t *testing.T, s *storm) {
		labs, leaving := slices.Clone(s.Machines), s.enrol(3, whole.Spec{Reader: true})
		s.Run(15 * time.Second)
		rollBack := snapshot(labs)
		laptop := s.Add(whole.Spec{Guest: true}, leaving...)
		laptop.Start()
		s.Run(15 * time.Second)
		blobs := s.mustPut([]*whole.Machine{laptop}, 20)
		each(leaving, shutDown)
		s.Run(15 * time.Second)
		each(labs, kill, rollBack, (*whole.Machine).Move, start)
		s.mustBearRestore(t, labs, blobs)
	})
}

// The labs' folders are lost, and they run on empty ones, several times and for longer than they had run before.
func TestOldDisksDenyNothingAfterRunsOnEmptyOnes(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		rollBack := snapshot(s.Machines)
		blobs := s.mustPut(s.Machines, 20)
		for range 3 {
			each(s.Machines, kill, wipe, start)
			s.Run(15 * time.Second)
			s.putThrough(s.Machines, 30)
			s.rebootAtOnce(s.Machines)
		}
		each(s.Machines, kill, rollBack, start)
		s.mustBearRestore(t, s.Machines, blobs)
	})
}

// One laptop stays in reach, and talks to the labs on each of their fifteen disks. The second has the shortest log, and is restored.
func TestOldDisksDenyNothingThoughManyOthersCameBetween(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		labs, laptop := slices.Clone(s.Machines), s.enrol(1, whole.Spec{Guest: true})
		s.Run(5 * time.Second)
		s.mustPut(laptop, 10)
		for i := range labs {
			s.reimage(labs[len(labs)-1-i:][:1])
			s.Run(30 * time.Second)
		}
		rollBack := snapshot(labs)
		blobs := s.mustPut(laptop, 20)
		for range 13 {
			s.Run(15 * time.Second)
			each(labs, kill, wipe, start)
			s.Run(15 * time.Second)
			s.putThrough(labs, 300)
			s.answerOf(laptop[0].Get, s.NewBlob(1))
		}
		each(labs, kill, rollBack, start)
		s.mustBearRestore(t, labs, blobs)
	})
}

// A crash after a restore must not pass for a vouch. The laptop that saw the forgotten puts is back once the loop ends.
func TestACrashLoopHidesNoRestore(t *testing.T) {
	eitherWay(t, []int{2, 2, 2}, func(t *testing.T, s *storm, o outage) {
		labs := slices.Clone(s.Machines)
		rollBack := snapshot(labs)
		s.bounce(o, labs)
		s.vouchAfter(o)
		laptop := s.enrol(1, whole.Spec{Guest: true})
		s.Run(5 * time.Second)
		blobs := s.mustPut(laptop, 10)
		s.Run(15 * time.Second)
		each(laptop, shutDown)
		each(labs, kill, rollBack)
		for range 70 {
			each(labs, start)
			s.Run(2 * time.Second)
			s.put() // so that each process writes
			s.Run(2 * time.Second)
			each(labs, o.stop)
		}
		each(laptop, start)
		s.Run(3 * time.Second)
		each(labs, start)
		s.mustBearRestore(t, labs, blobs)
	})
}

// The operator restores too old an image, and then a newer one, which has the longer log. While the first runs,
// the clocks make its life seem the earlier one. Each disk had once been restored before the newer image was taken.
func TestTwoImagesInTurnTakeNoPutWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{0, -time.Hour, 2 * time.Hour} {
		t.Run(clockError.String(), func(t *testing.T) {
			university(t, 6, 3, func(t *testing.T, s *storm) {
				labs := slices.Clone(s.Machines)
				tooOld := snapshot(labs)
				for i := range labs {
					rollBack := snapshot(labs[i : i+1])
					s.mustPut(labs, 10)
					s.Run(10 * time.Second)
					each(labs[i:i+1], kill, rollBack, start)
					s.Run(20 * time.Second)
				}
				blobs := s.mustPut(labs, 300)
				each(labs, kill, start)
				s.Run(20 * time.Second)
				newer := snapshot(labs)
				each(labs, kill, tooOld, func(m *whole.Machine) { m.ClockError = clockError }, start)
				s.Run(20 * time.Second)
				laptop := s.enrol(1, whole.Spec{Guest: true})
				laptop[0].ClockError = clockError
				s.Run(5 * time.Second)
				taken := s.putThrough(laptop, 5)
				s.Run(15 * time.Second)
				each(labs, kill, newer, func(m *whole.Machine) { m.ClockError = 0 }, start)
				s.Run(20 * time.Second)
				s.mustNotBeDenied(taken, labs)
				if len(taken) > 0 {
					t.Errorf("the older image took %d puts", len(taken))
				}
				s.mustBearRestore(t, labs, blobs)
			})
		})
	}
}

// Nine labs of 48 take a guest's puts behind a cut, and are restored before it heals. The guest has left by then.
func TestAFewOldDisksAmongManyDenyNothing(t *testing.T) {
	university(t, 48, 3, func(t *testing.T, s *storm) {
		labs, guest := slices.Clone(s.Machines), s.enrol(1, whole.Spec{Guest: true})
		s.Run(45 * time.Second)
		s.mustPut(guest, 100)
		var few []*whole.Machine
		for campus := range 3 {
			few = append(few, slices.DeleteFunc(s.Keepers(), func(m *whole.Machine) bool { return m.Campus != campus })[:3]...)
		}
		s.isolate(slices.Concat(few, guest), time.Hour)
		rollBack := snapshot(few)
		s.Run(30 * time.Second)
		blobs := s.putThrough(guest, 100)
		if len(blobs) == 0 {
			t.Fatal("no put is taken behind the cut")
		}
		each(guest, shutDown)
		each(few, kill, rollBack)
		s.end(s.undo[0])
		s.Run(20 * time.Second)
		each(few, start)
		s.denyNothing(t, labs, blobs)
		s.mustBearRestore(t, few, blobs)
	})
}

// To the restored machines this is a power cut of a network that has no others. To the rest, three are lost.
func TestKeepersRestoredToWhenTheyWereAloneTakeNoPuts(t *testing.T) {
	t.Parallel()
	for name, joining := range map[string][]int{"two more campuses": {1, 2, 1, 2, 1, 2}, "twelve on the same campus": make([]int, 12)} {
		t.Run(name, func(t *testing.T) {
			campuses(t, []int{3}, func(t *testing.T, s *storm) {
				first := s.restoreFirstKeepersBehindACut(joining)
				s.mustRefusePuts(first, s.Machines[len(first):])
			})
		})
	}
}

// restoreFirstKeepersBehindACut has labs join on some campuses, and then puts the first ones back to before that.
func (s *storm) restoreFirstKeepersBehindACut(joining []int) (first []*whole.Machine) {
	first = slices.Clone(s.Machines)
	rollBack := snapshot(first)
	for _, campus := range joining {
		s.Add(whole.Spec{Campus: campus, AlwaysOn: true}, first...).Start()
	}
	s.Run(time.Minute)
	s.isolate(first, time.Hour)
	each(first, kill, rollBack, start)
	s.Run(30 * time.Second)
	return first
}

// Behind the cut nobody has heard of the order, and all the members of the old list are back, as after a power cut.
func TestAKeeperThatWasGivenUpAndARestoredCampusTakeNoPuts(t *testing.T) {
	t.Parallel()
	for name, giveUp := range map[string]func(*whole.Process, *whole.Machine){
		"revoked":     (*whole.Process).Revoke,
		"written off": func(p *whole.Process, m *whole.Machine) { p.WriteOff([]ring.ID{m.ID}) },
	} {
		t.Run(name, func(t *testing.T) {
			eitherWay(t, []int{3, 1}, func(t *testing.T, s *storm, o outage) {
				first, lone := s.onCampus(0), s.onCampus(1)[0]
				rollBack := snapshot(first)
				o.stop(lone)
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
				s.mustRefusePuts(first, far)
			})
		})
	}
}

// Four of the only campus's six keepers are cut off, and their clones start beside the other two.
func TestClonesOfFourKeepersOfSixTakeNoPuts(t *testing.T) {
	university(t, 6, 1, func(t *testing.T, s *storm) {
		others, originals := slices.Clone(s.Machines[:2]), slices.Clone(s.Machines[2:])
		s.isolate(originals, time.Hour)
		for _, m := range originals {
			m.Twin(true).Start()
		}
		for range 4 {
			s.Run(time.Second)
			s.mustRefusePuts(others, originals)
		}
	})
}

// The machines stay on, so only the notes in their run folders can tell.
func TestDataFoldersThatArePutBackUnderRunningMachinesDenyNothing(t *testing.T) {
	t.Parallel()
	for name, restartsBetween := range map[string]int{"from the same process": 0, "from the process before": 1, "from an earlier one": 3} {
		t.Run(name, func(t *testing.T) {
			campuses(t, []int{2, 2, 2}, func(t *testing.T, s *storm) {
				images := map[*whole.Machine]whole.Image{}
				each(s.Machines, func(m *whole.Machine) { images[m] = m.Backup() })
				blobs := s.mustPut(s.Machines, 1)
				for range restartsBetween {
					each(s.Machines, kill, start)
				}
				each(s.Machines, kill, func(m *whole.Machine) { m.PutBack(images[m]) }, start)
				s.mustBearRestore(t, s.Machines, blobs)
			})
		})
	}
}

// A vouch that is asked for must be one that can be given. Six of nine reboot, and have handed their
// list off when the operator learns that some of them were restored.
func TestAWriteOffOfRestoredKeepersLeavesNoGapThatAsksInVainForAVouch(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		restored int
		then     func(s *storm, restored, rebooted []*whole.Machine)
		want     error
	}{
		"they were a quorum":  {3, func(*storm, []*whole.Machine, []*whole.Machine) {}, env.ErrGapAfterWriteOff},
		"they were no quorum": {2, func(*storm, []*whole.Machine, []*whole.Machine) {}, env.ErrNotFound},
		"one has died since":  {2, func(_ *storm, restored, _ []*whole.Machine) { restored[0].Destroy() }, env.ErrNotFound},
		"another has died":    {1, func(_ *storm, _, rebooted []*whole.Machine) { rebooted[5].Destroy() }, env.ErrNotFound},
		"all reboot again":    {2, func(s *storm, _, rebooted []*whole.Machine) { s.reboot(rebooted) }, env.ErrNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			campuses(t, []int{9}, func(t *testing.T, s *storm) {
				rebooted := s.Machines[3:]
				restored := rebooted[:c.restored]
				rollBack := snapshot(restored)
				blobs := s.mustPut(s.Machines, 10)
				each(restored, kill, rollBack)
				s.rebootAtOnce(rebooted)
				s.mustAnswerAbsent(env.ErrGapAfterReboots)
				c.then(s, restored, rebooted)
				s.Run(30 * time.Second)
				s.Machines[0].Process.WriteOff(idsOf(restored))
				s.Run(10 * time.Second)
				s.vouch()
				s.mustAnswerAbsent(c.want)
				s.mustNotBeDenied(blobs, s.Members())
			})
		})
	}
}
