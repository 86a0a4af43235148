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

func TestWitnessesThatKnowNoLiveAddressAreHeard(t *testing.T) {
	known.Issue(t, "does not exist")
	restoreBesideARingOfWitnesses(t, 12, 12, 5, whole.Spec{Reader: true})
}

func TestAGuestThatKnowsOneLiveAddressIsHeardByLabsThatHaveMoved(t *testing.T) {
	restoreBesideARingOfWitnesses(t, 12, 11, 1, whole.Spec{Reader: true, Guest: true})
}

// The witnesses came after the image was made. Their join addresses, and most others that they remember, are of laptops that have left.
func restoreBesideARingOfWitnesses(t *testing.T, count, moved, others int, spec whole.Spec) {
	t.Parallel()
	for seed := range uint64(max(4, moved, *seeds)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Campuses: 3})
			labs := s.enrol(count, whole.Spec{AlwaysOn: true})
			leaving := s.enrol(30, whole.Spec{Reader: true})
			s.Run(30 * time.Second)
			rollBack := snapshot(labs)
			var witnesses []*whole.Machine
			for range others {
				witnesses = append(witnesses, s.Add(spec, leaving[:3]...))
			}
			each(witnesses, start)
			s.Run(15 * time.Second)
			blobs := s.mustPut(labs, 20)
			s.Run(5 * time.Second)
			witnesses[0].Get(s.NewBlob(1<<10), func(whole.Answer) {})
			each(leaving, kill)
			s.Run(15 * time.Second)
			each(labs, kill, rollBack)
			s.Run(25 * time.Second)
			each(labs[:moved], (*whole.Machine).Move)
			each(labs, start)
			s.denyNothing(t, labs, blobs)
		})
	}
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

// The operator restores too old an image, which nobody can tell, and then a newer one. That has the longer log,
// but lacks what a laptop has put in between.
func TestARollbackToALongerLogIsWitnessedToo(t *testing.T) { restoreTwoImages(t, false) }

// The newer image is of disks that have each once been restored, and found that out.
func TestARollbackToALaterGenerationIsWitnessedToo(t *testing.T) { restoreTwoImages(t, true) }

func restoreTwoImages(t *testing.T, foundOld bool) {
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
		each(labs, kill, tooOld, start)
		s.Run(20 * time.Second)
		witness := s.enrol(1, whole.Spec{Guest: true})
		s.Run(5 * time.Second)
		blobs := s.mustPut(witness, 5)
		s.Run(15 * time.Second)
		each(labs, kill, newer, start)
		s.denyNothing(t, labs, blobs)
	})
}
