package whole

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/storage/quorum"
)

// listOfSizes makes machines that never run, so many on each campus, and a list of them all.
func listOfSizes(sizes ...int) list {
	w := New(1)
	var c quorum.Config
	for campus, size := range sizes {
		for range size {
			c.Members = append(c.Members, quorum.Member{ID: w.Add(Spec{Campus: campus}).ID})
		}
	}
	return w.listOf(c)
}

func TestSpreadAndMarginAreTheContracts(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		sizes  []int
		margin int
	}{
		{[]int{20}, 0}, {[]int{10, 10}, 0}, {[]int{1, 1, 1}, 0}, {[]int{14, 3, 3}, 0},
		{[]int{2, 1, 1}, 1}, {[]int{3, 3, 3}, 1}, {[]int{9, 9, 2}, 1},
		{[]int{4, 4, 4}, 2}, {[]int{8, 8, 4}, 2},
		{[]int{7, 7, 6}, 3}, {[]int{8, 8, 8}, 3}, {[]int{4, 4, 4, 4, 4}, 3},
	} {
		if l := listOfSizes(c.sizes...); l.margin() != c.margin || l.spread() != (c.margin > 0) {
			t.Errorf("campuses of %v: spread %v, margin %d", c.sizes, l.spread(), l.margin())
		}
	}
}

// The judge is told of an acknowledgement that only the putter's own campus had answered.
func TestAPutThatOneCampusTookAloneIsCondemnedWhereTheKeepersAreSpread(t *testing.T) {
	t.Parallel()
	for campuses, condemned := range map[int]bool{2: false, 3: true} {
		s := newScene(t, campuses)
		s.put()
		putter := s.labs[0].Process
		clear(putter.confirmedAt)
		for _, m := range s.on(0) {
			putter.confirmedAt[m] = s.now
		}
		if s.judgeQuorum(putter, s.blob, s.now); (s.Broken != nil) != condemned {
			t.Errorf("on %d campuses the verdict is %v", campuses, s.Broken)
		}
	}
}

func TestAMarginOfThreeMustBearACampusAndTwoMachines(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		befalls func(*scene)
		borne   bool
	}{
		"a campus and two":         {func(s *scene) { stopAll(append(s.on(0), s.on(1)[:2]...)) }, true},
		"a campus and three":       {func(s *scene) { stopAll(append(s.on(0), s.on(1)[:3]...)) }, false},
		"all restart, and two die": {func(s *scene) { stopAll(s.labs[:2]); restartAll(s.labs[2:]) }, true},
		"all reboot":               {func(s *scene) { s.reboot(s.labs, untouched) }, false},
		"all reboot and are vouched for, and two die": {func(s *scene) {
			stopAll(s.labs[:2])
			s.reboot(s.labs[2:], untouched)
			s.labs[2].Process.Vouch()
		}, true},
	} {
		s := &scene{World: New(1), t: t}
		s.labs = s.enrol(18, 3)
		s.Run(time.Minute)
		lists := s.Lists()
		if c.befalls(s); lists.Margin() != fullMargin || s.MustBear(lists, (*Machine).Running) != c.borne {
			t.Errorf("%s: margin %d, borne %v", name, lists.Margin(), s.MustBear(lists, (*Machine).Running))
		}
	}
}

// The one machine that is left has been paused, and so knows nothing of the retirement.
func TestARetirementCountsAsToldAfterASecond(t *testing.T) {
	t.Parallel()
	s := &scene{World: New(1), t: t}
	s.labs = s.enrol(18, 3)
	s.Run(time.Minute)
	old, ignorant := merged(votes(s.labs, 0)).Current().ConfigID, s.labs[17]
	ignorant.Process.Pause()
	for merged(votes(s.labs[:17], 0)).Knows(old) {
		s.Run(10 * time.Millisecond)
	}
	s.Run(200 * time.Millisecond) // for the disks to sync
	for _, want := range []bool{true, false} {
		lists := s.RetiredUntold(s.Now(), func(m *Machine) bool { return m == ignorant })
		if slices.ContainsFunc(lists, func(l list) bool { return l.id == old }) != want {
			t.Errorf("at %v the list must count as untold: %v", s.Now(), want)
		}
		s.Run(newsTime)
	}
}

// Two of 18 keepers are dead, which the current list must bear. They are a quorum only of a proposal of three.
func TestASmallProposalExcusesAnOrderOnlyIfItIsWaitedFor(t *testing.T) {
	t.Parallel()
	s := &scene{World: New(1), t: t}
	s.labs = s.enrol(18, 3)
	s.Run(time.Minute)
	all := votes(s.labs, 0)
	s.labs[9].Destroy()
	s.labs[10].Destroy()
	for first, excused := range map[int]bool{0: false, 7: false, 8: true} {
		proposal := quorum.Config{ConfigID: quorum.ConfigID{Epoch: merged(all).Newest().Epoch + 1}, Members: quorum.Voters(all[first:][:3])}
		if s.needsOperator(merged(all).With(proposal), s.fates((*Machine).Running)) != excused {
			t.Errorf("with a proposal from keeper %d on, an order must be excused: %v", first, excused)
		}
	}
}

func TestADrainedMachineIsLostOnlyIfARollbackForgetsTheDrain(t *testing.T) {
	t.Parallel()
	for _, imageFirst := range []bool{false, true} {
		s := newScene(t, 1)
		going, other := s.labs[8], s.labs[3]
		image := other.Backup()
		going.Process.Drain()
		if s.Run(30 * time.Second); !imageFirst {
			image = other.Backup()
		}
		going.Destroy()
		s.put()
		s.reboot([]*Machine{other}, func(m *Machine) { m.RollBack(image) })
		if slices.Contains(s.LostDisks(), going.ID) != imageFirst {
			t.Errorf("with an image from before the drain it is lost, and else not: before %v", imageFirst)
		}
	}
}

func TestALossIsExcusedOnlyByThreeDestroyedCopies(t *testing.T) {
	t.Parallel()
	for destroyed, excused := range map[int]bool{2: false, 3: true} {
		s := newScene(t, 3)
		s.put()
		holders := s.blob.Holders()
		for _, m := range holders[destroyed:] {
			m.erase(s.blob) // as a node might, by a way that no other verdict watches
		}
		for _, m := range holders[:destroyed] {
			m.Destroy()
		}
		if (s.Broken == nil) != excused || (s.Excused[AllCopiesDestroyed] == 1) != excused {
			t.Errorf("with %d destroyed the verdict is %v, and excused are %v", destroyed, s.Broken, s.Excused)
		}
	}
}

func TestAPatientWorldRunsOnPastALateCallButNotPastALostOne(t *testing.T) {
	t.Parallel()
	for _, isAnswered := range []bool{true, false} {
		s := newScene(t, 3)
		s.Punctual, s.Patient = true, true
		answer := s.labs[0].call("get", s.NewBlob(1), func(Answer) {})
		if s.Run(time.Minute); s.Broken != nil || len(s.Missed) != 1 || s.Overdue != 1 {
			t.Fatalf("after a minute it has missed %v, and broken %v", s.Missed, s.Broken)
		}
		if isAnswered {
			answer(Answer{})
		}
		if s.Run(never); (s.Broken == nil) != isAnswered || !isAnswered && s.Broken.Promise != OneAnswer {
			t.Errorf("answered: %v; the verdict is %v", isAnswered, s.Broken)
		}
	}
}

func TestASecondAnswerIsUnsafe(t *testing.T) {
	t.Parallel()
	s := newScene(t, 3)
	s.Patient = true
	answer := s.labs[0].call("get", s.NewBlob(1), func(Answer) {})
	answer(Answer{})
	if answer(Answer{}); s.Broken == nil || s.Broken.Promise != OneAnswer {
		t.Errorf("the verdict is %v", s.Broken)
	}
}

// Faults take the other copies in the same instant, so they count as if they still had the tag.
func TestTheLastSoundCopyOfAWantedBlobIsNeverFreed(t *testing.T) {
	t.Parallel()
	s := newScene(t, 3)
	s.put()
	holders := s.blob.Holders()
	for _, m := range holders[1:] {
		m.Destroy()
	}
	holders[0].erase(s.blob)
	if s.judgeFreeing(holders[0], s.blob, true, s.now-longestVouch); s.Broken == nil || s.Broken.Promise != OnlyTheDeadGo {
		t.Errorf("the verdict is %v", s.Broken)
	}
}
