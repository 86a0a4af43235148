package pull

import (
	"testing"
	"time"
)

func TestReorderingIsNotLoss(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ rtt, jitter time.Duration }{{2 * ms, 8 * ms}, {12 * ms, 10 * ms}, {40 * ms, 8 * ms}, {2 * ms, 20 * ms}} {
		for seed := range uint64(3) {
			n := newNetwork(seed)
			reader, source := n.add(laptop, 0), n.warm(lab, c.rtt)
			n.jitter, n.reorders = c.jitter, true
			for range 3 {
				endsWithin(t, reader.get(twoMB, source), 1500*ms)
				n.runFor(time.Second)
			}
		}
	}
}
