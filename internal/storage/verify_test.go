package storage

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
)

// putSome waits until so many blobs have all their copies.
func (b *bench) putSome(t *testing.T, count int) (keys []blob.Key) {
	b.run(20 * time.Second)
	for i := range count {
		keys = append(keys, blob.KeyOf([]byte{byte(i)}))
		b.hosts[0].Blobs.Put(b.now, keys[i], 1, false, func(_ peer.Time, _ []ring.ID, err error) {
			if err != nil {
				t.Fatal(err)
			}
		})
		b.run(20 * time.Millisecond)
	}
	b.run(20 * time.Second)
	return keys
}

func (b *bench) verify(t *testing.T, keys ...blob.Key) (safe []blob.Key) {
	answers := 0
	b.hosts[0].Blobs.Verify(b.now, keys, blobs.Aim{}, func(_ peer.Time, keys []blob.Key, _ error) { safe, answers = keys, answers+1 })
	if b.run(8 * time.Second); answers != 1 {
		t.Fatalf("%d answers", answers)
	}
	return safe
}

func TestManyBlobsAreVerifiedWithTwoCallsToEachKeeper(t *testing.T) {
	for _, keepers := range []int{5, 30} {
		b := benchOf(keepers, 5)
		keys, calls := b.putSome(t, 100), map[[4]byte]bool{}
		b.tap = func(_, _ *host, frame []byte) []byte {
			if kind := rpc.Kind(frame[0]); kind == rpc.Survey || kind == rpc.Rehash {
				calls[[4]byte(frame[1:])] = true // by its number
			}
			return frame
		}
		safe := b.verify(t, append(keys, keys[0], blob.KeyOf([]byte("never put")))...)
		if slices.SortFunc(keys, blob.Key.Compare); !slices.Equal(safe, keys) || len(calls) > 2*keepers {
			t.Errorf("among %d keepers, %d calls show %d to be safe", keepers, len(calls), len(safe))
		}
	}
}

func TestABlobIsSafeOnlyWithThreeSoundCopiesThatStay(t *testing.T) {
	for name, spoil := range map[string]func(*host, blob.Key){
		"rotten":   func(h *host, key blob.Key) { delete(h.store, key) },
		"hanging":  func(h *host, _ blob.Key) { h.readsHang = true },
		"leaving":  func(h *host, key blob.Key) { h.Inventory.SetLeaving(key, true) },
		"draining": func(h *host, _ blob.Key) { h.Role.Draining = true },
	} {
		for spoilt := range 3 {
			b := benchOf(4, 4)
			key := b.putSome(t, 1)[0]
			for _, h := range b.hosts[1:][:spoilt] {
				spoil(h, key)
			}
			if isSafe := len(b.verify(t, key)) == 1; isSafe != (spoilt < 2) {
				t.Errorf("with %d of four copies %s it is safe: %t", spoilt, name, isSafe)
			}
		}
	}
}

// A refused put can leave sound copies whose key a quorum read would call absent.
func TestCopiesAreNotSafeUntilAQuorumHasTheirRecord(t *testing.T) {
	for recorders := range 4 {
		b, key := newBench(), blob.KeyOf(nil)
		b.run(20 * time.Second)
		for i, h := range b.hosts {
			h.store[key] = true
			h.Inventory.Add(key)
			if i < recorders {
				h.Index.Learn(b.now, h.self.ID, budget.Writes, keyindex.Record{Key: key})
			}
		}
		b.tap = func(_, _ *host, frame []byte) []byte { // or the record would spread
			if kind := rpc.Kind(frame[0] & 63); kind != rpc.Survey && kind != rpc.Rehash {
				return nil
			}
			return frame
		}
		if isSafe := len(b.verify(t, key)) == 1; isSafe != (recorders == 3) {
			t.Errorf("with %d records of five it is safe: %t", recorders, isSafe)
		}
	}
}

// checksASecond has one publisher verify the same small blobs for a while, as fast as it is answered, and counts the copies that an average keeper hashes.
func (b *bench) checksASecond(keys []blob.Key, span time.Duration) float64 {
	const atOnce, copies = 16, 3
	end, shown := b.now+span, 0
	var again func(peer.Time, []blob.Key, error)
	again = func(now peer.Time, safe []blob.Key, _ error) {
		if now < end {
			shown += len(safe)
			b.later(func(now peer.Time) { b.hosts[0].Blobs.Verify(now, keys, blobs.Aim{}, again) })
		}
	}
	for range atOnce {
		again(b.now, nil, nil)
	}
	b.run(span + 10*time.Second)
	return float64(shown*copies) / float64(len(b.hosts)) / span.Seconds()
}

func TestALargeCourseIsVerifiedAsFastAsASmallOneButNotWithoutEnd(t *testing.T) {
	b := newBench()
	keys := b.putSome(t, 256)
	for _, h := range b.hosts {
		h.hashTime = -20 * time.Millisecond // which leaves none
	}
	short, long := b.checksASecond(keys, time.Second), b.checksASecond(keys, 3*time.Second)
	if long < 15_000 || long < 0.9*short {
		t.Errorf("a keeper checks %.0f copies a second for one second, and %.0f for three", short, long)
	}
	publisher := b.hosts[0].self.ID
	for _, h := range b.hosts {
		h.Blobs.Budget.Charge(b.now, publisher, budget.Checks, h.Blobs.Budget.Left(b.now, publisher, budget.Checks))
	}
	if paced := b.checksASecond(keys, 3*time.Second); paced < 2000 || paced > 4500 {
		t.Errorf("once the quota is spent, a keeper checks %.0f copies a second", paced)
	}
}
