package admission

import (
	"testing"
	"time"
)

func TestALateHelloIsDroppedWhileALateReplyIsStillRead(t *testing.T) {
	hello, data := []byte{0x00}, []byte{0x02}
	for waited, stale := range map[time.Duration][2]bool{
		100 * time.Millisecond: {false, false}, time.Second: {true, false}, 2 * StaleAfter: {true, true},
	} {
		if got := [2]bool{IsStale(hello, waited), IsStale(data, waited)}; got != stale {
			t.Errorf("after %v, a hello and other data are stale: %v, want %v", waited, got, stale)
		}
	}
}
