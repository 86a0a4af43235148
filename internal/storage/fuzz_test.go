package storage

import (
	"maps"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/health"
	"driftwood/internal/storage/outage"
)

// The rogue's frames are forged, and the victim's journal.
const victim, rogue = 0, 1

// exercise has the network put, get, repair, restart and drain. Each call must end once, and each node must be
// able to read back what it has written. It returns the calls that failed, other than with a 404.
func (b *bench) exercise(t testing.TB) (failures []error) {
	calls := 0
	ended := func(err error) {
		if calls--; err != nil && err != env.ErrNotFound {
			failures = append(failures, err)
		}
	}
	b.run(5 * time.Second)
	for i := range b.hosts {
		calls++
		b.hosts[victim].Blobs.Put(b.now, blob.KeyOf([]byte{byte(i)}), 1, false, func(_ peer.Time, _ []ring.ID, err error) { ended(err) })
	}
	b.run(3 * time.Second)
	b.hosts[2].journal, b.hosts[2].store = nil, map[blob.Key]bool{}
	b.hosts[2].start(Boot{})
	b.run(8 * time.Second)
	b.hosts[victim].Role.Draining = true
	for i := range len(b.hosts) + 1 {
		key, v := blob.KeyOf([]byte{byte(i)}), b.hosts[victim]
		calls += 4
		v.Blobs.Verify(b.now, []blob.Key{key}, blobs.Aim{}, func(_ peer.Time, _ []blob.Key, err error) { ended(err) })
		v.Blobs.Get(b.now, key, func(_ peer.Time, got blobs.Got) { ended(got.Err) })
		v.Blobs.Where(b.now, key, func(_ peer.Time, _ []blobs.Holder, err error) { ended(err) })
		v.Blobs.Notes(b.now, key, func(_ peer.Time, _ []blob.Key, _ bool, err error) { ended(err) })
	}
	calls += 2
	b.hosts[victim].Health.Fleet(b.now, func(peer.Time, health.Sum) { ended(nil) })
	b.hosts[victim].Outage.Ask(b.now, outage.Plan{Campus: b.hosts[rogue].self.Campus}, func(peer.Time, outage.Ruling) { ended(nil) })
	if b.run(10 * time.Second); calls != 0 {
		t.Errorf("%d calls have not ended, or have twice", calls)
	}
	for _, h := range b.hosts {
		if h.start(Boot{}); h.log.Damaged {
			t.Errorf("node %v cannot read its own journal", h.self.ID)
		}
	}
	return failures
}

// FuzzReceive sends the victim a frame, and puts it in place of all the rogue's frames of that type and kind.
// The seeds are the longest honest frame of each.
func FuzzReceive(f *testing.F) {
	honest, samples := newBench(), map[byte][]byte{}
	honest.tap = func(_, _ *host, frame []byte) []byte {
		if len(frame) > len(samples[frame[0]]) {
			samples[frame[0]] = frame
		}
		return frame
	}
	if failures := honest.exercise(f); len(failures) > 0 {
		f.Fatal("with nothing forged:", failures)
	}
	for _, head := range slices.Sorted(maps.Keys(samples)) {
		f.Add(samples[head])
	}
	f.Fuzz(func(t *testing.T, forged []byte) {
		const afterCallNumber = 5
		b := newBench()
		b.tap = func(from, _ *host, frame []byte) []byte {
			if from != b.hosts[rogue] || len(forged) < afterCallNumber || frame[0] != forged[0] {
				return frame
			}
			return append(frame[:afterCallNumber], forged[afterCallNumber:]...)
		}
		b.alarms.Set(7*time.Second, func(now peer.Time) { b.hosts[victim].Receive(now, b.hosts[rogue].self, forged) })
		b.exercise(t)
	})
}

// FuzzRestore restarts the victim with two more records in its journal.
func FuzzRestore(f *testing.F) {
	honest, samples := newBench(), map[byte][]byte{}
	honest.exercise(f)
	for _, record := range honest.hosts[rogue].journal {
		samples[record[0]] = record
	}
	for _, kind := range slices.Sorted(maps.Keys(samples)) {
		f.Add(samples[kind], samples[kind])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		b := newBench()
		v := b.hosts[victim]
		v.journal, v.store[blob.KeyOf([]byte{victim})] = append(v.journal, first, second), true
		v.start(Boot{})
		b.exercise(t)
	})
}
