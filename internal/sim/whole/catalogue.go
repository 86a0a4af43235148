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

// TrueView is the picture of the running keepers that one would have who saw them all.
func (w *World) TrueView() peer.Keepers {
	view := peer.Keepers{Arc: ring.Whole, Cards: map[ring.ID]peer.Card{}}
	for _, m := range w.Keepers() {
		view.List, view.Cards[m.ID] = append(view.List, m.Process.Overlay.Self()), m.Process.Overlay.Keepers().Cards[m.ID]
	}
	return view
}

// eachList visits every partition's true preference list, and the keepers of its records.
func (w *World) eachList(visit func(partition.ID, []peer.Info, []*Machine)) {
	view, byID := w.TrueView(), map[ring.ID]*Machine{}
	for _, m := range w.Keepers() {
		byID[m.ID] = m
	}
	for _, r := range placement.RangesIn(view) {
		var keepers []*Machine
		for _, k := range r.Keepers {
			keepers = append(keepers, byID[k.ID])
		}
		for next := int(r.First); next <= int(r.Last); {
			list, _ := placement.PreferenceList(view, partition.ID(next))
			for last := int(min(r.Last, partition.LedFrom(partition.ID(next), list[0].ID).Last)); next <= last; next++ {
				visit(partition.ID(next), list, keepers)
			}
		}
	}
}
