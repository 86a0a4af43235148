package whole

import (
	"encoding/binary"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// A Catalogue is key records without bodies, for indexes far larger than the blobs that a world can follow.
// It has the keys of each partition.
type Catalogue map[partition.ID][]blob.Key

// Record adds so many keys to a catalogue, and gives their records to those of their keepers that are running.
// The meters take that for a delivery, so the minute after it says nothing about upkeep.
func (w *World) Record(c Catalogue, count int) {
	fresh := Catalogue{}
	for range count {
		key := blob.KeyOf(binary.BigEndian.AppendUint64([]byte("no body"), w.Rand.Uint64()))
		fresh[partition.Of(key)] = append(fresh[partition.Of(key)], key)
	}
	w.eachList(func(p partition.ID, list []peer.Info, keepers []*Machine) {
		c[p] = append(c[p], fresh[p]...)
		slices.SortFunc(fresh[p], blob.Key.Compare)
		var records keyindex.Records
		for _, key := range fresh[p] {
			var holders []ring.ID
			for _, k := range placement.Rank(key, list, nil, placement.Copies) {
				holders = append(holders, k.ID)
			}
			records = append(records, keyindex.Record{Key: key, Location: keyindex.NewLocation(1, holders)})
		}
		for page := range slices.Chunk(records, keyset.MaxKeys) {
			publisher := ring.ID(w.Rand.IntN(100)) // so that none uses up its quota
			for _, m := range keepers {
				m.Process.Do(func(now peer.Time) { m.Process.Storage.Index.Learn(now, publisher, budget.Hearsay, page...) })
			}
		}
	})
}

// Lacks counts how many records a running keeper is short of, in the partitions of a catalogue that it should keep.
func (m *Machine) Lacks(c Catalogue) (count int) {
	m.w.eachList(func(p partition.ID, _ []peer.Info, keepers []*Machine) {
		if slices.Contains(keepers, m) {
			count += max(0, len(c[p])-int(m.Process.Storage.Index.Count(partition.Span{First: p, Last: p}.Arc())))
		}
	})
	return count
}

// eachList visits every partition's true preference list.
func (w *World) eachList(visit func(partition.ID, []peer.Info, []*Machine)) {
	view, byID := peer.Keepers{Arc: ring.Whole}, map[ring.ID]*Machine{}
	for _, m := range w.Keepers() {
		view.List, byID[m.ID] = append(view.List, m.Process.Overlay.Self()), m
	}
	for next := 0; next < partition.Everything.Len(); {
		list, _ := placement.PreferenceList(view, partition.ID(next))
		var keepers []*Machine
		for _, k := range list {
			keepers = append(keepers, byID[k.ID])
		}
		for last := int(partition.LedFrom(partition.ID(next), list[0].ID).Last); next <= last; next++ {
			visit(partition.ID(next), list, keepers)
		}
	}
}
