package scenario

import (
	"reflect"
	"testing"
	"time"

	"driftwood/internal/sim/fleet"
	"driftwood/internal/sim/network"
)

func small(nodes int, seed uint64) Config {
	conditions := network.Consortium
	conditions.Campuses = 8
	return Config{
		Config: fleet.Config{Nodes: nodes, Seed: seed, Network: conditions, KeeperShare: 0.3, GuestShare: 0.2},
		Churn:  0.04, WarmUp: 15 * time.Second, Duration: 30 * time.Second,
	}
}

func play(t *testing.T, config Config, name string) *Report {
	t.Helper()
	report, err := New(config).Play(name)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestEveryScenarioEndsInOneRing(t *testing.T) {
	gentle := map[string]bool{"churn": true, "flash-crowd": true, "enrolled-crowd": true, "cold-start": true}
	for _, s := range All {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			report := play(t, small(120, 1), s.Name)
			if missed := report.Missed(); len(missed) > 0 {
				t.Errorf("missed: %v", missed)
			}
			if report.RingRounds > 20 {
				t.Errorf("the ring took %g rounds, want 20 at most", report.RingRounds)
			}
			if report.WrongAtFirst < 10 && !gentle[s.Name] {
				t.Errorf("the shock left only %d successors wrong, so it tests little", report.WrongAtFirst)
			}
			if c := report.Churn; c != nil && (c.Lookups.Count < 1000 || c.Lookups.MeanHops > 2.5 || c.Traffic.Busiest > 3000) {
				t.Errorf("lookups %+v, traffic %+v", c.Lookups, c.Traffic)
			}
		})
	}
}

// Keepers that are saving their bytes ask only their successor, whose word of the far ones is old.
func TestKeepersThatWereGivenUpAsACutEndedAreSoonListedAgain(t *testing.T) {
	t.Parallel()
	config := small(200, 7)
	config.GuestShare, config.WarmUp = 0, 30*time.Second
	r := play(t, config, "loopy")
	if rounds := max(r.KeeperRounds, r.CopyRounds); min(r.KeeperRounds, r.CopyRounds) == Never || rounds > 20 {
		t.Errorf("the keepers' views took %g rounds, want 20 at most", rounds)
	}
}

func TestASeedReplaysItsRun(t *testing.T) {
	first, again, other := play(t, small(40, 1), "churn"), play(t, small(40, 1), "churn"), play(t, small(40, 2), "churn")
	if !reflect.DeepEqual(first, again) {
		t.Errorf("one seed gave two runs:\n%+v\n%+v", first.Churn, again.Churn)
	}
	if reflect.DeepEqual(first.Churn, other.Churn) {
		t.Error("two seeds gave one run")
	}
}

func TestABrokenPromiseIsReported(t *testing.T) {
	config := small(30, 1)
	config.Network.Loss = 0.8
	if report := play(t, config, "cold-start"); len(report.Missed()) == 0 {
		t.Errorf("nothing was missed with 80%% loss: %+v", report)
	}
}
