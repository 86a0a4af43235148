package blobs

import (
	"testing"
	"time"
)

func TestOnlyALinkOfSeveralGigabitsIsAmple(t *testing.T) {
	const gigabit = 125_000_000
	for rate, want := range map[int64]bool{gigabit / 10: false, gigabit: false, 4 * gigabit: true} {
		for _, size := range []int64{2 << 20, 64 << 20} {
			for _, together := range []int64{1, 8, 40} {
				var u uplink
				var now time.Duration
				ample := false
				for range 100 {
					began := now
					now += time.Duration(together * size * int64(time.Second) / rate)
					for range together {
						p := &put{size: size, began: began}
						u.sending = append(u.sending, p)
						u.sent(now, p)
					}
					ample = ample || u.isAmple(now)
				}
				if ample != want {
					t.Errorf("%d puts of %d bytes at %d B/s: ample is %t", together, size, rate, ample)
				}
			}
		}
	}
}
