package storage

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
)

// BenchmarkStalls times each call into full lab machines, through a rewrite of their logs, their sweeps,
// a comparison of all their blobs and a repair. It reports the longest, which should be under 20 ms.
func BenchmarkStalls(bench *testing.B) {
	const records, copies = 1_600_000, 130_000
	b := newBench()
	b.run(10 * time.Second)
	var ids []ring.ID
	for _, h := range b.hosts[:4] {
		ids = append(ids, h.self.ID)
	}
	all := make(keyindex.Records, records)
	for i := range all {
		all[i] = keyindex.Record{Key: blob.KeyOf(binary.BigEndian.AppendUint32(nil, uint32(i))), Location: keyindex.NewLocation(1, ids)}
	}
	for i, h := range b.hosts {
		for page := range slices.Chunk(all, keyset.MaxKeys) {
			h.journal = append(h.journal, keyindex.RecordsEntry(page))
		}
		for _, r := range all[:copies*min(1, 4-i)] {
			h.store[r.Key] = true
			h.journal = append(h.journal, inventory.Entry(r.Key, slices.Delete(slices.Clone(ids), i, i+1)))
		}
		h.start(Boot{})
	}
	var calls []time.Duration
	b.timed = func(took time.Duration) { calls = append(calls, took) }
	b.run(time.Minute)
	for _, h := range b.hosts[:2] {
		clear(h.store)
		h.start(Boot{})
	}
	b.run(time.Minute)
	slices.Sort(calls)
	bench.Log("the longest calls:", calls[len(calls)-10:])
	bench.ReportMetric(calls[len(calls)-1].Seconds()*1000, "ms/longest-call")
}
