package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/reconfig"
	"driftwood/internal/upkeep"
)

// After a cut, keepers can obey a write-off that is older than the date of their list, which then takes no notice of it.
func storyOfALateOrder(t *testing.T) (s *storm, named []*whole.Machine) {
	s = story(t, shape{Size: 12, Campuses: 3, AlwaysOn: 1})
	s.Run(time.Minute)
	tellOfWriteOff := func(named *whole.Machine, issued time.Time) {
		each(s.Machines, func(m *whole.Machine) {
			m.Process.Do(func(now peer.Time) { m.Process.Storage.WriteOff(now, named.ID, issued) })
		})
	}
	later := s.Calendar()
	tellOfWriteOff(s.Machines[11], later)
	s.Run(time.Minute)
	each(s.Machines[:5], func(m *whole.Machine) { tellOfWriteOff(m, later.Add(-time.Second)) })
	return s, s.Machines[:5]
}

// Those that are in some earlier list too draw new disks, of which the leaders of their other lists have no order.
func storyOfHeirless(t *testing.T) (*storm, []*whole.Machine) {
	s, heirless := storyOfALateOrder(t)
	each(heirless, func(m *whole.Machine) {
		m.Process.Do(func(peer.Time) { m.Process.Storage.Index.Resign(s.Calendar().UnixMilli()) })
	})
	return s, heirless
}

func TestKeepersThatHaveGivenUpTheirHeirsAreListedAnewThoughThereIsNoRoom(t *testing.T) {
	s, heirless := storyOfHeirless(t)
	for range 20 {
		each(s.Machines, func(m *whole.Machine) {
			p := m.Process
			p.Do(func(now peer.Time) { p.Ceiling.Charge(now, max(0, p.Ceiling.Room(now, upkeep.Puts))) })
		})
		s.Run(time.Second)
	}
	mustHaveHeirs(t, heirless)
}

// Storm 52201442. Until then, a power cut would cost a write-off.
func TestKeepersThatHaveGivenUpTheirHeirsAreListedAnewBeforeTheListIsStill(t *testing.T) {
	s, heirless := storyOfHeirless(t)
	s.newcomer()
	s.Run(reconfig.DefaultWaits().Still)
	mustHaveHeirs(t, heirless)
}

// See journal/bugs/three-limits-of-a-history.md.
func TestAPowerCutJustAfterKeepersHaveGivenUpTheirHeirsNeedsOnlyAVouch(t *testing.T) {
	s, _ := storyOfALateOrder(t)
	s.Run(200 * time.Millisecond)
	s.rebootAllAndVouch(nil)
	s.demand(NoOperator, s.Await(serviceTime, s.checkUnaidedService))
}

func mustHaveHeirs(t *testing.T, machines []*whole.Machine) {
	for _, m := range machines {
		index := m.Process.Storage.Index
		for _, run := range index.In(partition.Everything) {
			if !slices.Contains(run.Value.History.Current().Members, index.Member) {
				t.Fatalf("%v would have no heir in the list of %v", m, run.Span)
			}
		}
	}
}
