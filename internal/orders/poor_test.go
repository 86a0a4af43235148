package orders

import (
	"testing"
	"time"

	"driftwood/internal/peer"
)

func TestALinkThatPassesHardlyAnythingIsSoonFoundPoor(t *testing.T) {
	for gap, limit := range map[time.Duration]time.Duration{time.Hour: 2 * time.Second, promptTrip / 2: poorAfter + time.Second} {
		f := newFleet(6)
		n, began := f.add(), f.now
		n.delay, n.calling = time.Hour, true
		f.run(100 * time.Millisecond)
		lastDatagram := func() peer.Time { return f.now - (f.now-began)%gap }
		n.Overhear(f.now, peer.Contact{ID: 1})
		f.await(t, time.Minute, func(m *node) bool { return m != n || n.Unanswered(f.now) || n.IsPoor(f.now, lastDatagram()) })
		if f.now-began > limit {
			t.Errorf("with a datagram every %v its user waits %v", gap, f.now-began)
		}
	}
}

func TestALinkThatWorksIsNotFoundPoorBeforeItHasBroughtATakedown(t *testing.T) {
	order := takedowns(0, 1)[0]
	for delay := time.Duration(0); delay <= 400*time.Millisecond; delay += 50 * time.Millisecond {
		f := newFleet(6)
		f.nodes[1].Submit(f.now, f.sign(order))
		f.run(20 * time.Second)
		n := f.add()
		n.delay = delay
		f.await(t, time.Minute, func(m *node) bool { return m != n || n.IsPoor(f.now, n.reach.heardAt) || m.Len() == 1 })
		if n.Len() == 0 {
			t.Error("it would serve the file at a delay of", delay)
		}
	}
}
