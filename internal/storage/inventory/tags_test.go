package inventory

import (
	"encoding/binary"
	"runtime"
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/wal"
	"driftwood/internal/tag"
)

func edition(stamp tag.Stamp) tag.Set {
	return tag.Of(7, tag.Claim{Course: tag.Course{Owner: 7, Title: "algebra"}, Stamp: stamp})
}

// A cutDisk knows what a power cut would leave of its journal.
type cutDisk struct {
	disk
	synced [][]byte
	syncs  int
}

func (d *cutDisk) Size(blob.Key) int64 { return 1 }

func (d *cutDisk) Sync(done func(peer.Time, error)) {
	d.synced, d.syncs = slices.Clone(d.records), d.syncs+1
	done(0, nil)
}

func (d *cutDisk) start(files ...blob.Key) *Inventory {
	v := New(d, wal.New(d))
	for _, record := range d.records {
		v.log.Restore(record)
	}
	for _, key := range files {
		v.Stored(key)
	}
	v.Open()
	return v
}

func keep(v *Inventory, key blob.Key, tags tag.Set) (kept bool) {
	v.Keep(0, keyset.Keys{key}, func(int) tag.Set { return tags }, func(_ peer.Time, bits keyset.Bits) { kept = bits.Has(0) })
	return kept
}

func TestNoPowerCutTakesATagThatWasAnsweredFor(t *testing.T) {
	key := blob.Key{1}
	giveUp := func(v *Inventory) { v.SetLeaving(key, true); v.Delete(key) }
	for name, before := range map[string]func(*cutDisk, *Inventory) *Inventory{
		"it is stored":             func(_ *cutDisk, v *Inventory) *Inventory { return v },
		"it was given up":          func(_ *cutDisk, v *Inventory) *Inventory { giveUp(v); return v },
		"it had rotted":            func(_ *cutDisk, v *Inventory) *Inventory { v.Lost(key); return v },
		"it had gone":              func(_ *cutDisk, v *Inventory) *Inventory { v.Mislaid(key); return v },
		"it was forgotten":         func(_ *cutDisk, v *Inventory) *Inventory { v.Mislaid(key); v.Forget(key); return v },
		"it went in the last stop": func(d *cutDisk, _ *Inventory) *Inventory { return d.start() },
		"a killed process wrote it": func(d *cutDisk, v *Inventory) *Inventory {
			v.logTags(key, edition(2))
			return d.start(key)
		},
	} {
		d := new(cutDisk)
		v := d.start()
		v.Arrive(key, edition(1))
		v.log.Durably(0, func(peer.Time, bool) {})
		if v = before(d, v); !v.Has(key) {
			v.Arrive(key, edition(2))
		}
		kept := keep(v, key, edition(2))
		if d.records = d.synced; !kept || !d.start(key).Tags(key).Covers(edition(2)) {
			t.Errorf("%s: kept %t, and then it has %v", name, kept, d.start(key).Tags(key))
		}
	}
}

func TestANewCopyNeedsNoSyncOfTheLog(t *testing.T) {
	d, key := new(cutDisk), blob.Key{1}
	v := d.start()
	if v.Arrive(key, edition(1)); !keep(v, key, edition(1)) || d.syncs > 0 {
		t.Errorf("it took %d", d.syncs)
	}
	if d.records = d.synced; !d.start(key).Tags(key).IsPermanent() {
		t.Error("without its tag it is not kept for ever")
	}
}

func TestTagsAndChargesOutlastStartsAndRewrites(t *testing.T) {
	d := new(cutDisk)
	old, fresh, away, found := blob.Key{1}, blob.Key{2}, blob.Key{3}, blob.Key{4}
	v := d.start(old)
	v.Arrive(fresh, edition(1))
	v.Arrive(away, edition(3))
	v.Mislaid(away)
	v.Miss(found)
	v.Add(found)
	for _, key := range []blob.Key{old, fresh, found} {
		v.Note(key, 9, true)
		keep(v, key, edition(2))
	}
	digest, oldAndNew := v.Shared(9), edition(2).Merge(tag.Untagged)
	for start := range 3 {
		v = d.start(old, fresh, found)
		got := v.TagsOf(keyset.Keys{old, fresh, away, found})
		if !slices.Equal(got, tag.Sets{oldAndNew, edition(2), edition(3), oldAndNew}) || v.Charged(7, false) != 3<<12 || v.Shared(9) != digest || v.log.Damaged {
			t.Errorf("start %d has %v, and charges %d", start, got, v.Charged(7, false))
		}
		v.log.Rewrite()
	}
	if v.Add(away); v.Tags(away) != edition(3) {
		t.Errorf("the copy that is back has %v", v.Tags(away))
	}
	for _, key := range []blob.Key{old, fresh, away, found} {
		v.Ban(key)
	}
	if len(v.charged) > 0 {
		t.Errorf("an empty store charges %v", v.charged)
	}
}

func TestAfterDamageToTheLogEveryCopyIsKeptForEver(t *testing.T) {
	d, key, away, later := new(cutDisk), blob.Key{1}, blob.Key{2}, blob.Key{3}
	v := d.start()
	v.Arrive(key, edition(1))
	v.Arrive(away, edition(1))
	v = d.start(key)
	v.DoubtTags()
	v.Arrive(later, edition(1))
	for _, v := range []*Inventory{v, d.start(key, later)} {
		if !v.Tags(key).IsPermanent() || !v.Tags(away).IsPermanent() || v.Tags(later).IsPermanent() || v.Charged(7, false) != 2<<12 {
			t.Errorf("it has %v, and charges %d", v.TagsOf(keyset.Keys{key, away, later}), v.Charged(7, false))
		}
	}
}

func TestOnlyANewTagEndsADeletion(t *testing.T) {
	v, key := new(cutDisk).start(), blob.Key{1}
	v.Arrive(key, edition(2))
	v.SetLeaving(key, true)
	if keep(v, key, edition(1)); !v.Leaving(key) {
		t.Error("an old one does")
	}
	if keep(v, key, edition(3)); v.Leaving(key) {
		t.Error("a new one does not")
	}
}

// BenchmarkAFullLabStarts gives each copy a course of its own, which is the worst case.
func BenchmarkAFullLabStarts(b *testing.B) {
	for name, tagged := range map[string]bool{"untagged": false, "tagged": true} {
		d, keys := new(cutDisk), make([]blob.Key, 270_000)
		v := d.start()
		for i := range keys {
			keys[i] = blob.KeyOf(binary.AppendUvarint(nil, uint64(i)))
			if v.Arrive(keys[i], tag.Untagged); tagged {
				v.setTags(keys[i], tag.Of(ring.ID(i%5000), tag.Claim{Course: tag.Course{Owner: ring.ID(i % 5000), Title: keys[i].String()[:16]}, Stamp: 3}))
			}
			v.set(keys[i], others{1, 2, 3})
		}
		v.log.Rewrite()
		b.Run(name, func(b *testing.B) {
			var before, after runtime.MemStats
			for b.Loop() {
				v = nil
				runtime.GC()
				runtime.ReadMemStats(&before)
				v = d.start(keys...)
			}
			runtime.GC()
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/1e6, "MB-heap")
			b.ReportMetric(float64(len(slices.Concat(d.records...)))/1e6, "MB-log")
			runtime.KeepAlive(v)
		})
	}
}
