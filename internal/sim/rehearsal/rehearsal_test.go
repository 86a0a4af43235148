package rehearsal

import (
	"slices"
	"strings"
	"testing"

	"driftwood/internal/lab/check"
	"driftwood/internal/lab/scenario"
	"driftwood/internal/sim/whole"
)

// No node can keep to the last phase's limit on upkeep.
const script = `{"name": "small", "seed": 1,
	"fleet": {"nodes": 40, "campuses": 4, "always_on_share": 0.5, "boot_s": 5, "survey_s": 1},
	"blobs": {"small_bytes": 1000, "large_bytes": 100000, "large_share": 0.1},
	"phases": [
		{"name": "boot", "seconds": 90, "expect": {"ring_within_rounds": 40}},
		{"name": "fill", "seconds": 10, "load": {"puts_per_node_s": 0.25}, "expect": {"puts_acked_percent": 100}},
		{"name": "faults", "seconds": 30, "load": {"gets_per_node_s": 0.5, "class_share": 0.5, "class_size": 5},
		 "churn": {"percent_per_min": 20, "sleep_share": 0.4, "restart_share": 0.3, "away_s": [2, 5], "spare_always_on": true},
		 "events": [{"at_s": 1, "do": "join", "count": 4, "for_s": 2}, {"at_s": 2, "do": "crash", "count": 1, "for_s": 5, "disk": "empty"}],
		 "expect": {"gets_in_time_percent": 99}},
		{"name": "split", "seconds": 90},
		{"name": "healed", "seconds": 90, "expect": {"ring_within_rounds": 40}},
		{"name": "read", "seconds": 20, "expect": {"read_back_by_hosts": 1, "min_copies": 3, "maintenance_bytes_s": 1}}]}`

func rehearse(t *testing.T, text string) (*check.Report, error) {
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return Play(s, whole.Weather{})
}

func TestTheLabsCheckerJudgesASimulatedRun(t *testing.T) {
	report, err := rehearse(t, script)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(report.Broken(), []string{check.Maintenance + " (read)"}) || report.Phases[5].Nodes != 44 {
		t.Error(report)
	}
}

func TestAnEventThatIsNotSimulatedIsRefused(t *testing.T) {
	if _, err := rehearse(t, strings.Replace(script, "empty", "old", 1)); err == nil || !strings.Contains(err.Error(), "not simulated") {
		t.Error(err)
	}
}
