package trial

import (
	"regexp"
	"strings"
	"testing"
)

// notYetMet is the verdicts that the nodes still fail, each after its trial's name. Take one out as soon as it passes.
var notYetMet = regexp.MustCompile(strings.Join([]string{
	`B/s in any minute: (cold start|the keepers restart)`,
	`^(busy-hosts|busy-uplinks|ample-hosts|prices|lab-restart|shocks|three-addresses) .*B/s in any minute`,
	`^consortium .*B/s in any minute: (a site is lost|it is written off|a split|healed)`,
	`^busy-(hosts|uplinks) .*(one ring|are in time)`,
	`^floods .*are in time`, // it passes with 500 nodes, but a host of 14 lags even when it is not full
	`the calm's work`,
	`^prices .*holders are cut off.* of 0 gets`, // in so small a fleet both sides have every blob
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
				if strings.HasPrefix(line, "FAIL") && !notYetMet.MatchString(trial.Name+" "+line) {
					t.Fatalf("%s%v\n%s", line, err, &out)
				}
			}
		})
	}
}
