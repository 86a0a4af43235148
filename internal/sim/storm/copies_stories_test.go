package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
)

// Stories of holders that are misjudged: as asleep, as worth waiting for, as liars, or as useless.

func TestLabsThatDieBeforeClosingTimeAreNotTakenForAsleep(t *testing.T) {
	university(t, 12, 3, func(t *testing.T, s *storm) {
		next := (s.Calendar().UTC().Hour() + 1) % 24
		each(s.Machines, func(m *whole.Machine) { m.Process.Storage.Role.Off = 1 << next })
		s.Run(5 * time.Second)
		blobs := s.mustPut(s.Machines, 200)
		s.Run(10 * time.Second)
		each(blobs[0].Holders()[:2], destroy)
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	})
}

// Nothing tells such a loss from the campus's closing.
func TestTheLossOfACampusAtClosingTimeIsRepaired(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ dead, closing int }{
		"three of its four":              {3, 3},
		"all of it":                      {4, 3},
		"all of it, and no other closes": {4, 1},
	} {
		t.Run(name, func(t *testing.T) {
			university(t, 12, 3, func(t *testing.T, s *storm) {
				next := (s.Calendar().UTC().Hour() + 1) % 24
				doomed, _ := split(s.Machines, 1)
				nightly, _ := split(s.Machines, c.closing)
				each(nightly, func(m *whole.Machine) { m.Process.Storage.Role.Off = 1 << next })
				s.Run(5 * time.Second)
				blobs := s.mustPut(s.Machines, 200)
				s.Run(10 * time.Second)
				each(doomed[:c.dead], destroy)
				s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
			})
		})
	}
}

func (s *storm) shortOfFour() (blobs int) {
	for _, b := range s.Blobs {
		if b.Sound < placement.Copies {
			blobs++
		}
	}
	return blobs
}

func (s *storm) rebootEveryFiveSeconds() {
	each(s.Members(), func(m *whole.Machine) {
		m.ShutDown()
		m.Start()
		s.Run(5 * time.Second)
	})
}

func TestTheWaitForADeadHolderOutlastsRestarts(t *testing.T) {
	const wait = 10 * time.Minute
	s := storyOf(t, 1, wait, shape{Size: 12, Campuses: 6, AlwaysOn: 1})
	s.stocked(300)
	s.Machines[3].Destroy()
	for round := range 3 {
		s.Run(wait * 6 / 10)
		if short := s.shortOfFour(); round == 0 && short == 0 || round == 2 && short > 0 {
			t.Errorf("in round %d, %d blobs lack a fourth copy", round, short)
		}
		s.rebootEveryFiveSeconds()
	}
}

func TestAWriteOffReachesHoldersThatWereOffWhenItWasGiven(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Size: 12, Campuses: 6, AlwaysOn: 1})
	s.stocked(300)
	dead, operator := s.Machines[3], s.Machines[0]
	dead.Destroy()
	operator.Process.WriteOff([]ring.ID{dead.ID})
	s.Run(time.Second)
	each(s.Members(), shutDown, start)
	if s.Run(2 * repairTime); s.shortOfFour() > 0 {
		t.Errorf("%d blobs still wait for a machine that was written off", s.shortOfFour())
	}
}

func TestAMachineThatReturnsFromAWriteOffIsWaitedForAgain(t *testing.T) { returnFromAWriteOff(t, 0) }

func returnFromAWriteOff(t *testing.T, after time.Duration) {
	s := storyOf(t, 1, 0, shape{Size: 12, Campuses: 12, AlwaysOn: 1})
	s.stocked(300)
	s.Run(after)
	m := s.Machines[3]
	s.Machines[0].Process.WriteOff([]ring.ID{m.ID})
	s.Run(time.Minute)
	m.ShutDown()
	s.rebootEveryFiveSeconds()
	if s.Run(time.Minute); s.moved() > 0 {
		t.Errorf("an old order had %d copies made", s.moved())
	}
}

func TestAnAnswerInTheSecondOfAWriteOffOutlastsARestart(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < time.Second; offset += time.Second / 4 {
		t.Run(offset.String(), func(t *testing.T) { returnFromAWriteOff(t, offset) })
	}
}

func TestSurvivorsThatNameDeadHoldersAreNotAccused(t *testing.T) {
	university(t, 5, 3, func(t *testing.T, s *storm) {
		blobs := s.stocked(3000)
		each([]*whole.Machine{s.Machines[2], s.Machines[4]}, destroy) // one is all of its campus
		s.Run(10 * time.Second)
		s.enrol(2, whole.Spec{AlwaysOn: true})
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
		if s.Run(time.Minute); len(s.Accusations) > 0 {
			t.Error(s.Accusations)
		}
	})
}

func TestGetsGoOnWhileEveryDiskIsFull(t *testing.T) {
	t.Parallel()
	for name, labs := range map[string]int{"8 labs": 8, "70 labs": 70} {
		t.Run(name, func(t *testing.T) {
			university(t, labs, 3, func(t *testing.T, s *storm) {
				s.mustPut(s.Machines, 100)
				s.Run(10 * time.Second)
				full := s.Members()
				each(full, func(m *whole.Machine) { m.DiskFails = true })
				s.enrol(3, whole.Spec{Guest: true})
				s.putThrough(full, 200) // these are refused, and have every journal fail
				each(full[:1], shutDown, start)
				each(full[1:2], destroy)
				s.Run(time.Minute)
				s.demand(GetsWork, s.checkGets()())
				each(full, func(m *whole.Machine) { m.DiskFails = false })
				s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			})
		})
	}
}

// Stories of repair that is slow, or wasteful.

// One machine is left with the last copies of thousands of blobs.
func TestOneHolderOfManyLastCopiesIsNotHeldUpByRoundTrips(t *testing.T) {
	university(t, 4, 4, func(t *testing.T, s *storm) {
		blobs := s.stocked(30_000)
		s.Weather.Loss = 0.03
		s.enrol(2, whole.Spec{AlwaysOn: true})
		s.Run(15 * time.Second)
		each(s.Machines[1:4], destroy)
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	})
}

// busiestAtRest is the most bytes a second that any machine sends and receives in the next minute.
func (s *storm) busiestAtRest() (rate int64) {
	before := map[*whole.Machine]int64{}
	each(s.Members(), func(m *whole.Machine) { before[m] = m.WireBytes })
	s.Run(time.Minute)
	each(s.Members(), func(m *whole.Machine) { rate = max(rate, (m.WireBytes-before[m])/60) })
	return rate
}

func TestAFullFleetThatCannotRepairIsQuiet(t *testing.T) {
	const perStore = 2000
	s := storyOf(t, 1, 0, shape{Campuses: 3})
	s.enrol(10, whole.Spec{AlwaysOn: true, StoreSize: perStore * stockedBlob})
	s.Run(30 * time.Second)
	blobs := s.stocked(3 * perStore)
	each(s.Machines[3:5], destroy)
	s.demand(FullCopies, s.Await(2*time.Minute, safe(blobs))) // fourth copies make way
	destroy(s.Machines[5])                                    // and now there are too few of those
	s.Run(2 * time.Minute)
	if rate := s.busiestAtRest(); rate > upkeep.Limit || safe(blobs)() == nil {
		t.Errorf("the busiest spends %d B/s; blobs at risk: %v", rate, safe(blobs)())
	}
	s.enrol(2, whole.Spec{AlwaysOn: true})
	s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
}

func TestTheOnlyStoreOfACampusMayRefuseWritesInPeace(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Campuses: 2})
	well := s.enrol(8, whole.Spec{AlwaysOn: true})
	s.Run(30 * time.Second)
	s.stocked(2000)
	sick := s.Add(whole.Spec{AlwaysOn: true, Campus: 2}, well[0])
	sick.StoreFails = true
	sick.Start()
	s.Run(2 * time.Minute)
	if rate := s.busiestAtRest(); rate > upkeep.Limit {
		t.Errorf("the busiest spends %d B/s", rate)
	}
	sick.StoreFails = false
	s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
}

func TestLecturesOnSlowLinksAreSentOnce(t *testing.T) {
	const lectures, rate = 16, 2e6
	university(t, 4, 4, func(t *testing.T, s *storm) {
		blobs := s.Stock(lectures, blob.MaxSize)
		s.enrol(24, whole.Spec{AlwaysOn: true})
		each(s.Machines, func(m *whole.Machine) { m.LimitUpload(rate) })
		s.Run(time.Minute)
		each(s.Machines[1:3], destroy)
		floor := lectures * blob.MaxSize * time.Second / (2 * rate)
		s.demand(FullCopies, s.Await(floor*4/3, safe(blobs)))
	})
}

func TestANewHolderWaitsForThoseThatAreDownToo(t *testing.T) {
	university(t, 4, 4, func(t *testing.T, s *storm) {
		blobs := s.stocked(200)
		each(s.Machines[1:3], shutDown)
		s.Run(20 * time.Second)
		s.enrol(8, whole.Spec{AlwaysOn: true})
		if s.Run(2 * time.Minute); s.moved() > int64(len(blobs)*11/10) {
			t.Errorf("%d copies were made for %d blobs that lacked one", s.moved(), len(blobs))
		}
	})
}

// Both sides of a cut make copies, and afterwards have thousands of them to tell each other of.
func TestACutIsRepairedWithoutAskingAndMadeUpUnderTheCeiling(t *testing.T) {
	university(t, 12, 4, func(t *testing.T, s *storm) {
		s.stocked(10_000)
		first, _ := split(s.Machines, 2)
		asks := s.Profile[whole.Asks].Datagrams
		s.isolate(first, time.Minute)
		if s.Run(time.Minute); s.Profile[whole.Asks].Datagrams-asks > s.moved()/10 || s.moved() < 10_000 {
			t.Errorf("%d copies took %d datagrams of offers", s.moved(), s.Profile[whole.Asks].Datagrams-asks)
		}
		if rate := s.busiestAtRest(); rate > upkeep.Limit {
			t.Errorf("after the heal the busiest spends %d B/s", rate)
		}
	})
}

// After a mass start the views are short for a while, and gossip leaves little room under the ceiling.
func TestARestartOfEveryLabMovesUnderOnePercent(t *testing.T) {
	university(t, 70, 7, func(t *testing.T, s *storm) {
		s.Stock(2000, stockedBlob)
		for _, when := range []string{"with no addresses in their logs", "with them"} {
			if s.Run(time.Minute); s.moved() >= 2000/100 {
				t.Errorf("%s, %d copies were made", when, s.moved())
			}
			each(s.Machines, shutDown, start)
		}
	})
}

// Catching up with the orders uses up the ceilings before the views have filled. So the first heartbeats are refused,
// by partners of whose role nothing is known yet.
func TestLabsThatRefuseTheirFirstHeartbeatAreNotTakenForLaptops(t *testing.T) {
	s := storyOf(t, 0, 0, shape{Campuses: 7})
	s.enrolOn(new(whole.Host), 70, whole.Spec{AlwaysOn: true})
	s.Run(30 * time.Second)
	s.Stock(2000, stockedBlob)
	s.Run(30 * time.Second)
	if s.moved() >= 2000/100 {
		t.Errorf("%d copies were made", s.moved())
	}
}

// The one holder that is left has forgotten who shares a third of its blobs, so the others still list more than it does.
func TestEntriesThatAreOnlyMissingHideNoLostCopy(t *testing.T) {
	university(t, 4, 4, func(t *testing.T, s *storm) {
		old := s.stocked(catalogue)
		left, others := s.Machines[0], s.Machines[1:]
		images := map[*whole.Machine]whole.Image{}
		each(others, func(m *whole.Machine) { images[m] = m.Backup() })
		blobs := s.mustPut(s.Machines, 20)
		s.Run(20 * time.Second)
		each(others, shutDown, func(m *whole.Machine) {
			m.RollBack(images[m])
			for _, b := range old[:catalogue/3] {
				left.Process.Storage.Inventory.Note(b.Key, m.ID, false)
			}
		})
		s.Run(10 * time.Second)
		each(others, start)
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	})
}

// nameInRecord gives a holder a newer record of its blob, which names another holder.
func nameInRecord(m *whole.Machine, b *whole.Blob, other ring.ID) {
	m.Process.Do(func(now peer.Time) {
		index := m.Process.Storage.Index
		record, _ := index.Get(b.Key)
		record.Location = keyindex.NewLocation(record.Version+1, []ring.ID{m.ID, other})
		index.Learn(now, m.ID, budget.Writes, record)
	})
}

// A stale record keeps naming machines that are long dead, and that this holder has never met.
func TestDeadStrangersInARecordHoldUpNoRepair(t *testing.T) {
	university(t, 8, 4, func(t *testing.T, s *storm) {
		blobs := s.mustPut(s.Machines, 1)
		s.Run(time.Minute)
		holders := slices.Clone(blobs[0].Holders())
		each(holders[1:], destroy)
		for stranger := range ring.ID(3) {
			s.After(time.Duration(stranger)*25*time.Second, func() { nameInRecord(holders[0], blobs[0], 1+stranger) })
		}
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	})
}

// After a cut, holders have thousands of surplus copies to tell each other of, and take their time.
func TestARollbackIsNoticedWhileACutIsStillBeingMadeUp(t *testing.T) {
	university(t, 8, 4, func(t *testing.T, s *storm) {
		s.stocked(10_000)
		first, _ := split(s.Machines, 2)
		s.isolate(first, time.Minute)
		s.Run(70 * time.Second)
		rollBack := snapshot(first)
		blobs := s.mustPut(s.Machines, 50)
		s.Run(5 * time.Second)
		each(first, kill, rollBack, start)
		s.demand(FullCopies, s.Await(repairTime, safe(slices.DeleteFunc(blobs, func(b *whole.Blob) bool { return b.Sound == 0 }))))
	})
}

// In a term of power cuts no holder runs for long, and each has been told of holders that were dead before its time.
func TestAHolderThatKeepsRestartingWaitsForNoDeadStranger(t *testing.T) {
	university(t, 8, 4, func(t *testing.T, s *storm) {
		blobs := s.mustPut(s.Machines, 1)
		s.Run(time.Minute)
		holders := slices.Clone(blobs[0].Holders())
		nameInRecord(holders[0], blobs[0], 1)
		s.Run(70 * time.Second)
		each(holders[1:], destroy)
		holders[0].Join = s.Members()
		for range 2 {
			each(holders[:1], shutDown, start)
			s.Run(25 * time.Second)
		}
		s.demand(FullCopies, safe(blobs)())
	})
}

func TestAHolderWithNoRoomForHeartbeatsStillNoticesARollback(t *testing.T) {
	university(t, 4, 4, func(t *testing.T, s *storm) {
		left, others := s.Machines[0], s.Machines[1:]
		rollBack := snapshot(others)
		blobs := s.mustPut(s.Machines, 20)
		s.Run(20 * time.Second)
		p := left.Process
		s.Poisson(20, func() {
			p.Do(func(now peer.Time) { p.Ceiling.Charge(now, max(0, p.Ceiling.Room(now, upkeep.Holders)+5000)) })
		})
		s.Run(time.Second)
		each(others, kill, rollBack, start)
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	})
}

// fillCeiling leaves a node as little room for upkeep as the ring's gossip does under heavy churn.
func (s *storm) fillCeiling(m *whole.Machine) {
	s.Poisson(20, func() {
		if p := m.Process; p != nil {
			p.Do(func(now peer.Time) { p.Ceiling.Charge(now, max(0, p.Ceiling.Room(now, upkeep.Holders)+10_000)) })
		}
	})
}

// The partners are as busy, and share too many blobs to check them one by one.
func TestEmptiedPartnersAreNoticedWhileGossipFillsEveryCeiling(t *testing.T) {
	university(t, 4, 4, func(t *testing.T, s *storm) {
		blobs := s.stocked(3000)
		each(s.Machines, s.fillCeiling)
		s.Run(time.Second)
		each(s.Machines[2:], kill, (*whole.Machine).Wipe, start)
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	})
}

// With 90 partners, heartbeats take all of the reserve, and leave none for a comparison.
func TestAHolderWithRoomOnlyForHeartbeatsStillNoticesARollback(t *testing.T) {
	university(t, 4, 4, func(t *testing.T, s *storm) {
		const heartbeat = 450 // bytes
		s.stocked(200)
		left, others := s.Machines[0], s.Machines[1:]
		rollBack := snapshot(others)
		blobs := s.mustPut(s.Machines, 20)
		s.Run(20 * time.Second)
		each(others, kill, rollBack, start)
		p := left.Process
		s.Poisson(2000, func() {
			p.Do(func(now peer.Time) { // a second ahead, or each new second's room would be there for the taking
				p.Ceiling.Charge(now, p.Ceiling.Room(now+time.Second, upkeep.Ring)-heartbeat)
			})
		})
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	})
}

// No view tells a holder of the deaths of partners that are far from it.
func TestFarPartnersAreMissedWhileGossipFillsTheCeiling(t *testing.T) {
	s := story(t, shape{Campuses: 1, AlwaysOn: 1})
	for i, id := range []ring.ID{1 << 56, 7 << 60, 8 << 60, 9 << 60} { // the first is across the ring from the others
		s.AddWithID(id, whole.Spec{AlwaysOn: true}, s.Machines[:min(i, landmarks):min(i, landmarks)]...).Start()
	}
	s.Run(15 * time.Second)
	b := s.stocked(1)[0]
	s.addMachines(156)
	s.Run(time.Minute)
	s.demand(PutsWork, s.AwaitTurns())
	i := slices.IndexFunc(b.Holders(), func(m *whole.Machine) bool {
		return !slices.ContainsFunc(b.Holders(), func(other *whole.Machine) bool {
			return other != m && m.Process.Overlay.Keepers().Arc.Contains(other.ID)
		})
	})
	holder := b.Holders()[i]
	s.fillCeiling(holder)
	s.Run(time.Second)
	s.destroyCopies(b, holder)
	s.demand(FullCopies, s.Await(repairTime, safe([]*whole.Blob{b})))
}

// The keeper's store stays too full to have a weight, so no gossip tells of the room.
func TestABlobAtRiskSoonFindsALittleRoom(t *testing.T) {
	university(t, 4, 2, func(t *testing.T, s *storm) {
		full := s.enrol(1, whole.Spec{AlwaysOn: true, StoreSize: 20 * stockedBlob})[0]
		s.Run(15 * time.Second)
		s.stocked(100)
		each(s.Machines[1:4], destroy)
		s.Run(3 * time.Minute)
		for before := full.Process.Storage.Stats().RepairBytes; full.Process.Storage.Stats().RepairBytes == before; {
			s.Run(time.Second)
		}
		full.StoreSize += stockedBlob
		before := s.moved()
		if s.Run(repairTime * 3 / 4); s.moved() == before {
			t.Error("the room is still unused")
		}
	})
}

// With so many puts the partners always have news for each other.
func TestARollbackIsNoticedWhileCopiesKeepArriving(t *testing.T) {
	university(t, 4, 4, func(t *testing.T, s *storm) {
		s.stocked(3000)
		left, others := s.Machines[0], s.Machines[1:]
		rollBack := snapshot(others)
		blobs := s.mustPut(s.Machines, 20)
		s.Run(20 * time.Second)
		s.Poisson(100, func() { left.Put(s.NewBlob(1<<10), func(whole.Answer) {}) })
		left.Process.Ceiling.Invite(1 << 20) // no heartbeat goes before the puts have resumed
		each(others, kill, rollBack, start)
		s.Run(10 * time.Second)
		left.Process.Ceiling.Settle(1 << 20)
		s.demand(FullCopies, s.Await(repairTime*3/4, safe(blobs)))
	})
}

// A burst of growth can leave a ceiling in debt for the rest of the minute.
func TestAHolderWhoseCeilingIsInDebtStillNoticesARollback(t *testing.T) {
	university(t, 4, 4, func(t *testing.T, s *storm) {
		p, others := s.Machines[0].Process, s.Machines[1:]
		rollBack := snapshot(others)
		blobs := s.mustPut(s.Machines, 20)
		s.Run(20 * time.Second)
		s.Poisson(20, func() {
			p.Do(func(now peer.Time) { p.Ceiling.Charge(now, p.Ceiling.Room(now, upkeep.Ring)+15_000) })
		})
		s.Run(time.Second)
		each(others, kill, rollBack, start)
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	})
}

// Every machine restarts every 36 s, and one dies for good every 12.
func TestRepairKeepsUpWhileEveryHolderKeepsRestarting(t *testing.T) {
	university(t, 24, 3, func(t *testing.T, s *storm) {
		s.stocked(3000)
		for cut := 0; cut < 16 && s.Broken == nil; cut++ {
			s.cutPowerAndLoseOne(cut % 3)
			s.Run(9 * time.Second)
			if i := slices.IndexFunc(s.Blobs, func(b *whole.Blob) bool { return b.Acked && b.Sound < 2 }); i >= 0 {
				t.Fatalf("after cut %d, %v has %d copies", cut+1, s.Blobs[i], s.Blobs[i].Sound)
			}
		}
	})
}

// The two newcomers are told of holders behind a cut, and cannot know that those have restarted since.
func TestHoldersThatWereOnlyHeardOfAreCheckedWhenTheyFirstAnswer(t *testing.T) {
	university(t, 4, 4, func(t *testing.T, s *storm) {
		s.stocked(3000)
		source, away := s.Machines[0], slices.Clone(s.Machines[1:])
		rollBack := snapshot(away)
		blobs := s.mustPut(s.Machines, 20)
		s.Run(20 * time.Second)
		heal := s.Sever(func(a, b *whole.Machine) bool { return slices.Contains(away, a) != slices.Contains(away, b) })
		each(away, kill, rollBack, start)
		s.Run(20 * time.Second)
		for campus := range 2 {
			s.Add(whole.Spec{Campus: 1 + campus, AlwaysOn: true}, s.Machines[:landmarks]...).Start()
		}
		s.Run(time.Minute)
		source.Destroy()
		each(s.Machines[4:], s.fillCeiling)
		s.Run(time.Second)
		heal()
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	})
}

// A holder that is not ready repairs nothing.
func TestALateStarterIsReadyThoughNobodyHasRoom(t *testing.T) {
	university(t, 12, 3, func(t *testing.T, s *storm) {
		late := s.Machines[11]
		late.ShutDown()
		for _, m := range s.Machines[:11] {
			m.Process.Do(func(now peer.Time) { m.Process.Ceiling.Charge(now, 1<<30) })
		}
		late.Start()
		if s.Run(15 * time.Second); !late.Process.Overlay.Ready() {
			t.Error("it is not ready")
		}
	})
}
