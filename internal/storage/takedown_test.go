package storage

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

// One holder has the order first. The others get it after some seconds, or only when they ask about that key.
func TestACopyThatWasTakenDownIsNotReplaced(t *testing.T) {
	for _, behind := range []bool{false, true} {
		b := newBench()
		b.run(10 * time.Second)
		key := b.put(1)[0]
		holders := slices.DeleteFunc(slices.Clone(b.hosts), func(h *host) bool { return !h.store[key] })
		repaired := func() (copies int64) {
			for _, h := range b.hosts {
				copies += h.Stats().RepairedCopies
			}
			return copies
		}
		before := repaired()
		holders[0].Inventory.Ban(key)
		for _, h := range holders[1:] {
			h.env.Bodies = ticketed{h, 1000}
			if !behind {
				b.after(3*time.Second, func(peer.Time) { h.Inventory.Ban(key) })
				continue
			}
			h.env.InformedOf = func(peer.Time, blob.Key) bool {
				h.later(func(peer.Time) { h.Inventory.Ban(key) })
				return h.Inventory.Banned(key)
			}
		}
		if b.run(2 * time.Minute); repaired() > before {
			t.Errorf("the others are far behind: %t; copies made: %d", behind, repaired()-before)
		}
	}
}
