package storm

import (
	"fmt"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// The last two machines have each other's address, and remember only the dead besides.
func TestTwoMachinesThatKeepCallingEachOtherAtOnceMeet(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Size: 4, Campuses: 1, AlwaysOn: 1})
			two := s.Machines[:landmarks]
			two[0].Join = two[1:]
			each(two, shutDown)
			each(s.Machines[landmarks:], destroy)
			s.Run(10 * time.Second)
			each(two, start)
			s.demand(OneRing, s.Await(whole.RingTime, s.CheckRing))
		})
	}
}
