package storm

import (
	"testing"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
)

// Ids are random, so once in a long while all of a small fleet's lie close together.
func TestKeepersThatAllLieOnAThirdOfTheRingKeepTheRestToo(t *testing.T) {
	s := story(t, shape{})
	for i := range ring.ID(16) {
		m := s.AddWithID(1+i*(1<<64/48), whole.Spec{Campus: int(i % 4), AlwaysOn: true}, s.Machines[:min(len(s.Machines), landmarks)]...)
		m.Start()
		s.Run(20 * time.Millisecond)
	}
	s.Run(15 * time.Second)
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
}
