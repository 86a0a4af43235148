package fetch

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
)

func TestAStreamKeepsItsSourceWhileTheLinkDoesItsBest(t *testing.T) {
	const slow = 1e6 / 8
	for _, c := range []struct {
		name          string
		before, after int64
		sources       int
	}{{"a slow link", slow, slow, 1}, {"a source that stops", slow, 0, 2}, {"one that slows down", 20 * slow, slow, 2}} {
		n, h := newFetcher()
		var carried int64
		n.Carried, n.Forwards = func() int64 { return carried }, func(blob.Key) bool { return true }
		f, now := n.New(blob.Key{}, env.ForClient), peer.Time(1)
		offer(f, now, 1, here)
		offer(f, now, 2, far)
		f.Advance(now)
		for _, rate := range []int64{c.before, c.after} {
			for range 20 {
				now, carried = now+time.Second/10, carried+rate/10
				h.received = carried - carried%blob.StepSize
				n.Alarms.Ring(now)
			}
		}
		if len(h.sources) != c.sources {
			t.Errorf("with %s the body is left to %v", c.name, h.sources)
		}
	}
}
