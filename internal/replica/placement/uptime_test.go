package placement

import (
	"testing"
	"time"
)

func TestStabilityIsEarnedInDaysAndOutlastsAReboot(t *testing.T) {
	var u Uptime
	for _, step := range []struct {
		hours           time.Duration
		running, stable bool
	}{{38, true, false}, {1, true, true}, {6, false, true}, {2, false, false}, {12, true, false}, {12, true, true}} {
		if u.Pass(step.hours*time.Hour, step.running); u.Stable != step.stable {
			t.Fatalf("after %+v: %+v", step, u)
		}
	}
}

func TestAWrongHintWearsOff(t *testing.T) {
	var u Uptime
	if u.Hint(true); !u.Stable {
		t.Fatal("the hint was not believed")
	}
	u.Pass(16*time.Hour, false)
	if u.Hint(true); u.Stable {
		t.Error("a machine that was off all night is stable again for restarting with the hint")
	}
}
