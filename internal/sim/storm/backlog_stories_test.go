package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/upkeep"
)

// See journal/bugs/a-takedown-waited-behind-other-orders.md.
func TestATakedownCrossesAHealedCutInTimeBehindManyOtherOrders(t *testing.T) {
	const otherOrders = 200
	s := story(t, shape{Size: 12, Campuses: 3, AlwaysOn: 1})
	b := s.Stock(1, stockedBlob)[0]
	near := s.Machines[:6]
	heal := s.Sever(func(from, to *whole.Machine) bool { return slices.Contains(near, from) != slices.Contains(near, to) })
	desk := near[0].Process
	for id := range ring.ID(otherOrders) {
		desk.WriteOff([]ring.ID{1 + id})
		s.Run(100 * time.Millisecond)
	}
	desk.TakeDown(b)
	s.Run(5 * time.Second)

	var spend func() // all the room for upkeep, as the changes of lists do after a large split
	spend = func() {
		for _, m := range s.Machines {
			ceiling := m.Process.Ceiling
			m.Process.Do(func(now peer.Time) { ceiling.Charge(now, max(0, ceiling.Room(now, upkeep.Ring))) })
		}
		s.After(time.Second, spend)
	}
	spend()
	heal()
	s.demand(OneRing, s.Await(whole.RingTime, s.CheckRing))
	s.finishTakedowns()
}
