package whole

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// Stock restarts the keepers with so many new blobs on their disks, bodies and records, where puts and repair
// would have left them. It is for catalogues that would take days to put. It leaves out a blob that three
// keepers have no room for.
func (w *World) Stock(count int, size int64) (blobs []*Blob) {
	keepers, byID := w.Keepers(), map[ring.ID]*Machine{}
	view := peer.Keepers{Arc: ring.Whole}
	for _, m := range keepers {
		view.List, byID[m.ID] = append(view.List, m.Process.Overlay.Self()), m
		m.Process.journal.crash(1)
		m.Kill()
	}
	records := map[ring.ID]keyindex.Records{}
	for range count {
		b := w.NewBlob(size)
		list, _ := placement.PreferenceList(view, partition.Of(b.Key))
		roomy := slices.DeleteFunc(slices.Clone(list), func(k peer.Info) bool { return !byID[k.ID].HasRoomFor(b) })
		var holders []ring.ID
		for _, k := range placement.Rank(b.Key, roomy, nil, placement.Copies) {
			holders = append(holders, k.ID)
		}
		if len(holders) < placement.SafeCopies {
			continue
		}
		for i, id := range holders {
			byID[id].write(b, b.body)
			byID[id].log(inventory.Entry(b.Key, slices.Delete(slices.Clone(holders), i, i+1)))
		}
		for _, k := range list {
			records[k.ID] = append(records[k.ID], keyindex.Record{Key: b.Key, Location: keyindex.NewLocation(1, holders)})
		}
		b.Acked, b.ackedAt, b.acks, blobs = true, w.now, []ack{{at: w.now}}, append(blobs, b)
	}
	for _, m := range keepers {
		for page := range slices.Chunk(records[m.ID], keyset.MaxKeys) {
			m.log(keyindex.RecordsEntry(page))
		}
		m.Start()
	}
	return blobs
}
