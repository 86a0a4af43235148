package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/upkeep"
)

// The readers make the fleet large, so that reports wait for room. The pilot's labs never have any, and a third of the new lists have none of them.
func TestNewLeadersFetchTheirHistoryFromMembersThatHaveNoRoomToBringIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates 900 nodes")
	}
	s := story(t, shape{Size: 4, Campuses: 3, AlwaysOn: 1})
	pilot := slices.Clone(s.Machines)
	s.putSome(10)
	for range 800 {
		s.Add(whole.Spec{Reader: true}, s.Pick((*whole.Machine).Serving)).Start()
		s.Run(10 * time.Millisecond)
	}
	s.Poisson(50, func() {
		for _, m := range pilot {
			ceiling := m.Process.Ceiling
			m.Process.Do(func(now peer.Time) { ceiling.Charge(now, max(0, ceiling.Room(now, upkeep.Absence))) })
		}
	})
	s.Run(10 * time.Second)
	heal := s.Sever(func(from, to *whole.Machine) bool { // or each newcomer's first few keepers would be the pilot's
		return from.AlwaysOn && to.AlwaysOn && slices.Contains(pilot, from) != slices.Contains(pilot, to)
	})
	for i := range 100 {
		s.Add(whole.Spec{Campus: i % 3, AlwaysOn: true}, s.Machines[len(pilot)+i]).Start()
	}
	s.Run(20 * time.Second)
	heal()
	s.demand(PutsWork, s.Await(80*time.Second, func() error {
		for _, m := range s.Keepers() {
			if led := m.Process.Storage.Stats().Reconfig; led.RefusingPuts+led.InDoubt > 0 {
				return fmt.Errorf("%v leads %d partitions that refuse puts, and %d in doubt", m, led.RefusingPuts, led.InDoubt)
			}
		}
		return nil
	}))
	for _, b := range s.Blobs {
		if err := s.answerOf(s.Machines[len(s.Machines)-1].Get, b); b.Acked && err != nil {
			t.Errorf("%v of the pilot: %v", b, err)
		}
	}
}
