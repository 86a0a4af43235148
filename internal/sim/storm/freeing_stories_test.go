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
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/freeing"
	"driftwood/internal/storage/health"
	"driftwood/internal/tag"
	"driftwood/internal/upkeep"
)

// Stories of retired courses. The world judges each deletion besides.

const (
	// month stands for the 30 days.
	month = 5 * time.Minute
	year  = 365 * 24 * time.Hour
)

// school has labs on four campuses, and two courses.
func school(t *testing.T, labs int, spec whole.Spec) *storm {
	s := storyOf(t, 1, 0, shape{Campuses: 4})
	spec.AlwaysOn = true
	s.enrol(labs, spec)
	s.Run(30 * time.Second)
	s.openCourses(2, month)
	return s
}

// lecture publishes an edition of new blobs.
func (s *storm) lecture(c *course, count int) []*whole.Blob {
	var all []*whole.Blob
	claim, began := c.nextClaim(), s.Now()
	for len(all) < count && s.Broken == nil {
		waiting := min(20, count-len(all))
		for range waiting {
			b := s.NewBlob(stockedBlob)
			all = append(all, b)
			s.Pick((*whole.Machine).Serving).PutFor(b, claim, func(a whole.Answer) { waiting--; s.demand(PutsWork, a.Err) })
		}
		s.awaitAnswers(&waiting)
	}
	c.records, c.editions = c.records+1, append(c.editions, s.Publish(claim, all, began))
	s.Run(20 * time.Second)
	return all
}

func (s *storm) retireAll(c *course) {
	s.retire(s.Machines[0], c, func(*whole.Edition) bool { return true })
	s.Run(time.Second)
}

func (s *storm) mustKeep(some []*whole.Blob, span time.Duration) {
	s.Run(span)
	if i := slices.IndexFunc(some, (*whole.Blob).WasFreed); i >= 0 {
		s.Break(whole.OnlyTheDeadGo, "%v was freed", some[i])
	}
}

// spaceStays is the symptom of the stories that cannot end while freeing is off.
const spaceStays = `"` + string(SpaceReturns) + `" broken`

func (s *storm) mustFree(some []*whole.Blob, limit time.Duration) {
	s.demand(SpaceReturns, s.Await(limit, copiesAre(0, some)))
}

func (s *storm) repaired() (copies int64) {
	each(s.Members(), func(m *whole.Machine) { copies += m.Process.Storage.Stats().RepairedCopies })
	return copies
}

func (s *storm) blobsByHealth() (sum health.Sum) {
	asker := s.Machines[0]
	asker.Ask(func(now peer.Time) {
		asker.Process.Storage.Health.Fleet(now, func(_ peer.Time, got health.Sum) { sum = got })
	})
	s.Run(20 * time.Second)
	return sum
}

func TestARetiredCourseGoesAfterTheWaitAndIsNeitherLostNorAbsent(t *testing.T) {
	known.Issue(t, spaceStays)
	s := school(t, 30, whole.Spec{})
	retired, kept := s.lecture(s.courses[0], 100), s.lecture(s.courses[1], 20)
	s.retireAll(s.courses[0])
	s.mustKeep(retired, month-2*time.Second)
	before := s.repaired()
	s.mustFree(retired, time.Minute)
	s.mustKeep(kept, 2*time.Minute)
	if err := s.answerOf(s.Machines[7].Get, retired[0]); !errors.Is(err, env.ErrFreed) {
		t.Errorf("a get says: %v", err)
	}
	if sum := s.blobsByHealth(); sum.Freed != 100 || sum.Blobs != (health.Blobs{More: 20}) || s.repaired() != before {
		t.Errorf("health counts %d as freed beside %+v, and repair has made %d copies", sum.Freed, sum.Blobs, s.repaired()-before)
	}
	if err := errors.Join(s.answerOf(s.Machines[3].Put, retired[0]), s.answerOf(s.Machines[9].Get, retired[0])); err != nil {
		t.Errorf("it cannot be put again: %v", err)
	}
	s.demand(FullCopies, s.Await(repairTime, copiesAre(4, retired[:1])))
}

// The wait is an order on the disks, as an earlier version leaves it, and is obeyed again at each start.
func TestWhateverWaitIsSignedARetiredCourseIsKeptAndRepaired(t *testing.T) {
	s := school(t, 12, whole.Spec{})
	released, closed := s.lecture(s.courses[0], 20), s.lecture(s.courses[1], 20)
	all := slices.Concat(released, closed)
	s.retireAll(s.courses[0])
	s.Machines[0].Process.Close(s.courses[1].name())
	s.mustKeep(all, month/2)
	each(s.Machines, kill, start)
	s.mustKeep(all, 3*month)
	for _, holder := range released[0].Holders() {
		each([]*whole.Machine{holder}, kill, wipe, start)
		s.demand(FullCopies, s.Await(repairTime, copiesAre(4, all)))
		s.mustKeep(all, month)
	}
}

func TestNothingIsFreedUntilTheOperatorSetsAWait(t *testing.T) {
	known.Issue(t, spaceStays)
	s := storyOf(t, 1, 0, shape{Size: 6, Campuses: 3, AlwaysOn: 1})
	c := &course{Owner: s.NewOwner(10), title: "algebra"}
	retired := s.lecture(c, 10)
	s.retireAll(c)
	s.mustKeep(retired, 2*month)
	s.Machines[1].Process.SetWait(month)
	s.mustKeep(retired, month)
	s.mustFree(retired, time.Minute)
}

func TestClocksThatAreAllAYearAheadLeaveTheWholeWaitForARevert(t *testing.T) {
	known.Issue(t, spaceStays)
	s := school(t, 8, whole.Spec{})
	c := s.courses[0]
	reverted, retired := s.lecture(c, 10), s.lecture(c, 10)
	s.retireAll(c)
	each(s.Machines, func(m *whole.Machine) { m.ClockError = year })
	s.Run(month / 2)
	each(retired[0].Holders()[:1], kill, wipe, start)
	s.demand(FullCopies, s.Await(repairTime, copiesAre(4, retired)))
	s.mustKeep(retired, month/2-repairTime-10*time.Second)
	s.publish(s.Machines[2], c, reverted, false)
	s.mustFree(retired, 3*time.Minute)
	if s.mustKeep(reverted, month); len(c.editions) != 3 {
		t.Error("the revert was refused")
	}
}

func TestAWaitGoesOnAfterRestartsAndLeavesOutTheTimeOff(t *testing.T) {
	known.Issue(t, spaceStays)
	s := school(t, 6, whole.Spec{})
	retired := s.lecture(s.courses[0], 10)
	for range 2 { // each key's order is obeyed again at a start, and the first must not void the last one's release
		s.Machines[0].Process.Rekey(s.courses[0].Owner)
	}
	s.Run(10 * time.Second)
	s.retireAll(s.courses[0])
	for range 3 {
		s.mustKeep(retired, month/4)
		each(s.Machines, kill)
		s.Run(month)
		each(s.Machines, start)
	}
	s.mustKeep(retired, month/4-2*time.Second)
	s.mustFree(retired, month/2)
}

func TestAnOrderWithinTheWaitStopsWhatIsAboutToGo(t *testing.T) {
	known.Issue(t, spaceStays)
	steal := func(p *whole.Process, c *course) { p.Release(c.Owner, c.title, tag.ForEver, true) }
	for name, act := range map[string]struct{ threaten, stop func(*whole.Process, *course) }{
		"an undo":      {func(p *whole.Process, c *course) { p.Close(c.name()) }, func(p *whole.Process, c *course) { p.Reopen(c.name()) }},
		"a new key":    {steal, func(p *whole.Process, c *course) { p.Rekey(c.Owner) }},
		"a revocation": {steal, func(p *whole.Process, c *course) { p.RevokeOwner(c.Owner) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := school(t, 16, whole.Spec{})
			saved, doomed := s.lecture(s.courses[0], 200), s.lecture(s.courses[1], 10)
			act.threaten(s.Machines[0].Process, s.courses[0])
			act.threaten(s.Machines[0].Process, s.courses[1])
			s.Run(month / 2)
			heal := s.cutOff(1) // which hears of no order, and soon has three copies of its own
			s.Run(month/2 - 10*time.Second)
			act.stop(s.Machines[1].Process, s.courses[0])
			s.mustKeep(saved, 2*month)
			heal()
			s.mustFree(doomed, month)
			s.mustKeep(saved, month)
		})
	}
}

// Behind the cut the other labs are given up, so all the holders that repair counts are in reach, and they do compare orders.
func TestKeepersBehindACutFreeNothing(t *testing.T) {
	s := storyOf(t, 1, impatient, shape{Campuses: 4})
	s.enrol(16, whole.Spec{AlwaysOn: true})
	s.Run(30 * time.Second)
	s.openCourses(1, month)
	c := s.courses[0]
	saved := s.lecture(c, 40)
	s.Machines[0].Process.Close(c.name())
	s.Run(10 * time.Second)
	heal := s.cutOff(1)
	s.Run(time.Minute)
	s.Machines[1].Process.Reopen(c.name())
	s.mustKeep(saved, 3*month)
	heal()
	s.mustKeep(saved, month)
}

func TestADrainDoesNotWaitForCopiesThatCannotBeFreed(t *testing.T) {
	s := school(t, 12, whole.Spec{})
	holders := s.lecture(s.courses[0], 1)[0].Holders()
	s.retireAll(s.courses[0])
	s.Run(time.Minute)
	s.Machines[0].Process.WriteOffAsAdvised(idsOf(holders[:1])) // so it objects
	s.Run(month + time.Minute)
	holders[1].Process.Drain()
	if s.Run(mendTime); !holders[1].Process.Drained() {
		t.Error("it has not ended")
	}
}

func TestHoldersThatMissedALaterPutDoNotMarkItsBlobAsFreed(t *testing.T) {
	s := school(t, 24, whole.Spec{})
	b := s.lecture(s.courses[0], 1)[0]
	s.retireAll(s.courses[0])
	s.Run(month - 5*time.Second)
	first := b.Holders()
	each(first, kill)
	s.Run(time.Minute)
	s.demand(PutsWork, s.answerOf(s.Pick((*whole.Machine).Running).Put, b))
	s.Run(90 * time.Second)
	each(slices.DeleteFunc(b.Holders(), func(m *whole.Machine) bool { return !m.Running() }), kill)
	s.Run(time.Minute)
	each(first, start)
	s.Run(2 * time.Minute)
	if err := s.answerOf(s.Pick((*whole.Machine).Running).Get, b); errors.Is(err, env.ErrFreed) {
		t.Errorf("a get says: %v", err)
	}
}

func TestAnUploadWithADeadStampHasAWaitOfItsOwn(t *testing.T) {
	known.Issue(t, spaceStays)
	s := school(t, 8, whole.Spec{})
	c := s.courses[0]
	old := s.lecture(c, 2)
	s.retireAll(c)
	s.Run(month - 20*time.Second)
	late := []*whole.Blob{old[0], s.NewBlob(stockedBlob)}
	s.putAll(s.Machines[1], late, tag.Claim{Course: c.name(), Stamp: 1}, func() {})
	s.mustFree(old[1:], time.Minute)
	each(s.Machines, kill, start)
	s.mustKeep(late, month-time.Minute)
	s.demand(FullCopies, copiesAre(4, late)())
	s.mustFree(late, month)
}

func TestHoldersThatComeBackBringNoFreedBlobBack(t *testing.T) {
	known.Issue(t, spaceStays)
	for _, labs := range []int{8, 40} {
		t.Run(fmt.Sprint(labs, " labs"), func(t *testing.T) {
			s := storyOf(t, 1, impatient, shape{Campuses: 4})
			s.enrol(labs, whole.Spec{AlwaysOn: true})
			s.Run(30 * time.Second)
			s.openCourses(1, month)
			retired, off, restored := s.lecture(s.courses[0], 200), s.Machines[4], s.Machines[5]
			image := restored.Backup()
			off.Kill() // so it never hears of the release
			s.retireAll(s.courses[0])
			s.Run(month + 3*time.Minute)
			restored.Kill()
			restored.RollBack(image)
			before := s.repaired()
			each([]*whole.Machine{off, restored}, start)
			s.mustFree(retired, month+3*time.Minute)
			if sum := s.blobsByHealth(); s.repaired() != before || sum.Blobs.None > 0 {
				t.Errorf("repair has made %d copies, and health counts %+v", s.repaired()-before, sum.Blobs)
			}
		})
	}
}

func TestARestoreFromBeforeARetirementFreesNothingThatStays(t *testing.T) {
	s := school(t, 12, whole.Spec{})
	c := s.courses[0]
	staying := s.lecture(c, 1)
	holders := staying[0].Holders()
	images := map[*whole.Machine]whole.Image{}
	each(holders[1:], func(m *whole.Machine) { images[m] = m.Backup() })
	s.retire(s.Machines[0], c, func(*whole.Edition) bool { return false })
	s.Run(2 * month)
	each(holders, kill)
	holders[0].Wipe()
	each(holders[1:], func(m *whole.Machine) { m.RollBack(images[m]) })
	each(holders, start)
	s.mustKeep(staying, month*3/4)
	s.Pick(func(m *whole.Machine) bool { return !slices.Contains(holders, m) }).Process.WriteOffAsAdvised(idsOf(holders))
	s.mustKeep(staying, 80*time.Minute)
	if staying[0].Sound < 4 {
		t.Errorf("it has %d copies", staying[0].Sound)
	}
}

func TestARestoreFromBeforeARevertFreesNothingThatStays(t *testing.T) {
	s := school(t, 12, whole.Spec{})
	c := s.courses[0]
	reverted := s.lecture(c, 1)
	s.retireAll(c)
	s.Run(month - 10*time.Second)
	holders, images := reverted[0].Holders(), map[*whole.Machine]whole.Image{}
	each(holders, func(m *whole.Machine) { images[m] = m.Backup() })
	s.publish(s.Machines[0], c, reverted, false)
	s.Run(month)
	each(holders, kill, func(m *whole.Machine) { m.RollBack(images[m]) }, start)
	s.mustKeep(reverted, month*3/4)
	s.Pick(func(m *whole.Machine) bool { return !slices.Contains(holders, m) }).Process.WriteOffAsAdvised(idsOf(holders))
	s.mustKeep(reverted, 2*month)
}

func TestABlobThatIsPutAgainBeyondACutIsNeitherAbsentNorFreedAgain(t *testing.T) {
	known.Issue(t, spaceStays)
	s := school(t, 16, whole.Spec{})
	b := s.lecture(s.courses[0], 1)
	s.retireAll(s.courses[0])
	s.mustFree(b, month+time.Minute)
	heal := s.cutOff(1)
	s.demand(PutsWork, s.Await(serviceTime, func() error { return s.answerOf(s.Machines[1].Put, b[0]) }))
	if err := s.answerOf(s.Machines[0].Get, b[0]); err == nil || errors.Is(err, env.ErrNotFound) || errors.Is(err, env.ErrGone) {
		t.Errorf("beyond the cut a get says: %v", err)
	}
	heal()
	s.Run(2 * month)
	s.demand(GetsWork, errors.Join(s.answerOf(s.Machines[0].Get, b[0]), copiesAre(4, b)()))
	if sum := s.blobsByHealth(); sum.Freed != 0 {
		t.Errorf("health counts %d as freed", sum.Freed)
	}
}

func TestAFullFleetTakesPutsAgainAfterARetirement(t *testing.T) {
	known.Issue(t, spaceStays)
	const perStore = 400
	s := school(t, 10, whole.Spec{StoreSize: perStore * stockedBlob})
	c, retired := s.courses[0], []*whole.Blob(nil)
	put := func(b *whole.Blob, done func(whole.Answer)) { s.Machines[0].PutFor(b, c.nextClaim(), done) }
	for refusals := 0; refusals < 20 && s.Broken == nil; {
		if retired = append(retired, s.NewBlob(stockedBlob)); s.answerOf(put, retired[len(retired)-1]) != nil {
			refusals++
		}
	}
	s.retireAll(c)
	s.mustFree(retired, month+5*time.Minute)
	s.lecture(c, len(retired)*2/3)
}

func TestHalfOfAFleetsBlobsAreFreedUnderChurnWithinTheUpkeep(t *testing.T) {
	known.Issue(t, spaceStays)
	s := storyOf(t, 1, 0, shape{Campuses: 8})
	var worst whole.Minute
	watching := false
	s.WatchUpkeep(func(m *whole.Minute) {
		if watching && m.Rate() > worst.Rate() {
			worst = *m
		}
	})
	s.enrol(40, whole.Spec{AlwaysOn: true})
	s.Run(time.Minute)
	s.enrol(60, whole.Spec{})
	s.Run(time.Minute)
	s.openCourses(2, month)
	retired, kept := s.lecture(s.courses[0], 6000), s.lecture(s.courses[1], 6000)
	s.retireAll(s.courses[0])
	s.Run(month - time.Minute)
	s.Poisson(0.04*100/60, func() {
		s.Pick(func(m *whole.Machine) bool { return m.Running() && !m.AlwaysOn }).Destroy()
		s.enrol(1, whole.Spec{})
	})
	before, began := s.repaired(), s.Now()+time.Minute
	watching = true
	s.mustFree(retired, 10*time.Minute)
	t.Logf("%d copies went in %v, and the busiest minute had %.0f B/s", s.FreedCopies, s.Now()-began, worst.Rate())
	if s.mustKeep(kept, time.Minute); worst.Rate() > upkeep.Limit || s.repaired() != before {
		t.Errorf("%v spent %.0f B/s, on %v, and repair made %d copies", worst.Machine, worst.Rate(), worst.Shares(), s.repaired()-before)
	}
}

func TestAReleaseThatFewKeepersWereShownComesToBeSeenEverywhere(t *testing.T) {
	s := school(t, 60, whole.Spec{})
	c, thief := s.courses[0], s.Machines[9]
	few := s.Keepers()[:3]
	heal := s.Sever(func(from, to *whole.Machine) bool { return from == thief && !slices.Contains(few, to) })
	thief.Process.Release(c.Owner, c.title, tag.ForEver, true)
	s.Run(5 * time.Second)
	heal()
	s.Run(2 * month)
	for _, m := range s.Keepers() {
		var seen freeing.Pending
		m.Ask(func(now peer.Time) {
			m.Process.Storage.Freeing.Pending(now, freeing.Question{Course: c.name()}, func(_ peer.Time, p freeing.Pending, _ error) { seen = p })
		})
		if s.Run(time.Second); len(seen.Retirements) != 1 || seen.Retirements[0].Below != tag.ForEver {
			t.Fatalf("%v is told %+v", m, seen)
		}
	}
}

func TestADeadTagOnABlobThatStaysIsNotCharged(t *testing.T) {
	known.Issue(t, spaceStays)
	s := school(t, 4, whole.Spec{})
	c, payer, other := s.courses[0], s.Machines[0], s.Machines[1]
	shared, alone := s.NewBlob(stockedBlob), s.NewBlob(stockedBlob)
	s.putAll(payer, []*whole.Blob{shared, alone}, c.nextClaim(), func() {})
	s.putAll(other, []*whole.Blob{shared}, tag.Claim{}, func() {})
	s.Run(time.Minute)
	charged := func(m *whole.Machine) int64 {
		return s.Machines[2].Process.Storage.Inventory.Charged(m.ID, false) / stockedBlob
	}
	before := charged(payer)
	s.retireAll(c)
	s.Run(5 * time.Second)
	waiting := charged(payer)
	if s.mustFree([]*whole.Blob{alone}, 2*month); before != 2 || waiting != 1 || charged(payer) != 0 || charged(other) != 1 {
		t.Errorf("it pays for %d blobs, then %d and then %d, and the other for %d", before, waiting, charged(payer), charged(other))
	}
}

func TestACourseIsTaggedWithoutAPutAfterTheNetworkHasGrown(t *testing.T) {
	s := school(t, 8, whole.Spec{})
	c := s.courses[0]
	all := s.lecture(c, 20)
	s.enrol(150, whole.Spec{AlwaysOn: true})
	s.Run(2 * time.Minute)
	s.enrol(1, whole.Spec{}) // which has met none of the holders
	s.Run(10 * time.Second)
	waiting := 1
	s.Machines[len(s.Machines)-1].Tag(all, blobs.Aim{Claim: c.nextClaim(), Unread: true}, func(tagged int) {
		if waiting--; tagged != len(all) {
			t.Errorf("%d of %d blobs were tagged", tagged, len(all))
		}
	})
	s.awaitAnswers(&waiting)
}
