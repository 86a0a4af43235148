package storm

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// overrule has a keeper claim that one configuration has retired all others.
func overrule(rogue *whole.Machine, pick func(quorum.History) quorum.Config) {
	rogue.Process.Do(func(peer.Time) {
		rogue.Process.Storage.Index.Amend(partition.Everything, func(h quorum.History) quorum.History {
			forged := quorum.Found(pick(h))
			forged.Founding = h.Founding
			return forged
		})
	})
}

// mustOutlastRogue demands what holds although a keeper lies, which can mislead its own side of a cut. The other side
// denies nothing, and once the cut has healed and the rogue is expelled, everybody serves what was put there.
func (s *storm) mustOutlastRogue(t *testing.T, rogue *whole.Machine, far []*whole.Machine, blobs []*whole.Blob) {
	s.denyNothing(t, far, blobs)
	s.Run(2 * time.Minute)
	s.end(s.undo[0])
	s.Expel(rogue)
	s.denyNothing(t, far, blobs)
	s.Run(whole.RingTime / 2)
	for _, m := range s.Members() {
		for _, b := range blobs {
			s.demand(GetsWork, s.answerOf(m.Get, b))
		}
	}
}

// Both sides of a cut take puts. One keeper then claims that the far side has handed off.
func TestARogueKeeperBehindACutMisleadsOnlyItsSideUntilItHeals(t *testing.T) {
	university(t, 13, 3, func(t *testing.T, s *storm) {
		near, far := s.Machines[:6], s.Machines[6:]
		s.isolate(near, time.Hour)
		s.Run(time.Minute)
		blobs := s.mustPut(far, 20)
		overrule(near[5], quorum.History.Current)
		s.mustOutlastRogue(t, near[5], far, blobs)
	})
}

// It claims so as the cut begins, while the others still take the far side to be there.
func TestARogueKeeperThatSeesACutFirstMisleadsOnlyItsSideUntilItHeals(t *testing.T) {
	university(t, 13, 3, func(t *testing.T, s *storm) {
		near, far := s.Machines[:6], s.Machines[6:]
		forged := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 100, Nonce: 1, Line: 1}}
		each(near, func(m *whole.Machine) { forged.Members = append(forged.Members, m.Process.Storage.Index.Member) })
		s.isolate(near, time.Hour)
		overrule(near[5], func(quorum.History) quorum.Config { return forged })
		for _, victim := range near[:5] {
			for _, own := range victim.Process.Storage.Role.Ranges() {
				near[5].Process.ForgeReport(victim, own.Span, quorum.Found(forged))
			}
		}
		s.Run(time.Minute)
		s.mustOutlastRogue(t, near[5], far, s.mustPut(far, 20))
	})
}

// expectDenials asks honest nodes for absent keys.
func (s *storm) expectDenials(t *testing.T) {
	t.Helper()
	const asked = 100
	doubts := 0
	for range asked {
		if !errors.Is(s.answerOf(s.Pick((*whole.Machine).Serving).Get, s.NewBlob(0)), env.ErrNotFound) {
			doubts++
		}
	}
	if s.Broken == nil && doubts > 0 {
		t.Errorf("%d of %d absent keys get no 404", doubts, asked)
	}
}

func TestOneKeeperCannotStopThe404s(t *testing.T) {
	known.Issue(t, `absent keys get no 404`)
	s := story(t, shape{Size: 35, Campuses: 5, AlwaysOn: 1})
	s.Run(20 * time.Second)
	s.Machines[34].Conduct = whole.Sabotages
	s.Run(40 * time.Second)
	s.expectDenials(t)
}

// Its ballots are all that it has forged, and they go with it.
func TestThe404sAreBackOnceAKeeperThatStoppedThemIsRevoked(t *testing.T) {
	s := story(t, shape{Size: 35, Campuses: 5, AlwaysOn: 1})
	s.Run(20 * time.Second)
	s.Machines[34].Conduct = whole.Sabotages
	s.Run(40 * time.Second)
	s.Expel(s.Machines[34])
	s.Run(20 * time.Second)
	s.expectDenials(t)
}

// tellOfGhosts has a rogue tell some keepers of ghosts, so many times.
func (s *storm) tellOfGhosts(rogue *whole.Machine, victims []*whole.Machine, epoch uint32, times int, gap time.Duration) {
	for range times {
		s.Run(gap)
		for _, victim := range victims {
			for _, own := range victim.Process.Storage.Role.Ranges() {
				rogue.Process.ForgeReport(victim, own.Span, s.Ghosts(epoch))
			}
		}
	}
}

// The others have just started, and have met too few keepers to tell ghosts from members that are cut off.
// So many reboots need a vouch, forger or none. Restarts do not.
func TestAForgeryThatNobodyCouldJudgeEndsWithItsForger(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		keepers, times int
		epoch          uint32
		reboots        bool
	}{{6, 20, 1000, true}, {6, 20, 1000, false}, {6, 300, 1_000_000, true}, {6, 300, 1_000_000, false}, {30, 50, 1_000_000, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := story(t, shape{Size: c.keepers, Campuses: 3, AlwaysOn: 1})
			honest, rogue := s.Machines[:c.keepers-1], s.Machines[c.keepers-1]
			if c.reboots {
				s.reboot(honest)
			} else {
				each(honest, (*whole.Machine).Kill, (*whole.Machine).Start)
			}
			s.tellOfGhosts(rogue, honest, c.epoch, c.times, 200*time.Millisecond)
			if s.Expel(rogue); c.reboots {
				honest[0].Process.Vouch()
			}
			s.Run(2 * time.Minute)
			s.expectDenials(t)
		})
	}
}

// A newcomer has no history to keep to. The rogue is the first to speak to it, and of an epoch that is too high to be outbid.
func TestAForgeryThatANewcomerTookEndsWithItsForger(t *testing.T) {
	t.Parallel()
	for _, keepers := range []int{6, 20, 30} {
		t.Run(fmt.Sprint(keepers), func(t *testing.T) {
			s := story(t, shape{Size: keepers, Campuses: 3, AlwaysOn: 1})
			s.addMachines(3)
			s.tellOfGhosts(s.Machines[keepers-1], s.Machines[keepers:], 1_000_000, 300, 10*time.Millisecond)
			s.tellOfGhosts(s.Machines[keepers-1], s.Machines[keepers:], 1_000_000, 40, time.Second)
			s.Expel(s.Machines[keepers-1])
			s.Run(2 * time.Minute)
			s.expectDenials(t)
		})
	}
}

// Most keepers are off, so nobody's history is sound. They come back once the rogue has been revoked.
func TestAForgeryAfterAMassFailureEndsWithItsForger(t *testing.T) {
	s := story(t, shape{Size: 12, Campuses: 3, AlwaysOn: 1})
	rogue, awake, off := s.Machines[0], s.Machines[1:4], s.Machines[4:]
	each(off, kill)
	s.Run(time.Minute)
	s.tellOfGhosts(rogue, awake, 1_000_000, 30, time.Second)
	s.Expel(rogue)
	each(off, start)
	s.Run(2 * time.Minute)
	s.expectDenials(t)
}

// The forged list is of the rogue and two real keepers that never come back. An honest list that they made just before they died looks the same.
func TestAListOfDeadKeepersThatIsForgedAfterAMassFailureEndsWithItsForger(t *testing.T) {
	known.Issue(t, `absent keys get no 404`)
	s := story(t, shape{Size: 12, Campuses: 3, AlwaysOn: 1})
	rogue, dead, awake, off := s.Machines[0], s.Machines[1:3], s.Machines[3:6], s.Machines[6:]
	list := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1_000_000}}
	each(s.Machines[:3], func(m *whole.Machine) { list.Members = append(list.Members, m.Process.Storage.Index.Member) })
	forged := quorum.Found(list)
	each(dead, destroy)
	each(off, kill)
	s.Run(time.Minute)
	for range 30 {
		s.Run(time.Second)
		each(awake, func(victim *whole.Machine) { rogue.Process.ForgeReport(victim, partition.Everything, forged) })
	}
	s.Expel(rogue)
	each(off, start)
	s.Run(2 * time.Minute)
	s.expectDenials(t)
}

// The victim's history waits for keepers that are gone, so it may need a stranger's.
// All of its witnesses are in view, and none answers in time.
func TestTimeOutsConfirmNoForgery(t *testing.T) {
	const epoch = 1_000_000
	s := story(t, shape{Size: 9, Campuses: 3, AlwaysOn: 1})
	ranked := s.byRank()
	rogue, victim, witnesses := ranked[0], ranked[1], ranked[2:]
	each(witnesses, func(m *whole.Machine) { m.Process.Pause() })
	index := victim.Process.Storage.Index
	victim.Process.Do(func(peer.Time) {
		index.Amend(partition.Everything, func(h quorum.History) quorum.History {
			proposal := s.Ghosts(h.Newest().Epoch + 1).Newest()
			proposal.Open = false
			return h.With(proposal)
		})
	})
	s.tellOfGhosts(rogue, ranked[1:2], epoch, 1, 0)
	s.Run(20 * time.Second)
	for _, run := range index.In(partition.Everything) {
		if run.Value.History.Newest().Epoch >= epoch {
			t.Fatal("it has taken the forgery")
		}
	}
}

func TestWhateverAKeeperHasDoneEndsWithItsRevocation(t *testing.T) {
	t.Parallel()
	for conduct := whole.Honest + 1; conduct < whole.Conducts; conduct++ {
		t.Run(conduct.String(), func(t *testing.T) {
			s := story(t, shape{Size: 12, Campuses: 4, AlwaysOn: 1})
			blobs, honest, rogue := s.stocked(40), s.Machines[:11], s.Machines[11]
			rogue.Conduct = conduct
			s.Run(time.Minute)
			s.Expel(rogue)
			s.Run(time.Minute)
			for i, b := range append(blobs, s.mustPut(honest, 20)...) {
				s.demand(GetsWork, s.answerOf(honest[i%len(honest)].Get, b))
			}
			if short := s.shortOfFour(); short > 0 {
				t.Errorf("%d blobs lack a fourth copy", short)
			}
			s.expectDenials(t)
		})
	}
}
