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

func TestAKeepersImpossibleLedgerDoesNoHarm(t *testing.T) {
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

func TestAMemberThatKeepsNothingCannotForgeALedger(t *testing.T) {
	s := story(t, shape{Size: 30, Campuses: 3, AlwaysOn: 1})
	s.AlwaysOn = 0
	laptop := s.newcomer()
	s.Run(5 * time.Second)
	s.forge(laptop, ghosts(1000))
	s.demand(PutsWork, s.checkService())
}

func TestAKeepersForgeryStaysOnItsArcsUntilAWriteOffEndsIt(t *testing.T) {
	const size, slices = 100, 1 << 16
	s := story(t, shape{Size: size, Campuses: 3, AlwaysOn: 1})
	s.Run(time.Minute) // until the rosters of the boot, on which everybody sat, are settled
	s.forge(s.Machines[size-1], ghosts(uint32(s.Calendar().Unix())))
	harmed := 0
	for _, m := range s.Members() {
		harmed += m.Process.Replica.Stats().SlicesRefusingPuts
	}
	if t.Logf("%d%% of the slices refuse puts", 100*harmed/slices); harmed == 0 || harmed > slices/2 {
		t.Error("the forger kept about a quarter")
	}
	s.OrderWriteOff()
	s.demand(PutsWork, s.Await(time.Minute, s.checkService))
}
