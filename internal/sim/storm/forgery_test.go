package storm

import (
	"math"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// forge has a member tell all others a history, for the partitions of every leader, and then expels it.
func (s *storm) forge(forger *whole.Machine, h quorum.History) {
	for _, victim := range s.Select(func(m *whole.Machine) bool { return m != forger }) {
		forger.Process.ForgeReport(victim, partition.Everything, h)
		for _, own := range victim.Process.Storage.Role.Ranges() {
			forger.Process.ForgeReport(victim, own.Span, h)
		}
	}
	s.Run(5 * time.Second)
	forger.Destroy()
	s.Run(20 * time.Second)
}

func TestAForgedHistoryDoesNoHarm(t *testing.T) {
	for name, forged := range map[string]func(*storm) quorum.History{
		"a floor and no configuration": func(*storm) quorum.History { return quorum.History{Floor: math.MaxInt32} },
		"the last epoch":               func(s *storm) quorum.History { return s.Ghosts(math.MaxUint32) },
		"members that do not exist":    func(s *storm) quorum.History { return s.Ghosts(uint32(s.Calendar().Unix())) },
		"the forger and one more": func(s *storm) quorum.History {
			return quorum.Found(quorum.Config{
				ConfigID: quorum.ConfigID{Epoch: 1000},
				Members:  []quorum.Member{s.Machines[0].Process.Storage.Index.Member, s.Machines[39].Process.Storage.Index.Member},
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := story(t, shape{Size: 40, Campuses: 3, AlwaysOn: 1})
			s.forge(s.Machines[39], forged(s))
			s.demand(PutsWork, s.checkService())
		})
	}
}

// Among three keepers nothing can be retired without any one of them, so none can be doubted.
func TestAWriteOffEndsAForgeryOfTheHighestEpochThatIsBelieved(t *testing.T) {
	s := story(t, shape{Size: 3, Campuses: 3, AlwaysOn: 1})
	s.forge(s.Machines[2], s.Ghosts(uint32(s.Calendar().Unix())))
	s.newcomer()
	s.Run(20 * time.Second)
	if s.checkService() == nil {
		t.Fatal("the forgery no longer does any harm")
	}
	s.OrderWriteOff()
	s.demand(PutsWork, s.Await(time.Minute, s.checkService))
}
