package verdict

import (
	"testing"

	"driftwood/client"
	"driftwood/internal/storage/outage"
)

// South is just back. Until it has its votes, it seems that it could stop, and that north could not.
func TestNoPlanIsMadeWhileACampusIsJustBack(t *testing.T) {
	labs := []client.Peer{{ID: "1", Campus: "north", Stable: true}, {ID: "2", Campus: "north", Stable: true}, {ID: "3", Campus: "south", Stable: true}}
	waves, _, _ := Waves(labs, func(asked client.Outage) (client.Ruling, error) {
		objections := map[string][]outage.Objection{"north": {{Obstacle: outage.NeedsVouch}}, "south": {{Obstacle: outage.Unsettled}}}
		return OnOutage(outage.Ruling{Objections: objections[asked.Campus]}), nil
	})
	if len(waves) > 0 {
		t.Errorf("the plan is %+v", waves)
	}
}
