package storm

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
)

// One of 150 students' laptops asks every lab about a key, and stays in reach. Every lab is then rolled back. Only the world judges the answers.
func TestALoneWitnessAmongManyLaptopsIsHeard(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		labs := s.Machines[:6:6]
		witness := s.enrol(150, whole.Spec{Reader: true})[0]
		s.Run(time.Minute)
		rollBack := snapshot(labs)
		blobs := s.mustPut(labs, 20)
		s.Run(5 * time.Second)
		witness.Get(s.NewBlob(1<<10), func(whole.Answer) {})
		s.Run(15 * time.Second)
		each(labs, kill, rollBack, start)
		s.Run(20 * time.Second)
		s.keepAsking(labs, blobs, 20*time.Second)
	})
}

// One laptop puts a blob, and stays up and in reach. Every lab machine then goes back to a disk from before that put.
// The rollback is witnessed, so no other laptop may get 404. Whom a restarted keeper greets is drawn by lot, hence the seeds.
func TestARollbackThatOneLaptopWitnessedDeniesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(max(5, *seeds)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Campuses: 1})
			labs := s.enrol(18, whole.Spec{AlwaysOn: true})
			s.Run(15 * time.Second)
			s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			var laptops []*whole.Machine
			for range 200 {
				laptops = append(laptops, s.enrol(1, whole.Spec{})...)
				s.Run(50 * time.Millisecond)
			}
			s.Run(time.Minute)
			if len(s.Keepers()) != len(labs) {
				t.Fatalf("there are %d keepers", len(s.Keepers()))
			}
			rollBack := snapshot(labs)
			blobs := s.mustPut(laptops[:1], 1)
			s.Run(20 * time.Second)
			each(labs, kill, rollBack, start)
			s.Run(30 * time.Second)
			s.keepAsking(laptops[1:], blobs, 30*time.Second)
		})
	}
}

// denyNothing asks for acknowledged blobs from now on. It does not leave it to the judge who is a witness.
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
	if stop(); denied > 0 {
		t.Errorf("%d gets of acknowledged blobs were denied", denied)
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

// Every lab goes back to an image from before it met any laptop. One laptop has asked them about a key since, and does nothing more.
// Machines are deaf for a moment when they start or have been alone.
func TestAWitnessInReachIsHeardBeforeAnyAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		bystanders                int
		off                       time.Duration
		guest, powerCut, labsMove bool
	}{
		"it has been alone":           {off: 40 * time.Second},
		"it starts with the labs":     {off: 5 * time.Second, powerCut: true},
		"it starts among others":      {off: 5 * time.Second, powerCut: true, bystanders: 60},
		"it is one of many":           {bystanders: 60},
		"the laptops have a ring":     {off: time.Minute, bystanders: 60},
		"it is a guest":               {guest: true, bystanders: 20},
		"the labs have new addresses": {labsMove: true, bystanders: 60},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(max(2, *seeds)) {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					s, host := storyOf(t, seed, 0, shape{Campuses: 3}), new(whole.Host)
					labs := s.enrolOn(host, 6, whole.Spec{AlwaysOn: true})
					s.Run(30 * time.Second)
					rollBack := snapshot(labs)
					s.enrolOn(host, c.bystanders, whole.Spec{Reader: true})
					witness := s.enrolOn(host, 1, whole.Spec{Reader: true, Guest: c.guest})[0]
					s.Run(30 * time.Second)
					blobs := s.mustPut(labs, 20)
					s.Run(5 * time.Second)
					witness.Get(s.NewBlob(1<<10), func(whole.Answer) {})
					s.Run(15 * time.Second)
					if each(labs, kill, rollBack); c.powerCut {
						witness.Kill()
					}
					if s.Run(c.off); c.labsMove {
						each(labs[3:], (*whole.Machine).Move)
					}
					witness.Start()
					each(labs, start)
					s.denyNothing(t, labs, blobs)
				})
			}
		})
	}
}

func TestWitnessesOnARingOfTheirOwnAreHeardInTime(t *testing.T) {
	restoreBesideARingOfWitnesses(t, 6, 0, 5, whole.Spec{Reader: true})
}

func TestWitnessesOnARingOfTheirOwnAreHeardByLabsThatHaveMoved(t *testing.T) {
	restoreBesideARingOfWitnesses(t, 12, 11, 5, whole.Spec{Reader: true})
}

func TestAWitnessThatKnowsOnlyAnotherLabsAddressIsHeard(t *testing.T) {
	dealOneAddress(t, 2, whole.Spec{Reader: true})
}

// All labs have moved, and one has been dealt another's old address. So a call to any of them by its name fails.
func dealOneAddress(t *testing.T, others int, spec whole.Spec) {
	t.Parallel()
	for seed := range uint64(max(9, *seeds)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Campuses: 3})
			labs, _, blobs := s.restoreUnseen(12, others, spec)
			old := labs[3].Addr()
			each(labs, (*whole.Machine).Move)
			labs[6].MoveTo(old)
			each(labs, start)
			s.denyNothing(t, labs, blobs)
		})
	}
}

// No disk was restored. Each lab's wait for its witnesses must leave time for the hand-off.
func TestAbsentKeysSoonGet404AfterLabsHaveMoved(t *testing.T) {
	university(t, 9, 3, func(t *testing.T, s *storm) {
		s.Run(time.Minute)
		each(s.Machines, kill, (*whole.Machine).Move, start)
		s.Run(16 * time.Second)
		for _, m := range s.Machines {
			if err := s.answerOf(m.Get, s.NewBlob(1<<10)); !errors.Is(err, env.ErrNotFound) {
				t.Fatalf("%v says: %v", m, err)
			}
		}
	})
}

// It has met nobody in this run, and most that it remembers are dead. No lab has moved.
func TestAWitnessThatRestartsWhileTheLabsAreDownIsHeard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(max(8, *seeds)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Campuses: 3})
			labs, witness, blobs := s.restoreUnseen(6, 1, whole.Spec{Reader: true})
			each(witness, kill, start)
			s.Run(time.Duration(20+9*seed) * time.Second)
			each(labs, start)
			s.denyNothing(t, labs, blobs)
		})
	}
}

func TestWitnessesThatHaveRestartedAreHeardWhereverTheyStand(t *testing.T) {
	for name, c := range map[string]struct {
		witnesses, moved int
		guest            bool
		longest          time.Duration // from their start to the labs'
	}{
		"one starts with the labs":         {1, 0, false, time.Second},
		"one is a guest":                   {1, 0, true, time.Minute},
		"one knows a single live address":  {1, 11, false, time.Minute},
		"a guest knows a single one":       {1, 11, true, time.Minute},
		"three have found each other":      {3, 0, false, time.Minute},
		"three are finding each other":     {3, 0, false, 5 * time.Second},
		"three guests can reach no others": {3, 0, true, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(max(2, *seeds)) {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					s := storyOf(t, seed, 0, shape{Campuses: 3})
					labs, witnesses, blobs := s.restoreUnseen(12, c.witnesses, whole.Spec{Reader: true, Guest: c.guest})
					each(witnesses, kill, start)
					s.Run(s.Between(0, c.longest))
					each(labs[:c.moved], (*whole.Machine).Move)
					each(labs, start)
					s.denyNothing(t, labs, blobs)
				})
			}
		})
	}
}

// So in the test below no datagram can ever pass between the two, and the labs see just what they would if the witnesses were off.
func TestNeitherLabsThatHaveAllMovedNorTheirWitnessesKnowAWayToTheOthers(t *testing.T) {
	s := storyOf(t, 0, 0, shape{Campuses: 3})
	labs, witnesses, _ := s.restoreUnseen(12, 5, whole.Spec{Reader: true})
	each(labs, (*whole.Machine).Move, start)
	for range 40 {
		for _, sides := range [][2][]*whole.Machine{{labs, witnesses}, {witnesses, labs}} {
			for _, m := range sides[0] {
				known := append(m.Process.Overlay.Remember(), m.Process.Overlay.Status().Samples...)
				for _, other := range sides[1] {
					if slices.Contains(m.Join, other) || slices.ContainsFunc(known, func(p peer.Info) bool { return p.Addr == other.Addr() }) {
						t.Fatalf("%v knows where %v is", m, other)
					}
				}
			}
		}
		s.Run(time.Second)
	}
}

func TestWitnessesThatKnowNoLiveAddressAreHeard(t *testing.T) {
	known.Issue(t, "does not exist")
	restoreBesideARingOfWitnesses(t, 12, 12, 5, whole.Spec{Reader: true})
}

func TestAGuestThatKnowsOneLiveAddressIsHeardByLabsThatHaveMoved(t *testing.T) {
	restoreBesideARingOfWitnesses(t, 12, 11, 1, whole.Spec{Reader: true, Guest: true})
}

func TestAGuestThatKnowsOnlyAnotherLabsAddressIsHeard(t *testing.T) {
	dealOneAddress(t, 1, whole.Spec{Reader: true, Guest: true})
}

func restoreBesideARingOfWitnesses(t *testing.T, count, moved, others int, spec whole.Spec) {
	t.Parallel()
	for seed := range uint64(max(4, moved, *seeds)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Campuses: 3})
			labs, _, blobs := s.restoreUnseen(count, others, spec)
			each(labs[:moved], (*whole.Machine).Move)
			each(labs, start)
			s.denyNothing(t, labs, blobs)
		})
	}
}

// restoreUnseen leaves the labs off, with old disks. The witnesses came after the image was made.
// Their join addresses, and most others that they remember, are of laptops that have left.
func (s *storm) restoreUnseen(count, others int, spec whole.Spec) (labs, witnesses []*whole.Machine, blobs []*whole.Blob) {
	labs = s.enrol(count, whole.Spec{AlwaysOn: true})
	leaving := s.enrol(30, whole.Spec{Reader: true})
	s.Run(30 * time.Second)
	rollBack := snapshot(labs)
	for range others {
		witnesses = append(witnesses, s.Add(spec, leaving[:3]...))
	}
	each(witnesses, start)
	s.Run(15 * time.Second)
	blobs = s.mustPut(labs, 20)
	s.Run(5 * time.Second)
	witnesses[0].Get(s.NewBlob(1<<10), func(whole.Answer) {})
	each(leaving, kill)
	s.Run(15 * time.Second)
	each(labs, kill, rollBack)
	s.Run(25 * time.Second)
	return labs, witnesses, blobs
}

// The labs' folders are lost, and they run on empty ones, several times and for longer than they had run before.
// Then a backup is restored, which is older than some puts.
func TestRunsOnAnEmptyDiskTakeNoProofFromAWitness(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		labs := s.Machines[:6:6]
		witness := s.enrol(1, whole.Spec{Reader: true})[0]
		s.Run(5 * time.Second)
		rollBack := snapshot(labs)
		blobs := s.mustPut(labs, 20)
		s.Run(5 * time.Second)
		witness.Get(s.NewBlob(1<<10), func(whole.Answer) {})
		s.Run(15 * time.Second)
		each(labs, kill, wipe)
		for range 5 {
			each(labs, start)
			s.Run(15 * time.Second)
			s.putThrough(labs, 30)
			witness.Get(s.NewBlob(1<<10), func(whole.Answer) {})
			s.Run(5 * time.Second)
			each(labs, kill)
		}
		each(labs, rollBack, start)
		s.denyNothing(t, labs, blobs)
	})
}

// Each leaves a stamp that no later run can answer for, and that is dated later than the proof.
func TestThreeReplacedDisksTakeNoProofFromAWitness(t *testing.T) { replaceDisks(t, 3) }

// The proof is then beyond those that every message shows, and the witness has had to drop some.
func TestThirteenReplacedDisksTakeNoProofFromAWitness(t *testing.T) { replaceDisks(t, 13) }

func replaceDisks(t *testing.T, times int) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		labs := s.Machines[:6:6]
		witness := s.enrol(1, whole.Spec{Reader: true})[0]
		s.Run(5 * time.Second)
		rollBack := snapshot(labs)
		blobs := s.mustPut(labs, 20)
		s.Run(5 * time.Second)
		witness.Get(s.NewBlob(1<<10), func(whole.Answer) {})
		s.Run(15 * time.Second)
		each(labs, kill)
		for range times {
			each(labs, wipe)
			for range 2 {
				each(labs, start)
				s.Run(15 * time.Second)
				s.putThrough(labs, 30)
				witness.Get(s.NewBlob(1<<10), func(whole.Answer) {})
				s.Run(5 * time.Second)
				each(labs, kill)
			}
		}
		each(labs, rollBack, start)
		s.denyNothing(t, labs, blobs)
	})
}

// When thousands of keepers restart at once, nodes have no room to pass on the news of each.
func TestALoneWitnessIsHeardWhenNobodyHasRoomForRumours(t *testing.T) {
	t.Parallel()
	for seed := range uint64(max(3, *seeds)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Campuses: 3})
			labs := s.enrol(6, whole.Spec{AlwaysOn: true})
			s.Run(30 * time.Second)
			laptops := s.enrol(150, whole.Spec{Reader: true})
			s.Run(time.Minute)
			rollBack := snapshot(labs)
			blobs := s.mustPut(labs, 20)
			s.Run(5 * time.Second)
			laptops[0].Get(s.NewBlob(1<<10), func(whole.Answer) {})
			s.Run(15 * time.Second)
			for _, m := range laptops {
				m.Process.Do(func(now peer.Time) { m.Process.Storage.Blobs.Budget.Spend(now, budget.Restarts, 1<<20) })
			}
			each(labs, kill, rollBack, start)
			s.denyNothing(t, labs, blobs)
		})
	}
}

// Nine labs of 48 take a guest's puts behind a cut, and are restored before it heals. The guest has stamps of all 48, and no room for rumours.
func TestAWitnessThatCallsByLotFindsTheFewThatWereRestored(t *testing.T) {
	known.Issue(t, "does not exist")
	t.Parallel()
	for seed := range uint64(max(3, *seeds)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { restoreAFew(t, seed, true) })
	}
}

func TestAWitnessWithRoomForRumoursFindsTheFewThatWereRestored(t *testing.T) {
	restoreAFew(t, 0, false)
}

func restoreAFew(t *testing.T, seed uint64, crowded bool) {
	s := storyOf(t, seed, 0, shape{Campuses: 3})
	labs := s.enrol(48, whole.Spec{AlwaysOn: true})
	s.Run(time.Minute)
	witness := s.enrol(1, whole.Spec{Guest: true})
	s.Run(5 * time.Second)
	s.mustPut(witness, 100)
	s.Run(5 * time.Second)
	few := s.keepersFrom(s.NewBlob(1 << 10).Key)[:9]
	s.isolate(slices.Concat(few, witness), time.Hour)
	rollBack := snapshot(few)
	s.Run(30 * time.Second)
	blobs := s.putThrough(witness, 100)
	if len(blobs) == 0 {
		t.Fatal("no put is taken behind the cut")
	}
	s.Run(15 * time.Second)
	if crowded {
		p := witness[0].Process
		p.Do(func(now peer.Time) { p.Storage.Blobs.Budget.Spend(now, budget.Restarts, 1<<20) })
	}
	each(few, kill, rollBack)
	s.end(s.undo[0])
	s.Run(20 * time.Second)
	each(few, start)
	s.denyNothing(t, labs, blobs)
}

// The labs' first runs on the old disks are cut short while the witness is off. By then they have written more than was lost.
func TestARunThatIsCutShortTakesNoProofFromAWitness(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		labs := s.Machines[:6:6]
		rollBack := snapshot(labs)
		witness := s.enrol(1, whole.Spec{Guest: true})
		s.Run(5 * time.Second)
		blobs := s.mustPut(witness, 1)
		s.Run(15 * time.Second)
		each(witness, kill)
		each(labs, kill, rollBack)
		for range 3 {
			each(labs, start)
			s.Run(4500 * time.Millisecond)
			each(labs, kill)
		}
		each(witness, start)
		s.Run(3 * time.Second)
		each(labs, start)
		s.denyNothing(t, labs, blobs)
	})
}

// The stamps of such runs are no proof themselves.
func TestRunsThatAreCutShortMakeNoDiskOld(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		labs := s.Machines[:6:6]
		s.mustPut(labs, 5)
		for range 12 {
			each(labs, oneOf(s, kill, (*whole.Machine).CutPower), start)
			s.After(3*time.Second, s.put)
			s.Run(s.Between(time.Second, 9*time.Second))
			for _, m := range labs {
				if m.Process.Storage != nil && m.Process.Storage.Index.FoundOld() {
					t.Fatalf("%v takes its disk for old", m)
				}
			}
		}
	})
}

// The operator restores too old an image, which nobody can tell, and then a newer one. That has the longer log,
// but lacks what a laptop has put in between.
func TestARollbackToALongerLogIsWitnessedToo(t *testing.T) { restoreTwoImages(t, false, 0, 0) }

// The newer image is of disks that have each once been restored, and found that out.
func TestARollbackToALaterGenerationIsWitnessedToo(t *testing.T) { restoreTwoImages(t, true, 0, 0) }

// The labs' clocks are behind while they run on the older image, so that life seems to be the earlier one.
func TestARollbackIsWitnessedThoughTheLabsClocksWereSetBack(t *testing.T) {
	restoreTwoImages(t, false, time.Hour, 0)
}

// By its date that life could be one that those disks have already found to be lost. Only the witness's clock says that it is not.
func TestARollbackToALaterGenerationIsWitnessedThoughTheClocksWereSetBack(t *testing.T) {
	restoreTwoImages(t, true, time.Hour, 0)
}

// Every disk, clock and stamp is then as in the test below.
func TestARollbackToALaterGenerationIsWitnessedThoughEveryClockWasSetBack(t *testing.T) {
	known.Issue(t, "were denied")
	restoreTwoImages(t, true, time.Hour, time.Hour)
}

// Each lab in turn is restored, and finds that out. A laptop that saw an earlier run of those lost lives comes back after the next power cut.
func TestALateWitnessOfARollbackThatWasFoundMakesNoDiskOld(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		labs := s.Machines[:6:6]
		var laptops []*whole.Machine
		for i := range labs {
			lab := labs[i : i+1]
			rollBack := snapshot(lab)
			laptop := s.enrol(1, whole.Spec{Guest: true})
			for range 2 {
				each(lab, kill, start)
				s.Run(20 * time.Second)
				s.mustPut(labs, 5)
				if laptop[0].Running() {
					s.mustPut(laptop, 5)
					s.Run(10 * time.Second)
					each(laptop, kill)
				}
			}
			each(lab, kill, rollBack, start)
			s.Run(20 * time.Second)
			laptops = append(laptops, laptop...)
		}
		each(labs, kill, start)
		each(laptops, start)
		s.Run(20 * time.Second)
		s.mustPut(laptops, 20)
		for _, m := range labs {
			if m.Process.Storage.Index.FoundOld() {
				t.Errorf("%v takes its disk for old", m)
			}
		}
	})
}

// The clocks were ahead at one start, long before. Both lives that go on from the older image are dated by that.
func TestARollbackIsWitnessedThoughTheClocksWereOnceAhead(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		labs := s.Machines[:6:6]
		restart := func(ahead time.Duration, steps ...func(*whole.Machine)) {
			each(labs, kill)
			each(labs, append(steps, func(m *whole.Machine) { m.ClockError = ahead }, start)...)
			s.Run(20 * time.Second)
		}
		restart(2 * time.Hour)
		tooOld := snapshot(labs)
		restart(0)
		s.mustPut(labs, 300)
		newer := snapshot(labs)
		restart(0, tooOld)
		witness := s.enrol(1, whole.Spec{Guest: true})
		s.Run(5 * time.Second)
		blobs := s.mustPut(witness, 5)
		s.Run(15 * time.Second)
		each(labs, kill, newer, start)
		s.denyNothing(t, labs, blobs)
	})
}

func restoreTwoImages(t *testing.T, foundOld bool, behind, witnessBehind time.Duration) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		labs := s.Machines[:6:6]
		tooOld := snapshot(labs)
		for i := 0; foundOld && i < len(labs); i++ {
			rollBack := snapshot(labs[i : i+1])
			s.mustPut(labs, 10)
			s.Run(10 * time.Second)
			each(labs[i:i+1], kill, rollBack, start)
			s.Run(20 * time.Second)
		}
		s.mustPut(labs, 300)
		each(labs, kill, start)
		s.Run(20 * time.Second)
		newer := snapshot(labs)
		each(labs, kill, tooOld, func(m *whole.Machine) { m.ClockError = -behind }, start)
		s.Run(20 * time.Second)
		witness := s.enrol(1, whole.Spec{Guest: true})
		witness[0].ClockError -= witnessBehind
		s.Run(5 * time.Second)
		blobs := s.mustPut(witness, 5)
		s.Run(15 * time.Second)
		each(labs, kill, newer, func(m *whole.Machine) { m.ClockError = 0 }, start)
		s.denyNothing(t, labs, blobs)
	})
}
