package storm

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/placement"
)

// Stories of what happens at any university. Most of them made the first design lose a blob, or deny one.

// university plays a story on a few seeds. Its lab machines are dealt evenly to the campuses, and are waited for an hour.
func university(t *testing.T, labs, campuses int, play func(t *testing.T, s *storm)) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Campuses: campuses})
			s.enrol(labs, whole.Spec{AlwaysOn: true})
			s.Run(15 * time.Second)
			s.demand(PutsWork, s.AwaitTurns())
			s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			play(t, s)
		})
	}
}

func (s *storm) enrol(count int, spec whole.Spec) []*whole.Machine {
	for range count {
		spec.Campus = len(s.Machines) % s.Campuses
		s.Add(spec, slices.Clone(s.Machines[:min(len(s.Machines), 3)])...).Start()
	}
	return slices.Clone(s.Machines[len(s.Machines)-count:])
}

// split parts machines into those of the first campuses, and the rest. The founder is on the first.
func split(machines []*whole.Machine, campuses int) (first, rest []*whole.Machine) {
	for _, m := range machines {
		if m.Campus < campuses {
			first = append(first, m)
		} else {
			rest = append(rest, m)
		}
	}
	return first, rest
}

var (
	kill, shutDown, start = (*whole.Machine).Kill, (*whole.Machine).ShutDown, (*whole.Machine).Start
	wipe, destroy         = (*whole.Machine).Wipe, (*whole.Machine).Destroy
)

func pause(m *whole.Machine)  { m.Process.Pause() }
func resume(m *whole.Machine) { m.Process.Resume() }

// snapshot returns what rolls any of the machines back to now.
func snapshot(machines []*whole.Machine) (rollBack func(*whole.Machine)) {
	images := map[*whole.Machine]whole.Image{}
	each(machines, func(m *whole.Machine) { images[m] = m.Backup() })
	return func(m *whole.Machine) { m.RollBack(images[m]) }
}

// putThrough puts blobs, some at a time, and returns those that were acknowledged.
func (s *storm) putThrough(machines []*whole.Machine, count int) (acked []*whole.Blob) {
	waiting := count
	for range count {
		b := s.NewBlob(1 << 10)
		oneOf(s, machines...).Put(b, func(a whole.Answer) {
			if waiting--; a.Err == nil {
				acked = append(acked, b)
			}
		})
		s.Run(20 * time.Millisecond)
	}
	s.awaitAnswers(&waiting)
	return acked
}

func (s *storm) mustPut(machines []*whole.Machine, count int) []*whole.Blob {
	acked := s.putThrough(machines, count)
	if len(acked) < count {
		s.Break(PutsWork, "only %d of %d puts were acknowledged", len(acked), count)
	}
	return acked
}

// neverDenied keeps asking for blobs for a while. Unlike the world's judge, it knows no excuse for a 404.
func (s *storm) neverDenied(blobs []*whole.Blob, d time.Duration) {
	answers := 0
	stop := s.Poisson(10, func() {
		if m := s.Pick((*whole.Machine).Serving); m != nil {
			b := oneOf(s, blobs...)
			m.Get(b, func(a whole.Answer) {
				if answers++; errors.Is(a.Err, env.ErrNotFound) {
					s.Break(whole.NoFalse404, "%v denied %v", m, b)
				}
			})
		}
	})
	s.Run(d)
	if stop(); answers == 0 {
		s.Break(GetsWork, "nobody was asked, or nobody answered")
	}
}

// safe complains unless every blob has three sound copies, on machines that are up or down.
func safe(blobs []*whole.Blob) func() error {
	return func() error {
		for _, b := range blobs {
			if b.Sound < placement.SafeCopies {
				return fmt.Errorf("%v has %d copies", b, b.Sound)
			}
		}
		return nil
	}
}

// moved counts the copies that the running nodes have fetched for repair, or deleted.
func (s *storm) moved() (copies int64) {
	each(s.Members(), func(m *whole.Machine) {
		stats := m.Process.Storage.Stats()
		copies += stats.RepairedCopies + stats.Repair.Deleted
	})
	return copies
}

// catalogue has so many keys that fetching them at a gossip's pace would take minutes.
const catalogue = 6000

func (s *storm) stocked(count int) []*whole.Blob {
	s.Catalogue = count
	blobs := s.Stock(count, stockedBlob)
	s.Run(20 * time.Second)
	return blobs
}

func TestRepairKeepsUpStraightAfterGrowth(t *testing.T) {
	university(t, 8, 3, func(t *testing.T, s *storm) {
		blobs := s.stocked(catalogue)
		s.enrol(24, whole.Spec{AlwaysOn: true})
		s.Run(5 * time.Second)
		for _, m := range blobs[0].Holders() {
			m.Destroy()
			s.Run(time.Second)
			s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
		}
		s.demand(GetsWork, s.answerOf(s.Pick(member).Get, blobs[0]))
		s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	})
}

func TestTwoEmptiedDisksAreMadeGoodBeforeTwoMoreDie(t *testing.T) {
	university(t, 12, 3, func(t *testing.T, s *storm) {
		blobs := s.stocked(catalogue)
		holders := blobs[0].Holders()
		each(holders[:2], kill, wipe, start)
		s.Run(repairTime)
		s.demand(FullCopies, safe(blobs)())
		for _, m := range holders[:2] {
			if has := m.Process.Storage.Index.Len(); has < catalogue {
				t.Errorf("%v has only %d records", m, has)
			}
		}
		each(holders[2:], destroy)
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	})
}

// The survivor of one campus is owed a copy of half of all blobs, which takes far longer than the third copies.
func TestBlobsWithTwoCopiesComeBeforeThoseThatLackACampus(t *testing.T) {
	university(t, 8, 3, func(t *testing.T, s *storm) {
		blobs := s.Stock(1200, 16<<20)
		s.Run(20 * time.Second)
		each(s.Machines[1:3], destroy)
		short := slices.DeleteFunc(slices.Clone(blobs), func(b *whole.Blob) bool { return b.Sound >= placement.SafeCopies })
		for end := s.Now() + repairTime; safe(short)() != nil && s.Now() < end && s.Broken == nil; {
			s.Run(100 * time.Millisecond)
		}
		t.Log(s.moved(), len(short))
		if s.demand(FullCopies, safe(short)()); s.moved() > 2*int64(len(short)) {
			t.Errorf("%d copies were made before %d blobs had their third", s.moved(), len(short))
		}
	})
}

func TestAnEmptiedFounderAmongLaptopsDeniesNothing(t *testing.T) {
	university(t, 18, 3, func(t *testing.T, s *storm) {
		labs, laptops := slices.Clone(s.Machines), s.enrol(20, whole.Spec{})
		s.Run(20 * time.Second)
		blobs := s.mustPut(laptops, 50)
		each(labs, shutDown)
		s.neverDenied(blobs, 30*time.Second)
		each(labs[:1], wipe, start)
		s.neverDenied(blobs, 40*time.Second)
		each(labs, start)
		s.neverDenied(blobs, 20*time.Second)
		s.demand(GetsWork, s.checkGets()())
	})
}

// One campus is up first, reimaged or on last week's disks. It may have most of the machines.
func TestPatchNightDeniesNothing(t *testing.T) {
	t.Parallel()
	for name, night := range map[string]struct {
		more     int // on the first campus, beside two of six
		reimaged bool
	}{"a third reimaged": {1, true}, "half rolled back": {2, false}, "most rolled back": {14, false}} {
		t.Run(name, func(t *testing.T) {
			university(t, 6, 3, func(t *testing.T, s *storm) {
				s.Campuses = 1
				s.enrol(night.more, whole.Spec{AlwaysOn: true})
				s.Campuses = 3
				s.enrol(6, whole.Spec{AlwaysOn: true})
				s.Run(20 * time.Second)
				first, rest := split(s.Machines, 1)
				restore := snapshot(first)
				if night.reimaged {
					restore = wipe
				}
				blobs := s.mustPut(s.Machines, 50)
				each(s.Machines, shutDown)
				each(first, restore, start)
				s.neverDenied(blobs, 30*time.Second)
				each(rest, start)
				s.neverDenied(blobs, 30*time.Second)
				s.demand(GetsWork, s.checkGets()())
			})
		})
	}
}

// Two machines miss some puts, and are then left with one that saw them but has gone back to an old disk.
func TestOneOldDiskDeniesNothing(t *testing.T) {
	university(t, 5, 3, func(t *testing.T, s *storm) {
		knowing, old, unaware := s.Machines[:2], s.Machines[2:3], s.Machines[3:]
		rollBack := snapshot(old)
		each(unaware, pause)
		s.Run(8 * time.Second)
		blobs := s.mustPut(knowing, 20)
		each(knowing, pause)
		each(old, kill, rollBack)
		s.Run(5 * time.Second)
		each(unaware, resume)
		each(old, start)
		s.neverDenied(blobs, 30*time.Second)
		each(knowing, resume)
		s.neverDenied(blobs, 20*time.Second)
		s.demand(GetsWork, s.checkGets()())
	})
}

func TestARollbackOfEveryLabAmongLaptopsDeniesNothing(t *testing.T) {
	university(t, 18, 3, func(t *testing.T, s *storm) {
		labs, laptops := slices.Clone(s.Machines), s.enrol(20, whole.Spec{})
		s.Run(20 * time.Second)
		rollBack := snapshot(labs)
		blobs := s.mustPut(laptops, 50)
		each(labs, kill, rollBack, start)
		s.neverDenied(blobs, 90*time.Second)
	})
}

// drainAll has machines drain at once, and takes each away in the second in which it says that it may go.
func (s *storm) drainAll(machines []*whole.Machine) {
	each(machines, func(m *whole.Machine) { m.Process.Drain() })
	s.demand(DrainEnds, s.Await(repairTime, func() (complaint error) {
		for _, m := range slices.DeleteFunc(slices.Clone(machines), func(m *whole.Machine) bool { return m.Destroyed }) {
			if m.Process.Drained() {
				m.Destroy()
			} else {
				complaint = fmt.Errorf("%v still has %d copies, or a vote", m, m.Process.Storage.Inventory.Len())
			}
		}
		return complaint
	}))
}

func TestACampusThatHasDrainedIsNotMissed(t *testing.T) {
	university(t, 24, 3, func(t *testing.T, s *storm) {
		blobs := s.mustPut(s.Machines, 200)
		_, going := split(s.Machines, 2)
		s.drainAll(going)
		for _, b := range blobs {
			if b.Sound < placement.Copies {
				t.Fatalf("%v is left with %d copies", b, b.Sound)
			}
		}
		s.Run(5 * time.Second)
		s.demand(PutsWork, s.checkService())
		s.demand(GetsWork, s.checkGets()())
	})
}

func TestADrainEndsAmongFullStores(t *testing.T) {
	t.Parallel()
	for name, fill := range map[string]float64{"that have no weight": 0.91, "that have no room": 1} {
		t.Run(name, func(t *testing.T) {
			university(t, 12, 3, func(t *testing.T, s *storm) {
				blobs := s.stocked(600)
				s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
				each(s.Machines, func(m *whole.Machine) { m.StoreSize = int64(m.Fill(0) * (1 << 40) / fill) })
				s.Run(5 * time.Second)
				s.drainAll(s.Machines[5:6])
				s.demand(FullCopies, safe(blobs)())
			})
		})
	}
}

// See journal/bugs/new-labs-wait-their-turn-beside-full-stores.md.
func TestAFewEmptyMachinesLetAFullFleetTakePutsAgain(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 6, Of: 40, Issue: true}, luck.UpTo(180, `puts were acknowledged, and all only after (\S+)`)) {
		return
	}
	university(t, 54, 3, func(t *testing.T, s *storm) {
		each(s.Machines, func(m *whole.Machine) { m.StoreSize = 16 * stockedBlob })
		s.stocked(54 * 16)
		for taken := 20; taken > 2 && s.Broken == nil; {
			taken = len(s.putThrough(s.Machines, 20))
		}
		s.enrol(placement.SafeCopies, whole.Spec{AlwaysOn: true})
		s.Run(20 * time.Second)
		if acked := len(s.putThrough(s.Machines, 100)); acked < 100 {
			began := s.Now()
			s.demand(PutsWork, s.AwaitTurns())
			s.mustPut(s.Machines, 100)
			t.Errorf("%d of 100 puts were acknowledged, and all only after %v", acked, s.Now()-began)
		}
		s.demand(GetsWork, s.checkGets()())
	})
}

func TestLabsStillGetTheCopiesAfterALongNight(t *testing.T) {
	const night = 13 * time.Hour
	university(t, 15, 3, func(t *testing.T, s *storm) {
		labs := slices.Clone(s.Machines)
		var uptime placement.Uptime // as a node counts it
		uptime.Hint(true)
		uptime.Pass(s.Calendar().Add(night), night, false)
		each(labs, shutDown, func(m *whole.Machine) { m.AlwaysOn = uptime.Stable }, start)
		labs[0].Process.Vouch()
		laptops := s.enrol(30, whole.Spec{})
		s.Run(30 * time.Second)
		blobs := s.mustPut(s.Machines, 100)
		each(laptops, destroy)
		s.demand(FullCopies, safe(blobs)())
		s.Run(whole.RingTime)
		s.demand(GetsWork, s.checkGets()())
	})
}

func TestACampusThatIsAwayForTenMinutesMovesUnderOnePercent(t *testing.T) {
	university(t, 15, 5, func(t *testing.T, s *storm) {
		s.mustPut(s.Machines, 300)
		s.Run(10 * time.Second)
		_, away := split(s.Machines, 4)
		held := 0
		each(away, func(m *whole.Machine) { held += m.Process.Storage.Inventory.Len() }, shutDown)
		before := s.moved()
		s.Run(10 * time.Minute)
		each(away, start)
		if s.Run(time.Minute); held == 0 || 100*(s.moved()-before) >= int64(held) {
			t.Errorf("it held %d copies, and %d were moved", held, s.moved()-before)
		}
	})
}

// Only where the keepers are not spread does a cut-off campus take puts.
func TestABlobPutInACutOffCampusSurvivesItsReimagingTwoMinutesAfterTheHeal(t *testing.T) {
	university(t, 24, 2, func(t *testing.T, s *storm) {
		inside, _ := split(s.Machines, 1)
		heal := s.Sever(func(from, to *whole.Machine) bool { return (from.Campus == 0) != (to.Campus == 0) })
		s.Run(30 * time.Second)
		blobs := s.putThrough(inside, 50)
		if s.Run(5 * time.Minute); len(blobs) == 0 {
			t.Fatal("no put was taken inside")
		}
		heal()
		s.Run(2 * time.Minute)
		each(inside, kill, wipe, start)
		s.neverDenied(blobs, 20*time.Second)
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
		s.demand(GetsWork, s.Await(repairTime, s.checkGets()))
	})
}

// Growth changes every blob's ranking, and that is no reason to move one.
func TestAQuietFleetGoesQuiet(t *testing.T) {
	university(t, 10, 5, func(t *testing.T, s *storm) {
		s.mustPut(s.Machines, 200)
		s.Run(10 * time.Second)
		before := s.moved()
		s.enrol(20, whole.Spec{AlwaysOn: true})
		if s.Run(7 * time.Minute); s.moved() != before {
			t.Errorf("growth moved %d copies", s.moved()-before)
		}
		work := func() (repairBytes, opened int64) {
			each(s.Machines, func(m *whole.Machine) {
				stats := m.Process.Storage.Stats()
				repairBytes, opened = repairBytes+stats.RepairBytes, opened+stats.Reconfig.Opened
			})
			return repairBytes, opened
		}
		bytesBefore, openedBefore := work()
		s.Run(3 * time.Minute)
		if bytes, opened := work(); bytes != bytesBefore || opened != openedBefore {
			t.Errorf("at rest it spent %d bytes on repair, and opened %d configurations", bytes-bytesBefore, opened-openedBefore)
		}
	})
}

// Two campuses of four are off. A blob with a copy on each would have two in reach.
func TestAUsualNightMovesNothingAndLeavesThreeCopiesAwake(t *testing.T) {
	t.Parallel()
	for name, usual := range map[string]bool{"as every night": true, "with no such habit": false} {
		t.Run(name, func(t *testing.T) {
			university(t, 12, 4, func(t *testing.T, s *storm) {
				hour := s.Calendar().UTC().Hour()
				_, nightly := split(s.Machines, 2)
				if usual {
					each(nightly, func(m *whole.Machine) { m.Process.Storage.Role.Off = 1 << hour })
				}
				s.Run(5 * time.Second)
				blobs := s.mustPut(s.Machines, 100)
				s.Run(10 * time.Second)
				each(nightly, shutDown)
				if s.Run(3 * time.Minute); slices.ContainsFunc(blobs, func(b *whole.Blob) bool { return b.Sound > 4 }) == usual {
					t.Errorf("%d copies were made", s.moved())
				}
				for _, b := range blobs {
					if awake := slices.DeleteFunc(slices.Clone(b.Holders()), func(m *whole.Machine) bool { return !m.Running() }); len(awake) < 3 {
						t.Errorf("%v has %d copies in reach", b, len(awake))
					}
				}
				s.demand(GetsWork, s.checkGets()())
			})
		})
	}
}
