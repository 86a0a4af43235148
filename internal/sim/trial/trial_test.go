package trial

import (
	"regexp"
	"strings"
	"testing"
)

// notYetMet is the verdicts that the nodes still fail, each after its trial's name. Take one out as soon as it passes.
var notYetMet = regexp.MustCompile(strings.Join([]string{
	`B/s in any minute: (cold start|the keepers restart)`,
	`^(busy-hosts|busy-uplinks|ample-hosts|shocks) .*B/s in any minute: (a fifth lost|it returns|a split|healed)`,
	`^busy-uplinks .*B/s in any minute: a crowd`,
	`^(lab-restart|shocks) .*B/s in any minute: (labs restart|later)`,
	`^consortium .*B/s in any minute: (a site is lost|a split|healed)`,
	`^prices .*B/s in any minute: a split`,
	`^busy-hosts .*are in time: (a crowd|a fifth lost|it returns|a split|healed)`,
	`^busy-uplinks .*(one ring.*: (it returns|healed)|are in time)`,
	`^(busy-hosts|busy-uplinks|floods) .*goes unanswered`, // see TestAnOverloadedNodeAnswersWithinTenSeconds
	`^ample-hosts .*the calm's work.*: (a crowd|a fifth lost|it returns|a split|healed)`,
}, "|"))

// These are small. journal/storm.md has the figures at full size.
func TestEveryTrialKeepsItsPromisesInASmallFleet(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	for _, trial := range All {
		t.Run(trial.Name, func(t *testing.T) {
			t.Parallel()
			var out strings.Builder
			err := trial.Run(Config{Nodes: 70, AlwaysOn: 0.5, Blobs: 50, Crowd: 0.133, Seed: 1}, &out)
			for line := range strings.Lines(out.String()) {
				if !strings.HasPrefix(line, "FAIL") {
					continue
				}
				if !notYetMet.MatchString(trial.Name + " " + line) {
					t.Fatalf("%s%v\n%s", line, err, &out)
				}
				t.Log(trial.Name, strings.TrimSpace(line))
			}
		})
	}
}
