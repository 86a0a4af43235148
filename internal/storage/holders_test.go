package storage

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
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

// Each of two holders lists a blob that the other does not, and has news of it just as the first heartbeat goes.
func TestHeartbeatsDoNotKeepHoldersFromTellingEachOtherTheirNews(t *testing.T) {
	b, keys := benchOf(4, 4), []blob.Key{blob.KeyOf([]byte{0}), blob.KeyOf([]byte{1})}
	b.after(100*time.Millisecond, func(peer.Time) { b.hosts[1].start(Boot{}) }) // so that the two beat in turn
	b.run(time.Minute)
	for _, key := range keys {
		b.hosts[0].Blobs.Put(b.now, key, 1, false, func(peer.Time, []ring.ID, error) {})
	}
	b.run(2 * time.Minute)
	pair, heartbeats := b.hosts[:2], 0
	for i, h := range pair {
		h.Inventory.Note(keys[i], pair[1-i].self.ID, false)
	}
	b.tap = func(from, to *host, frame []byte) []byte {
		if rpc.Kind(frame[0]) == rpc.Copy { // repair would mend the lists first
			return nil
		}
		if i := slices.Index(pair, from); i >= 0 && to == pair[1-i] && rpc.Kind(frame[0]) == rpc.Heartbeat {
			if heartbeats++; heartbeats == 1 {
				from.partners.Tell(keys[1-i], to.self.ID)
				to.partners.Tell(keys[i], from.self.ID)
			}
		}
		return frame
	}
	b.run(time.Minute)
	if mine, theirs := pair[0].Inventory.Shared(pair[1].self.ID), pair[1].Inventory.Shared(pair[0].self.ID); heartbeats > 10 || mine != theirs || mine.Count != 2 {
		t.Errorf("after %d heartbeats one shares %v, and the other %v", heartbeats, mine, theirs)
	}
}
