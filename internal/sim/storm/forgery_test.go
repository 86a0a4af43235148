//go:build unported

package storm

import (
	"math"
	"testing"
	"time"

	"driftwood/internal/replica/ledger"
	"driftwood/internal/sim/whole"
)

// ghosts is a ledger that overrules all lower generations with seats that nobody has.
func ghosts(generation uint32) ledger.Ledger {
	return ledger.Found(ledger.RosterID{Generation: generation}, []ledger.Seat{{ID: 1, Tag: 1}, {ID: 2, Tag: 1}, {ID: 3, Tag: 1}})
}

// forge has a member send a ledger to all others, and then expels it.
func (s *storm) forge(forger *whole.Machine, l ledger.Ledger) {
	for _, victim := range s.Select(func(m *whole.Machine) bool { return m != forger }) {
		forger.Process.ForgeReport(victim, l)
	}
	s.Run(5 * time.Second)
	forger.Destroy()
	s.Run(20 * time.Second)
}

func TestAnImpossibleLedgerDoesNoHarm(t *testing.T) {
	for name, forged := range map[string]ledger.Ledger{
		"a floor and no roster": {Floor: math.MaxInt32},
		"the last generation":   ghosts(math.MaxInt32),
	} {
		t.Run(name, func(t *testing.T) {
			s := story(t, shape{Size: 12, Campuses: 3, AlwaysOn: 1})
			s.forge(s.Machines[11], forged)
			s.demand(PutsWork, s.checkService())
		})
	}
}

func TestAWriteOffEndsAForgeryOfTheHighestGenerationThatIsBelieved(t *testing.T) {
	s := story(t, shape{Size: 40, Campuses: 3, AlwaysOn: 1})
	s.forge(s.Machines[39], ghosts(uint32(s.Calendar().Unix())))
	if s.checkService() == nil {
		t.Fatal("the forgery no longer does any harm")
	}
	s.OrderWriteOff()
	s.demand(PutsWork, s.Await(time.Minute, s.checkService))
}

func TestAWriteOffEndsAForgeryWithASeatOfZeros(t *testing.T) {
	s := story(t, shape{Size: 12, Campuses: 3, AlwaysOn: 1})
	forged := ghosts(1000)
	forged.Rosters[0].Seats[0] = ledger.Seat{}
	s.forge(s.Machines[11], forged)
	s.OrderWriteOff()
	s.demand(PutsWork, s.Await(time.Minute, s.checkService))
}
