package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// See journal/bugs/a-doubt-kept-a-proposal-from-being-outbid.md.
func TestALeaderStopsWaitingForALaptopThatTellsOfAProposalFromBehindACut(t *testing.T) {
	laptopReturnsAfterReboots(t, propose)
}

func TestALeaderStopsWaitingForALaptopThatReturnsFromBehindACut(t *testing.T) {
	laptopReturnsAfterReboots(t, func(*whole.Machine, []*whole.Machine) {})
}

// laptopReturnsAfterReboots has a quorum of a list reboot while its one laptop is cut off, so that the list
// cannot end without that laptop's word. By the heal there are so many labs that no laptop keeps.
func laptopReturnsAfterReboots(t *testing.T, behindTheCut func(laptop *whole.Machine, others []*whole.Machine)) {
	s := story(t, shape{Size: 11, Campuses: 1, AlwaysOn: 1})
	laptop := s.enrol(1, whole.Spec{})[0]
	s.Run(time.Minute)
	s.awaitVotes(laptop, serviceTime)
	heal := s.Sever(func(from, to *whole.Machine) bool { return (from == laptop) != (to == laptop) })
	s.reboot(s.Machines[:5])
	s.enrol(7, whole.Spec{AlwaysOn: true})
	s.Run(30 * time.Second)
	others := s.enrol(8, whole.Spec{})
	s.Run(30 * time.Second)
	if !slices.Contains(s.Missing(), laptop.ID) {
		t.Fatal("no list waits for the laptop")
	}
	behindTheCut(laptop, others)
	heal()
	s.demand(OneRing, s.Await(whole.RingTime, s.CheckRing))
	complaint := s.Await(serviceTime, s.checkService)
	if complaint != nil && s.Broken == nil && slices.Contains(s.Missing(), laptop.ID) {
		t.Fatalf("the laptop runs, and is listed as missing: %v", complaint)
	}
	s.demand(PutsWork, complaint)
}

// propose leaves a machine with a proposal of itself and some others, which nobody else has heard of.
func propose(m *whole.Machine, others []*whole.Machine) {
	index := m.Process.Storage.Index
	members := []quorum.Member{index.Member}
	each(others, func(other *whole.Machine) { members = append(members, other.Process.Storage.Index.Member) })
	m.Process.Do(func(peer.Time) {
		index.Amend(partition.Everything, func(h quorum.History) quorum.History {
			return h.With(quorum.Config{ConfigID: quorum.ConfigID{Epoch: h.Newest().Epoch + 1, Nonce: 1, Line: 1}, Members: members})
		})
	})
}

// See journal/bugs/a-rebooted-laptop-waited-twice-for-its-votes.md.
func TestALaptopThatRebootsWhileLeadersHaveNoRoomHasItsVotesInTime(t *testing.T) {
	laptopRebootsAmongLaptops(t, (*storm).leaveNoRoomForRoutine)
}

func TestALaptopThatRebootsAmongLaptopsHasItsVotesInTime(t *testing.T) {
	laptopRebootsAmongLaptops(t, func(*storm, *whole.Machine) {})
}

// laptopRebootsAmongLaptops has lists that are full without the laptop, and too few labs to spare it.
func laptopRebootsAmongLaptops(t *testing.T, burden func(*storm, *whole.Machine)) {
	const (
		worst       = 2 * time.Minute   // what docs/known-issues.md tells a script to wait
		onceItKeeps = 3 * budget.Settle // work for which votes wait is put off for one at most
	)
	s := story(t, shape{Size: 4, Campuses: 1, AlwaysOn: 1})
	laptop := s.enrol(28, whole.Spec{})[27]
	s.Run(3 * time.Minute)
	if !slices.Contains(s.Keepers(), laptop) {
		t.Fatal("the laptop is no keeper")
	}
	each(s.Machines[:len(s.Machines)-1], func(m *whole.Machine) { burden(s, m) })
	s.reboot([]*whole.Machine{laptop})
	rebooted := s.Now()
	for !slices.Contains(s.Keepers(), laptop) && s.Now() < rebooted+worst && s.Broken == nil {
		s.Run(time.Second)
	}
	keeps := s.Now()
	s.awaitVotes(laptop, rebooted+worst-keeps)
	if s.Now() > min(rebooted+serviceTime, keeps+onceItKeeps) && s.Broken == nil {
		t.Errorf("the laptop had its votes only after %v, though it kept again after %v", s.Now()-rebooted, keeps-rebooted)
	}
}

// leaveNoRoomForRoutine keeps a machine's upkeep as high as it is in the minute after a large write-off.
func (s *storm) leaveNoRoomForRoutine(m *whole.Machine) {
	p := m.Process
	p.Do(func(now peer.Time) { p.Ceiling.Charge(now, max(0, p.Ceiling.Room(now, upkeep.Absence))) })
	s.After(time.Second, func() { s.leaveNoRoomForRoutine(m) })
}
