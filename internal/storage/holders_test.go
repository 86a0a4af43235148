package storage

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// The first holder of a large body dies, or is emptied, while the others are slow to take theirs.
func TestAPutCountsNoHolderThatHasGoneMeanwhile(t *testing.T) {
	for _, dies := range []bool{true, false} {
		b, key := newBench(), blob.KeyOf(nil)
		b.run(time.Minute)
		publisher := b.hosts[0]
		var gone *host
		var slowUntil peer.Time
		b.tap = func(from, to *host, frame []byte) []byte {
			if gone == nil && from != publisher && from.store[key] {
				gone, slowUntil = from, b.now+time.Second
				b.alarms.Set(b.now+100*time.Millisecond, func(peer.Time) {
					if clear(gone.store); !dies {
						gone.start(Boot{})
					}
				})
				return frame
			}
			if gone != nil && (b.now < slowUntil || dies && (from == gone || to == gone)) {
				return nil
			}
			return frame
		}
		var named []ring.ID
		publisher.Blobs.Put(b.now, key, 8<<20, false, func(_ peer.Time, holders []ring.ID, _ error) {
			if named = holders; slices.Contains(holders, gone.self.ID) && !gone.store[key] {
				t.Errorf("dies is %v, and the put names %v among %v", dies, gone.self.ID, holders)
			}
		})
		if b.run(time.Minute); len(named) < 3 {
			t.Errorf("dies is %v, and the put has the holders %v", dies, named)
		}
	}
}

func TestAPutCountsNoHolderWhoseDiskHasDiedMeanwhile(t *testing.T) {
	for _, hangs := range []bool{true, false} {
		b, key := newBench(), blob.KeyOf(nil)
		b.run(time.Minute)
		publisher := b.hosts[0]
		var sick *host
		var slowUntil peer.Time
		b.tap = func(from, _ *host, frame []byte) []byte {
			if sick == nil && from != publisher && from.store[key] {
				sick, slowUntil = from, b.now+time.Second
				sick.readsHang, sick.readsFail = hangs, !hangs
			} else if b.now < slowUntil {
				return nil
			}
			return frame
		}
		var named []ring.ID
		publisher.Blobs.Put(b.now, key, 8<<20, false, func(_ peer.Time, holders []ring.ID, _ error) { named = holders })
		if b.run(time.Minute); slices.Contains(named, sick.self.ID) || len(named) < 3 {
			t.Errorf("hangs is %v on %v, and the put has the holders %v", hangs, sick.self.ID, named)
		}
	}
}
