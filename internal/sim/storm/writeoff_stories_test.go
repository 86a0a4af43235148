package storm

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// A keeper with keys that its leaders lack must search theirs, finds nothing, and says "catching up" until it has done.
func TestAWriteOffWaitsForNoFollowersBudget(t *testing.T) {
	s := story(t, shape{Size: 12, Campuses: 1, AlwaysOn: 1})
	learn := func(m *whole.Machine, from, to uint64) {
		m.Process.Do(func(now peer.Time) {
			for i := from; i < to; i++ {
				m.Process.Storage.Index.Learn(now, 0, budget.Writes, keyindex.Record{Key: blob.KeyOf(binary.AppendUvarint(nil, i))})
			}
		})
	}
	each(s.Machines, func(m *whole.Machine) { learn(m, 0, 40_000) })
	each(s.Machines[8:], (*whole.Machine).Destroy)
	s.Run(30 * time.Second)

	slow := s.Machines[0]
	var spend func()
	spend = func() {
		ceiling := slow.Process.Ceiling
		slow.Process.Do(func(now peer.Time) { ceiling.Charge(now, max(0, ceiling.Room(now, upkeep.Holders))) })
		s.After(time.Second, spend)
	}
	spend()
	learn(slow, 40_000, 42_000)
	s.Run(70 * time.Second)
	if s.checkService() == nil {
		t.Fatal("there is no doubt")
	}
	s.OrderWriteOff()
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
}

// Only a laptop that keeps no more still has the list of keepers, and it tells nobody until an order comes.
// So nobody knew that the list also waits for two machines that run, with emptied disks.
func TestOneWriteOffNamesTheEmptiedKeepersOfAListThatOnlyALaptopKnows(t *testing.T) {
	university(t, 3, 2, func(t *testing.T, s *storm) {
		laptop := s.enrol(1, whole.Spec{})[0]
		s.Run(30 * time.Second)
		labs := slices.Concat(s.Machines[:3], s.enrol(13, whole.Spec{AlwaysOn: true}))
		s.Run(2 * time.Minute)
		each(labs[2:], destroy)
		each(labs[:2], kill, wipe, start)
		s.enrol(14, whole.Spec{AlwaysOn: true})
		s.Run(serviceTime)
		if slices.Contains(s.Keepers(), laptop) || s.HistoryIsLost() {
			t.Fatal("the laptop should have a history, and be no keeper")
		}
		named := s.Missing()
		s.OrderWriteOff()
		if s.Await(serviceTime, s.checkService) == nil {
			return
		}
		left := slices.DeleteFunc(idsOf(labs), func(id ring.ID) bool { return slices.Contains(named, id) })
		s.OrderWriteOff()
		if s.demand(PutsWork, s.Await(serviceTime, s.checkService)); s.Broken == nil {
			t.Errorf("the first order left out %d machines, and puts waited for a second", len(left))
		}
	})
}

// One keeper gave up a list that the others went on to retire by its members' own word. They take its gap for a forgery.
func TestAKeeperThatAloneHasAWriteOffsGapGetsItsVotesBack(t *testing.T) {
	t.Parallel()
	for _, layout := range [][]int{{3}, {4}, {4, 4, 4}, {9, 9, 9}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			campuses(t, layout, func(t *testing.T, s *storm) {
				s.Machines[0].Process.WriteOff(idsOf(s.Machines))
				s.Run(time.Minute)
				lone := s.Machines[len(s.Machines)-1]
				giveGap(lone)
				s.Run(10 * time.Second)
				// It leads some partitions, so the others' votes wait for changes that it must bring about.
				s.rebootInTurn([]*whole.Machine{lone, s.Machines[0], s.Machines[1], lone}, serviceTime)
				s.mustPut(s.Machines, 20)
			})
		})
	}
}

// The others take the rogue's proposals and hand-offs through several changes of keepers, and never its gap.
func TestAForgedGapDoesNotSpreadWithItsForgersVotes(t *testing.T) {
	campuses(t, []int{4, 4, 4}, func(t *testing.T, s *storm) {
		s.Machines[0].Process.WriteOff(idsOf(s.Machines[:1]))
		s.Run(time.Minute)
		rogue := s.Machines[11]
		giveGap(rogue)
		s.rebootInTurn([]*whole.Machine{rogue, s.Machines[0], s.Machines[1], rogue}, serviceTime)
		s.Expel(rogue)
		s.Run(time.Minute)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

func giveGap(m *whole.Machine) {
	m.Process.Do(func(peer.Time) {
		m.Process.Storage.Index.Amend(partition.Everything, quorum.History{WrittenOff: true}.Merge)
	})
}

// Storms 53002976 and 53004272. Lists that were dated after a lost order would wait for the machines that it names, once it came back.
func TestAVouchThatBringsBackALostWriteOffLeavesNoDoubt(t *testing.T) {
	s := story(t, shape{Size: 12, Campuses: 3, AlwaysOn: 1})
	desk := s.Machines[11]
	image := desk.Backup()
	heal := s.Sever(func(from, to *whole.Machine) bool { return (from == desk) != (to == desk) })
	desk.Process.WriteOff(idsOf(s.Machines[:8]))
	s.Run(time.Second)
	desk.CutPower()
	desk.PutBack(image)
	heal()
	desk.Start()
	s.Run(5 * time.Second)
	desk.Process.WriteOff([]ring.ID{desk.ID})
	s.Run(time.Minute)
	s.rebootAllAndVouch(nil)
	s.demand(NoOperator, s.Await(serviceTime, s.checkUnaidedService))
}
