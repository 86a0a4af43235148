package keyindex

import (
	"cmp"
	"math"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/wire"
)

// Record says that a blob exists, and where. That it exists is for ever, and a 404 rests on it.
type Record struct {
	Key blob.Key
	Location
}

// Location names some of a blob's holders. It is a hint, which they keep up to date: the highest version wins.
type Location struct {
	Version uint32
	holders [placement.Copies]ring.ID // then zeros
}

// NewLocation names the first few of the holders.
func NewLocation(version uint32, holders []ring.ID) Location {
	l := Location{Version: version}
	slices.Sort(l.holders[:copy(l.holders[:], holders)])
	return l
}

// Holders lists them.
func (l Location) Holders() []ring.ID {
	if end := slices.Index(l.holders[:], 0); end >= 0 {
		return l.holders[:end]
	}
	return l.holders[:]
}

// Newer reports whether l replaces other.
func (l Location) Newer(other Location) bool {
	return cmp.Or(cmp.Compare(l.Version, other.Version), slices.Compare(l.holders[:], other.holders[:])) > 0
}

// Hash implements keyset.Value.
func (l Location) Hash() uint64 {
	sum := uint64(l.Version)
	for _, id := range l.holders {
		sum = sum*0x100000001b3 + uint64(id)
	}
	return sum
}

// Hash is the record's part in a digest.
func (r Record) Hash() uint64 { return keyset.Hash(r.Key, r.Location) }

// Records is a list of at most keyset.MaxKeys in a message or in the log. Sorted ones take about 36 bytes each:
// a key leaves out the start that it shares with the one before, and a holder is spelt out only once.
type Records []Record

const holderBits = 3

func (m Records) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	var before blob.Key
	met := map[ring.ID]int{}
	for _, record := range m {
		shared, holders := 0, record.Holders()
		for shared < len(before)-1 && record.Key[shared] == before[shared] {
			shared++
		}
		w.U8(uint8(shared<<holderBits | len(holders)))
		w.Raw(record.Key[shared:])
		w.Uvarint(uint64(record.Version))
		for _, id := range holders {
			if w.Uvarint(uint64(met[id])); met[id] == 0 {
				w.U64(uint64(id))
				met[id] = len(met) + 1
			}
		}
		before = record.Key
	}
}

func (m *Records) Read(r *wire.Reader) {
	var key blob.Key
	var met []ring.ID
	for range r.Count(keyset.MaxKeys) {
		head := int(r.U8())
		r.Fill(key[head>>holderBits:])
		version := r.Uvarint()
		var holders []ring.ID
		for range head & (1<<holderBits - 1) {
			place := r.Uvarint()
			if place == 0 {
				met = append(met, ring.ID(r.U64()))
				place = uint64(len(met))
			}
			if place > uint64(len(met)) || met[place-1] == 0 {
				r.Fail()
				break
			}
			holders = append(holders, met[place-1])
		}
		if version > math.MaxUint32 || !r.OK() {
			r.Fail()
			*m = nil
			return
		}
		*m = append(*m, Record{key, NewLocation(uint32(version), holders)})
	}
}
