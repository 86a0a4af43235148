package storage

import (
	"errors"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/placement"
)

// truthful is a host that offers only what it has.
type truthful struct{ *host }

func (d truthful) Offer(key blob.Key, _ peer.Identity) (env.Offer, bool) {
	return env.Offer{Size: 1}, d.store[key]
}

// grownBench has a blob on the four keepers that rank last for it, as when a fleet has grown since the put.
// Its record names the first three of those.
func grownBench(key blob.Key) (b *bench, reader *host, holders []*host) {
	b = benchOf(16, 16)
	b.run(10 * time.Second)
	var ranked []*host
	for _, k := range placement.Rank(key, b.hosts[0].Keepers().List, nil, len(b.hosts)) {
		ranked = append(ranked, b.hosts[slices.IndexFunc(b.hosts, func(h *host) bool { return h.self.ID == k.ID })])
	}
	holders = ranked[len(ranked)-placement.Copies:]
	named := []ring.ID{holders[0].self.ID, holders[1].self.ID, holders[2].self.ID}
	for _, h := range b.hosts {
		h.env.Bodies = truthful{h}
		h.Index.Learn(b.now, 0, budget.Writes, keyindex.Record{Key: key, Location: keyindex.NewLocation(1, named)})
	}
	b.hold(key, holders...)
	return b, ranked[0], holders
}

func TestAGetFindsALiveCopyThatNoRecordNames(t *testing.T) {
	key := blob.KeyOf(nil)
	b, reader, holders := grownBench(key)
	b.silence(holders[:3]...)
	err := errors.New("it is late")
	reader.Blobs.Get(b.now, key, func(_ peer.Time, got blobs.Got) { err = got.Err })
	b.run(2 * time.Second)
	if err != nil {
		t.Error(err)
	}
}

func TestARecordOutlastsOneMoreCrashAsHoldersDieOneByOne(t *testing.T) {
	key := blob.KeyOf(nil)
	b, reader, holders := grownBench(key)
	for i := range 3 {
		b.silence(holders[i])
		b.run(time.Minute)
		record, _ := reader.Index.Get(key)
		live := slices.DeleteFunc(record.Holders(), func(id ring.ID) bool {
			return slices.ContainsFunc(holders[:i+1], func(h *host) bool { return h.self.ID == id })
		})
		if len(live) < 2 {
			t.Errorf("a minute after death %d the record names %d live holders", i+1, len(live))
		}
	}
}

func TestABlobIsLostOnceItsSilentHoldersAreWrittenOff(t *testing.T) {
	for _, ranSince := range []bool{false, true} {
		key := blob.KeyOf(nil)
		b, reader, holders := grownBench(key)
		writeOff := func() {
			for _, h := range b.hosts {
				for _, holder := range holders {
					h.WriteOff(b.now, holder.self.ID, h.env.Wall(b.now))
				}
			}
			b.run(time.Minute)
		}
		get := func() error {
			return answerTo(b, func(now peer.Time, done func(peer.Time, error)) {
				reader.Blobs.Get(now, key, func(now peer.Time, got blobs.Got) { done(now, got.Err) })
			})
		}
		if ranSince { // as after a restore
			writeOff()
		}
		b.silence(holders...)
		for _, holder := range holders {
			holder.role.Keeper = false
		}
		b.run(time.Minute)
		if err := get(); err == nil || err == env.ErrLost {
			t.Errorf("with holders that are only silent, and an earlier write-off %v: %v", ranSince, err)
		}
		if writeOff(); get() != env.ErrLost {
			t.Errorf("with holders that are written off: %v", get())
		}
	}
}
