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
	// An index has room for between leastRoom and mostRoom records, at about recordBytes each. The average lab machine of the consortium
	// has 1.6 million, and the busiest up to 4 million. So mostRoom is for five times that catalogue, and bounds what rogues can cost.
	leastRoom, mostRoom, recordBytes = 6_000_000, 24_000_000, 85
	// broughtStep is how finely the log counts what a publisher has brought. Most never get an entry.
	broughtStep = 1024
	// remarkStep is how often a publisher is named, well before the keepers that pass its records on can be.
	remarkStep = 100_000
)

// FitTo gives the index room for as many records as fill a quarter of a machine's memory, which is in bytes.
func (x *Index) FitTo(memory uint64) { x.room = int(min(memory/4/recordBytes, mostRoom)) }

func (x *Index) maxRecords() int { return max(x.room, leastRoom) }

// maxHearsay is how far other keepers' word fills the index, so that they cannot leave puts without room.
func (x *Index) maxHearsay() int { return x.maxRecords() / 6 * 5 }

// IsNearlyFull reports whether the node will soon be unable to take over keys from other keepers, or is already.
func (x *Index) IsNearlyFull() bool { return x.size() >= x.maxHearsay()/10*9 }

// size counts a note as many records, for its proof takes room and time.
func (x *Index) size() int { return x.Len() + 16*len(x.proofs) }

// hasRoom reports whether a member may bring new keys.
func (x *Index) hasRoom(now peer.Time, from ring.ID, quota budget.Quota) bool {
	if quota == budget.Hearsay {
		return x.size() < x.maxHearsay()
	}
	allowed := x.brought.allows(from, x.size(), x.maxRecords())
	if !allowed && x.size() < x.maxRecords() && from != x.env.Self.ID {
		x.env.Budget.Remark(now, from, "it puts too many blobs")
	}
	return allowed
}

// brought is the size of the records that each publisher has brought.
type brought map[ring.ID]int

// allows lets no publisher bring more than is left free, so that there is always room for the next one.
// A record can never be dropped, not even after a revocation: it may be that of an acknowledged blob.
func (b brought) allows(publisher ring.ID, indexSize, maxRecords int) bool {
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
	b[publisher] = int(min(r.Uvarint(), mostRoom))
}

func (b brought) snapshot(emit func(wire.Writer)) {
	for _, publisher := range slices.Sorted(maps.Keys(b)) {
		if b[publisher] >= broughtStep {
			emit(b.entry(publisher))
		}
	}
}

// Fill is the share of the room for records that would be in use on a keeper with the least.
func (x *Index) Fill() float64 { return float64(x.size()) / leastRoom }
