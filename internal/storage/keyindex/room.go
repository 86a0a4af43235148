package keyindex

import (
	"maps"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

const (
	// maxRecords bounds memory to about 500 MB. A full lab machine has a quarter as many.
	// Other keepers' word fills it only up to maxHearsay, so that they cannot leave puts without room.
	maxRecords, maxHearsay = 6_000_000, 5_000_000
	// broughtStep is how finely the log counts what a publisher has brought. Most never get an entry.
	broughtStep = 1024
	// remarkStep is how often a publisher is named, well before the keepers that pass its records on can be.
	remarkStep = 100_000
)

// size counts a note as many records, for its proof takes room and time.
func (x *Index) size() int { return x.Len() + 16*len(x.proofs) }

// hasRoom reports whether a member may bring new keys.
func (x *Index) hasRoom(now peer.Time, from ring.ID, quota budget.Quota) bool {
	if quota == budget.Hearsay {
		return x.size() < maxHearsay
	}
	allowed := x.brought.allows(from, x.size())
	if !allowed && x.size() < maxRecords && from != x.env.Self.ID {
		x.env.Budget.Remark(now, from, "it puts too many blobs")
	}
	return allowed
}

// brought is the size of the records that each publisher has brought.
type brought map[ring.ID]int

// allows lets no publisher bring more than is left free, so that there is always room for the next one.
// A record can never be dropped, not even after a revocation: it may be that of an acknowledged blob.
func (b brought) allows(publisher ring.ID, indexSize int) bool {
	return min(b[publisher], indexSize) < maxRecords-indexSize // some may have gone to other keepers since
}

func (b brought) add(log *wal.Log, publisher ring.ID, size int) {
	before := b[publisher]
	if b[publisher] += size; b[publisher]/broughtStep > before/broughtStep {
		log.Append(b.entry(publisher))
	}
}

func (b brought) entry(publisher ring.ID) wire.Writer {
	w := wire.Writer{wal.Brought}
	w.U64(uint64(publisher))
	w.Uvarint(uint64(b[publisher]))
	return w
}

func (b brought) restore(r *wire.Reader) {
	publisher := ring.ID(r.U64())
	b[publisher] = int(min(r.Uvarint(), maxRecords))
}

func (b brought) snapshot(emit func(wire.Writer)) {
	for _, publisher := range slices.Sorted(maps.Keys(b)) {
		if b[publisher] >= broughtStep {
			emit(b.entry(publisher))
		}
	}
}

// Fill is the share of the room for records that is in use.
func (x *Index) Fill() float64 { return float64(x.size()) / maxRecords }
