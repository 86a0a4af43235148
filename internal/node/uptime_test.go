package node

import (
	"testing"
	"time"
)

func TestStabilityIsEarnedInDaysAndOutlastsAReboot(t *testing.T) {
	var u uptime
	for _, step := range []struct {
		hours           time.Duration
		running, stable bool
	}{{38, true, false}, {1, true, true}, {6, false, true}, {2, false, false}, {12, true, false}, {12, true, true}} {
		if u.pass(step.hours*time.Hour, step.running); u.Stable != step.stable {
			t.Fatalf("after %+v: %+v", step, u)
		}
	}
}

func TestAWrongHintWearsOff(t *testing.T) {
	var u uptime
	if u.hint(true); !u.Stable {
		t.Fatal("the hint was not believed")
	}
	u.pass(16*time.Hour, false)
	if u.hint(true); u.Stable {
		t.Error("a machine that was off all night is stable again for restarting with the hint")
	}
}
