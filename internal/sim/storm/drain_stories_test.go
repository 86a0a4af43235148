package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// A node that is being cut off may make a proposal that nobody else hears of, and so nobody can confirm.
func TestADrainEndsDespiteAProposalThatNobodyBelieves(t *testing.T) {
	s := story(t, shape{Size: 8, Campuses: 3, AlwaysOn: 1})
	going := s.Machines[7]
	lone := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}}
	for _, m := range s.Machines[5:] {
		lone.Members = append(lone.Members, m.Process.Storage.Index.Member)
	}
	going.Process.Do(func(peer.Time) { going.Process.Storage.Role.Resting = true }) // a leader is taken on its word
	s.Run(30 * time.Second)
	going.Process.Do(func(peer.Time) {
		going.Process.Storage.Index.Amend(partition.Everything, func(h quorum.History) quorum.History { return h.With(lone) })
	})
	s.drainAll([]*whole.Machine{going})
	s.demand(PutsWork, s.checkService())
}

// Those who are away may have made a proposal with the draining machine in it. It cannot know until they are back.
// They are on all three campuses, or they would be no quorum and leave no doubt.
func TestADrainWaitsWhileAnOldListIsInDoubt(t *testing.T) {
	campuses(t, []int{4, 4, 4}, func(t *testing.T, s *storm) {
		away := slices.Clone(s.Machines[7:])
		each(away, shutDown)
		s.Run(30 * time.Second)
		newcomer := s.enrol(1, whole.Spec{AlwaysOn: true})[0]
		s.Run(30 * time.Second)
		newcomer.Process.Drain()
		if s.Run(time.Minute); newcomer.Process.Drained() {
			t.Fatal("it calls itself drained")
		}
		each(away, start)
		s.drainAll([]*whole.Machine{newcomer})
	})
}

// If only a leader knew that it has handed off, the loss of that one would turn the drained machine into a dead one.
// The last members to reply are often told anyway, but not if the leader still has the old list for other partitions.
func TestADrainedMachineIsNotMissedWithoutItsLeader(t *testing.T) {
	s := story(t, shape{Size: 32, Campuses: 4, AlwaysOn: 1})
	s.Run(70 * time.Second)
	// The copy that is planted below must not outrank that partition's true list, or the judge would take it for real.
	epoch := func(m *whole.Machine) uint32 {
		return m.Process.Storage.Index.Vote(partition.At(m.ID)).History.Current().Epoch
	}
	keepers := s.Keepers()
	for epoch(keepers[1]) > epoch(keepers[2]) {
		keepers = append(keepers[1:], keepers[0])
	}
	leader, going := keepers[1], keepers[24]
	led, member := partition.At(leader.ID), going.Process.Storage.Index.Member
	index, other := leader.Process.Storage.Index, partition.At(keepers[2].ID)
	successor := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}, Members: []quorum.Member{{ID: 1}, {ID: 2}, {ID: 3}}, Open: true}
	index.Amend(partition.Span{First: other, Last: other}, func(quorum.History) quorum.History { return index.Vote(led).History.With(successor) })
	s.drainAll([]*whole.Machine{going})
	told := func(m *whole.Machine) bool {
		return m.Campus != leader.Campus && !m.Process.Storage.Index.Vote(led).History.Awaits(member)
	}
	if !slices.ContainsFunc(keepers[2:24], told) {
		t.Errorf("all the members off their leader's campus still wait for %v", going)
	}
}

// No leader believes the one that has the proposal, and without it and the draining machine only three are left.
func TestADrainEndsInASmallFleetDespiteAnothersProposalThatNobodyBelieves(t *testing.T) {
	university(t, 5, 1, func(t *testing.T, s *storm) {
		keepers := s.Keepers()
		going, teller := keepers[0], keepers[1]
		lone := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}}
		for _, m := range keepers[1:4] {
			lone.Members = append(lone.Members, m.Process.Storage.Index.Member)
		}
		led := partition.At(keepers[4].ID)
		teller.Process.Do(func(peer.Time) {
			teller.Process.Storage.Index.Amend(partition.Span{First: led, Last: led}, func(h quorum.History) quorum.History { return h.With(lone) })
		})
		s.drainAll([]*whole.Machine{going})
		s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	})
}

// A sick disk is the usual reason to drain, and a machine may be carried to an office first.
func TestADrainEndsOnAGuestAndWithAJournalThatFails(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*whole.Machine){
		"guest":   func(m *whole.Machine) { m.ShutDown(); m.Guest = true; m.Move(); m.Start() },
		"journal": func(m *whole.Machine) { m.DiskFails = true },
	} {
		t.Run(name, func(t *testing.T) {
			university(t, 8, 3, func(t *testing.T, s *storm) {
				going := s.Machines[5]
				s.mustPut(s.Machines, 20)
				befall(going)
				s.Run(10 * time.Second)
				s.mustPut(s.Machines[:5], 20)
				s.Run(20 * time.Second)
				s.drainAll([]*whole.Machine{going})
				s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			})
		})
	}
}

// Four are dead, so the old list cannot be retired without a hand-off that the fifth cannot put on its disk.
func TestADrainWaitsForAHandOffThatItsJournalCannotTake(t *testing.T) {
	campuses(t, []int{14}, func(t *testing.T, s *storm) {
		going := s.Machines[9]
		going.DiskFails = true
		each(s.Machines[10:], destroy)
		going.Process.Drain()
		if s.Run(2 * time.Minute); going.Process.Drained() {
			t.Fatal("it calls itself drained")
		}
		going.DiskFails = false
		s.drainAll([]*whole.Machine{going})
		s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	})
}

func (s *storm) mustBeMissed(want bool, gone *whole.Machine, by []*whole.Machine) {
	s.Run(30 * time.Second)
	for _, m := range by {
		if missed := slices.Contains(m.Process.Storage.Missing(), gone.ID); missed != want {
			s.Break(whole.FreeDrain, "%v lists %v as missing: %v", m, gone, missed)
		}
	}
}

func TestKeepersListNoDrainedMachineAsMissing(t *testing.T) {
	university(t, 8, 3, func(t *testing.T, s *storm) {
		staying, drained, undone := s.Machines[:6], s.Machines[6], s.Machines[7]
		undone.Process.Drain()
		s.drainAll([]*whole.Machine{drained})
		s.mustBeMissed(false, drained, staying)
		s.reboot([]*whole.Machine{undone})
		s.Run(30 * time.Second)
		undone.Destroy()
		s.mustBeMissed(true, undone, staying)
	})
}

// A disk that is out of sight keeps its drain from ending. It has handed its votes over, so no list waits for it.
func TestKeepersListALabThatDiedInItsDrainAsMissing(t *testing.T) {
	university(t, 9, 3, func(t *testing.T, s *storm) {
		s.mustPut(s.Machines, 20)
		staying, going := s.Machines[:8], s.Machines[8]
		going.Process.Storage.Health.MayHoldMore = func() bool { return true }
		going.Process.Drain()
		s.Run(2 * time.Minute)
		s.mustBeMissed(false, going, staying)
		going.Destroy()
		s.Run(time.Minute)
		s.mustBeMissed(true, going, staying)
	})
}

// Among thirty labs, some keepers have old histories that still name it.
func TestALaptopListsNoDrainedMachineAsMissing(t *testing.T) {
	t.Parallel()
	for _, labs := range []int{8, 30} {
		t.Run(fmt.Sprint(labs), func(t *testing.T) {
			university(t, labs, 3, func(t *testing.T, s *storm) {
				laptops, drained := s.enrol(6, whole.Spec{Reader: true}), s.Machines[7]
				s.Run(10 * time.Second)
				s.drainAll([]*whole.Machine{drained})
				s.Run(time.Minute)
				if s.mustBeMissed(false, drained, s.Members()); labs == 8 {
					s.Machines[6].Destroy()
					s.mustBeMissed(true, s.Machines[6], laptops)
				}
			})
		})
	}
}

// The others have all restarted since it was retired, so they tell it no keys.
func TestAMachineThatAllHaveForgottenCanStillDrain(t *testing.T) {
	s := story(t, shape{Size: 12, Campuses: 3, AlwaysOn: 1})
	forgotten, rest := s.Machines[11], slices.Clone(s.Machines[:11])
	blobs := s.mustPut(s.Machines, 20)
	forgotten.ShutDown()
	s.Run(3 * time.Minute)
	blobs = append(blobs, s.mustPut(rest, 100)...)
	for _, m := range rest {
		m.ShutDown()
		m.Start()
		s.Run(30 * time.Second)
	}
	forgotten.Start()
	s.drainAll([]*whole.Machine{forgotten})
	s.neverDenied(blobs, 10*time.Second)
}

// With a margin of 1, the lost campus and the drained machine are a quorum of the list that it has left.
func TestADrainedMachineIsNotMissedWhenACampusIsLost(t *testing.T) {
	campuses(t, []int{7, 4, 1}, func(t *testing.T, s *storm) {
		s.mustPut(s.Machines, 20)
		drained := s.onCampus(1)[3]
		s.drainAll([]*whole.Machine{drained})
		if s.Run(5 * time.Second); slices.Contains(s.Missing(), drained.ID) {
			t.Error("some keeper still waits for the drained machine")
		}
		each(s.onCampus(0), destroy)
		s.Run(serviceTime)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// One keeper of four has resigned, and only it and a leader know of a proposal that names it.
// The other two do not believe them, and are too few for a list that would outbid it.
func TestADrainThatLeavesThreeKeepersEndsDespiteAProposalThatNobodyBelieves(t *testing.T) {
	university(t, 4, 1, func(t *testing.T, s *storm) {
		keepers := s.byRank()
		leader, going := keepers[0], keepers[3]
		proposal := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}}
		each(keepers, func(m *whole.Machine) { proposal.Members = append(proposal.Members, m.Process.Storage.Index.Member) })
		going.Process.Do(func(peer.Time) { going.Process.Storage.Role.Resting = true })
		s.Run(time.Minute)
		proposeAt(leader, partition.At(leader.ID), proposal)
		s.Run(time.Minute)
		proposeAt(going, partition.At(leader.ID), proposal)
		s.drainAll([]*whole.Machine{going})
		s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	})
}

// The one that is not believed is new to the list, and is to take the place of the one that drains.
func TestADrainEndsThoughItsOnlyReplacementIsNotBelieved(t *testing.T) {
	university(t, 4, 1, func(t *testing.T, s *storm) {
		keepers := s.Keepers()
		going, teller := keepers[2], keepers[3]
		teller.Process.Do(func(peer.Time) { teller.Process.Storage.Role.Resting = true })
		s.Run(time.Minute)
		proposal := s.Ghosts(1000).Newest()
		proposal.Open = false
		proposeAt(teller, partition.At(keepers[0].ID), proposal)
		teller.Process.Do(func(peer.Time) { teller.Process.Storage.Role.Resting = false })
		s.drainAll([]*whole.Machine{going})
		s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	})
}

// proposeAt enters a proposal on one machine alone.
func proposeAt(m *whole.Machine, p partition.ID, proposal quorum.Config) {
	m.Process.Do(func(peer.Time) {
		m.Process.Storage.Index.Amend(partition.Span{First: p, Last: p}, func(h quorum.History) quorum.History { return h.With(proposal) })
	})
}

// The faults of that storm. Disks that fail now and then leave proposals of which only some keepers have heard.
func TestADrainThatLeavesThreeKeepersEndsAfterDisksHaveFailed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, impatient, shape{Size: 4, Campuses: 1})
			s.Loss = 0.01
			for range 10 {
				s.failDisks()
				s.putSome(5)
				s.Run(s.Between(0, 20*time.Second))
			}
			s.endFaults()
			s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
			s.retireOne()
		})
	}
}

func TestADrainEndsOnAVolumeThatTakesNoWrite(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Campuses: 3})
	sick := s.enrol(6, whole.Spec{AlwaysOn: true})[4]
	s.Run(15 * time.Second)
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	s.mustPut(s.Machines, 20)
	s.Run(10 * time.Second)
	sick.DiskFails = true
	sick.Process.Drain()
	if s.Run(2 * time.Minute); sick.Process.Storage.Inventory.Len() > 0 {
		t.Error("it has not handed its copies over")
	} else if !sick.Process.Drained() {
		t.Error("the drain does not end")
	}
}

// Storm 52000582. Holders compared surplus copies for minutes, which is routine, as it is to drop one dead laptop from a full list.
func TestADrainDoesNotWaitBehindRoutineUpkeep(t *testing.T) {
	s := story(t, shape{Size: 28, Campuses: 3})
	s.Run(time.Minute)
	busy := s.Machines[1].Process
	s.Poisson(20, func() {
		busy.Do(func(now peer.Time) { busy.Ceiling.Charge(now, max(0, busy.Ceiling.Room(now, upkeep.Routine)+5000)) })
	})
	s.Run(time.Minute)
	s.drainAll(s.Machines[5:6])
}

func TestKeepersThatWereCutOffFromADrainComeToListNoDrainedMachineAsMissing(t *testing.T) {
	university(t, 9, 3, func(t *testing.T, s *storm) {
		s.mustPut(s.Machines, 20)
		m, heal := s.cutOffACampus()
		drained := s.Select(func(other *whole.Machine) bool { return other.Campus != m.Campus })[0]
		s.drainAll([]*whole.Machine{drained})
		drained.Destroy()
		heal()
		s.Run(time.Minute)
		s.mustBeMissed(false, drained, s.Keepers())
	})
}
