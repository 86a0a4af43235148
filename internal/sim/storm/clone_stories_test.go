package storm

import (
	"errors"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// The clone counts only as an heir. With two dead members that leaves a quorum unheard, until the original speaks.
func TestAMemberIsAskedThoughItsCloneHasHandedOff(t *testing.T) {
	s := story(t, shape{Size: 30, Campuses: 1, AlwaysOn: 1})
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	keepers := s.Keepers()
	listed, original := keepers[1:1+peer.WindowSize], keepers[27]
	span := partition.LedFrom(partition.ID(keepers[0].ID>>48)+1, listed[0].ID)
	old := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}, Open: true, Inherited: 1, Heirs: []uint32{1}}
	cloned := original.Process.Storage.Index.Member
	old.Members = []quorum.Member{cloned, {ID: 1, Campus: cloned.Campus}, {ID: 2, Campus: cloned.Campus}}
	next := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1001}, Open: true}
	for _, m := range listed {
		next.Members = append(next.Members, m.Process.Storage.Index.Member)
	}
	old.Members = append(old.Members, next.Members[:6]...)
	each(append(slices.Clone(listed), original), func(m *whole.Machine) {
		m.Process.Do(func(peer.Time) {
			m.Process.Storage.Index.Amend(span, func(quorum.History) quorum.History { return quorum.Found(old).With(next) })
		})
	})
	s.demand(PutsWork, s.Await(serviceTime, func() error {
		if listed[0].Process.Storage.Index.Vote(span.First).History.Knows(old.ConfigID) {
			return errors.New("the old configuration is not retired")
		}
		return nil
	}))
}

// Storm 132. A keeper that has found its clone will have no heir, so no vouch would make up for its reboot.
// It says so until the lists have its new disk, and then a power cut costs only the vouch.
func TestKeepersThatHaveFoundTheirClonesHoldUpRebootsUntilTheyAreListedAnew(t *testing.T) {
	university(t, 6, 1, func(t *testing.T, s *storm) {
		cloned := slices.Clone(s.Machines[2:])
		for _, m := range cloned {
			m.Twin(true).Destroy()
			learnOfClone(m)
			if m.Process.Storage.Voting() {
				t.Errorf("%v says that it may reboot", m)
			}
		}
		if s.Settled() {
			t.Error("a drill could begin")
		}
		for _, m := range cloned {
			s.awaitVotes(m, serviceTime)
		}
		s.rebootAllAndVouch(nil)
		s.demand(NoOperator, s.Await(serviceTime, func() error { return s.checkUnaidedServiceAt((*whole.Machine).Running) }))
	})
}

// learnOfClone shows a keeper a history that has another run of its disk, and then takes that history back.
func learnOfClone(m *whole.Machine) {
	m.Process.Do(func(peer.Time) {
		index := m.Process.Storage.Index
		clone := index.Member
		clone.Incarnation++
		span := partition.Span{}
		had := index.Vote(span.First).History
		proposal := quorum.Config{ConfigID: quorum.ConfigID{Epoch: had.Newest().Epoch + 1}, Members: []quorum.Member{clone}}
		index.Amend(span, func(h quorum.History) quorum.History { return h.With(proposal) })
		index.Amend(span, func(quorum.History) quorum.History { return had })
	})
}

// While the originals are paused their clones become members. They are guests again once the originals resume, and no lookup finds them.
func TestClonesThatStoodInHandTheirVotesBack(t *testing.T) {
	campuses(t, []int{3, 3, 3}, func(t *testing.T, s *storm) {
		labs, originals := slices.Clone(s.Machines), slices.Clone(s.Machines[3:6])
		each(originals, func(m *whole.Machine) { m.Twin(false).Start() })
		s.Run(15 * time.Second)
		each(originals, pause)
		s.Run(40 * time.Second)
		each(originals, func(m *whole.Machine) { m.Process.Resume() })
		s.Run(whole.RingTime)
		for _, m := range labs {
			if err := s.answerOf(m.Get, s.NewBlob(1)); !errors.Is(err, env.ErrNotFound) {
				t.Fatalf("an absent key gets: %v", err)
			}
		}
	})
}

// The clone's word that it drains, and that it has no copies, would pass for the original's.
func TestALabIsMissedThoughItsCloneHasDrained(t *testing.T) {
	t.Parallel()
	for name, copyDisk := range map[string]bool{"with an empty disk": false, "with a copy of the disk": true} {
		t.Run(name, func(t *testing.T) {
			campuses(t, []int{2, 2, 2}, func(t *testing.T, s *storm) {
				others, original := slices.Clone(s.Machines[:5]), s.Machines[5]
				clone := original.Twin(copyDisk)
				s.mustPut(others, 20)
				clone.Start()
				s.Run(20 * time.Second)
				clone.Process.Drain()
				s.Run(time.Minute)
				if !copyDisk && !clone.Process.Drained() {
					t.Error("the clone's drain does not end")
				}
				clone.Destroy()
				s.Run(20 * time.Second)
				original.Destroy()
				s.Run(30 * time.Second)
				for _, m := range others {
					if m.Process.Storage.Labs.IsLeaving(original.ID) || !slices.Contains(m.Process.Storage.Missing(), original.ID) {
						t.Errorf("%v does not miss %v", m, original)
					}
				}
			})
		})
	}
}
