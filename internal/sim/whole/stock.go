package whole

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
)

// Stock restarts the keepers with so many new blobs on their disks, bodies and records. It is for catalogues that
// would take days to put. All copies lie on their key's list, and holders must find each other's addresses.
// It leaves out a blob that three keepers have no room for.
func (w *World) Stock(count int, size int64) []*Blob {
	s := w.stopKeepers()
	for range count {
		b := w.NewBlob(size)
		list, _ := placement.PreferenceList(s.all, partition.Of(b.Key))
		s.place(b, placement.Rank(b.Key, s.withRoom(b, list), nil, placement.Copies))
	}
	return s.restart()
}

// StockAsRepaired is Stock as puts and repair would have left it. Among more keepers than a list holds,
// many fourth copies lie off the list, and their holders have records of partitions that they do not keep.
// Every holder has logged its partners.
func (w *World) StockAsRepaired(count int, size int64) []*Blob {
	s := w.stopKeepers()
	met := map[[2]ring.ID]bool{}
	for range count {
		b := w.NewBlob(size)
		list, _ := placement.PreferenceList(s.all, partition.Of(b.Key))
		holders := s.withFourth(b, list, placement.Rank(b.Key, s.withRoom(b, list), nil, placement.SafeCopies))
		if !s.place(b, holders) {
			continue
		}
		for _, holder := range holders {
			for _, other := range holders {
				if pair := [2]ring.ID{holder.ID, other.ID}; holder.ID != other.ID && !met[pair] {
					met[pair] = true
					s.byID[holder.ID].log(partners.Entry(other, w.Calendar()))
				}
			}
		}
	}
	return s.restart()
}

// stocking is a fleet's keepers while they are stopped to be stocked.
type stocking struct {
	w       *World
	keepers []*Machine
	byID    map[ring.ID]*Machine
	all     peer.Keepers
	views   map[ring.ID][]peer.Info // each keeper's own
	records map[ring.ID]keyindex.Records
	blobs   []*Blob
}

func (w *World) stopKeepers() *stocking {
	s := &stocking{
		w: w, keepers: w.Keepers(), all: w.TrueView(),
		byID: map[ring.ID]*Machine{}, views: map[ring.ID][]peer.Info{}, records: map[ring.ID]keyindex.Records{},
	}
	for _, m := range s.keepers {
		s.byID[m.ID], s.views[m.ID] = m, m.Process.Overlay.Keepers().List
		m.Process.journal.crash(1)
		m.Kill()
	}
	return s
}

func (s *stocking) withRoom(b *Blob, keepers []peer.Info) []peer.Info {
	return slices.DeleteFunc(slices.Clone(keepers), func(k peer.Info) bool { return s.byID[k.ID] == nil || !s.byID[k.ID].HasRoomFor(b) })
}

// withFourth adds the keeper that the blob's primary holder would choose.
func (s *stocking) withFourth(b *Blob, list, holders []peer.Info) []peer.Info {
	if len(holders) == 0 {
		return nil
	}
	var copies []placement.Copy
	for _, k := range holders {
		copies = append(copies, placement.Copy{Info: k, State: placement.Live})
	}
	view := s.views[holders[placement.Primary(b.Key, copies)].ID]
	// The fourth may be anywhere in view, as it may where labs close at night, since copies off the list cost the most upkeep.
	near := placement.Widen(list, view, copies[:min(len(copies), placement.SafeCopies-1)])
	return append(holders, placement.Rank(b.Key, s.withRoom(b, near), holders, 1)...)
}

// place gives the holders their copies, unless they are too few. They and the list of the key's block get its record.
func (s *stocking) place(b *Blob, holders []peer.Info) bool {
	if len(holders) < placement.SafeCopies {
		return false
	}
	list, _ := placement.BlockList(s.all, partition.Of(b.Key))
	var ids []ring.ID
	for _, k := range holders {
		ids = append(ids, k.ID)
	}
	for i, id := range ids {
		s.byID[id].write(b, b.body)
		s.byID[id].log(inventory.Entry(b.Key, slices.Delete(slices.Clone(ids), i, i+1)))
		if !placement.Includes(list, id) {
			s.record(id, b.Key, ids)
		}
	}
	for _, k := range list {
		s.record(k.ID, b.Key, ids)
	}
	b.Acked, b.ackedAt, b.acks, s.blobs = true, s.w.now, []ack{{at: s.w.now}}, append(s.blobs, b)
	return true
}

func (s *stocking) record(at ring.ID, key blob.Key, holders []ring.ID) {
	s.records[at] = append(s.records[at], keyindex.Record{Key: key, Location: keyindex.NewLocation(1, holders)})
}

func (s *stocking) restart() []*Blob {
	for _, m := range s.keepers {
		for page := range slices.Chunk(s.records[m.ID], keyset.MaxKeys) {
			m.log(keyindex.RecordsEntry(page))
		}
		m.Start()
	}
	return s.blobs
}
