package host

import (
	"testing"
	"time"
)

func TestATimerFiresAtItsLatestSettingUntilItIsClosed(t *testing.T) {
	timer, err := NewTimer()
	if err != nil {
		t.Fatal(err)
	}
	for _, first := range []time.Duration{-time.Second, time.Hour} {
		timer.Set(Steady() + first)
		at := Steady() + 20*time.Millisecond
		timer.Set(at)
		if !timer.Wait() || Steady() < at {
			t.Errorf("it fired %v early", at-Steady())
		}
	}
	go timer.Close()
	if timer.Wait() {
		t.Error("it fired twice for one setting")
	}
}
