package keyindex

import (
	"cmp"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// Record says that a blob exists, and where. That it exists is for ever, and a 404 rests on it.
type Record struct {
	Key blob.Key
	Location
	Wants tag.Wants
	Proof string // only a note has one: see env.Notary
}

// merge has the later location of two records of one key, and the wants of both.
func (r Record) merge(other Record) Record {
	if r.Wants = r.Wants.Merge(other.Wants); other.Newer(r.Location) {
		r.Location = other.Location
	}
	return r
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

// IsTentative reports whether it only leads to a few copies that had no record. They may be all that a refused put has left.
func (l Location) IsTentative() bool { return l.Version == 0 && l.holders[0] != 0 }

// IsFreed reports whether the blob's holders have deleted it, since nobody wanted it.
func (l Location) IsFreed() bool { return l.Version > 1 && l.holders[0] == 0 }

// Freed is what replaces l then. Its version is so far ahead that a holder which has missed it cannot outbid it by chance.
func (l Location) Freed() Location {
	const lead = 64
	return Location{Version: l.Version + lead}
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

// Records is a list of at most keyset.MaxKeys in a message or in the log. Sorted ones take about 34 bytes each,
// which with all headers keeps them within what counts as repair.
//
// First come the holders' ids, each once. A record is then: a byte with how much of its key is that of the record
// before, and with its version if that is small; the rest of the key; and its holders' places among the ids,
// as the digits of one number. A note's ends with its proof. The wants are left out: see Wanted.
type Records []Record

const versionBits, largeVersion = 3, 1<<3 - 1

const (
	// maxProof holds a certificate and a signature for each who signs.
	maxProof = 256 * (1 + blob.NoteWitnesses)
	// maxNotes bounds the notes in one list, so that their proofs fit a message and are soon checked.
	maxNotes = blob.NotesPerPage
)

// Full reports whether a list has room for no more. Whoever makes one asks after each record.
func (m Records) Full() bool {
	return len(m) == keyset.MaxKeys || len(m) > 0 && m[len(m)-1].Key.IsNote() && m.notes() == maxNotes
}

func (m Records) notes() (count int) {
	for _, record := range m {
		if record.Key.IsNote() {
			count++
		}
	}
	return count
}

func (m Records) Write(w *wire.Writer) {
	var ids []ring.ID
	places := map[ring.ID]uint64{} // from 1
	for _, record := range m {
		for _, id := range record.Holders() {
			if places[id] == 0 {
				ids, places[id] = append(ids, id), uint64(len(ids)+1)
			}
		}
	}
	w.Uvarint(uint64(len(ids)))
	for _, id := range ids {
		w.U64(uint64(id))
	}
	w.Uvarint(uint64(len(m)))
	var before blob.Key
	for _, record := range m {
		shared, digits := 0, uint64(0)
		for shared < len(before)-1 && record.Key[shared] == before[shared] {
			shared++
		}
		w.U8(uint8(shared<<versionBits) | uint8(min(record.Version, largeVersion)))
		if record.Version >= largeVersion {
			w.U32(record.Version)
		}
		w.Raw(record.Key[shared:])
		for _, id := range record.Holders() {
			digits = digits*uint64(len(ids)+1) + places[id]
		}
		w.Uvarint(digits)
		if before = record.Key; record.Key.IsNote() {
			w.Bytes([]byte(record.Proof))
		}
	}
}

func (m *Records) Read(r *wire.Reader) {
	ids := make([]ring.ID, 1+r.Count(keyset.MaxKeys*placement.Copies)) // the digit 0 names nobody
	for i := range ids[1:] {
		ids[1+i] = ring.ID(r.U64())
	}
	var key blob.Key
	for range r.Count(keyset.MaxKeys) {
		head := r.U8()
		version := uint32(head & largeVersion)
		if version == largeVersion {
			version = r.U32()
		}
		r.Fill(key[head>>versionBits:])
		holders := make([]ring.ID, 0, placement.Copies)
		for digits := r.Uvarint(); digits > 0 && r.OK(); digits /= uint64(len(ids)) {
			id := ids[digits%uint64(len(ids))]
			if holders = append(holders, id); id == 0 {
				r.Fail()
			}
		}
		var proof []byte
		if key.IsNote() {
			proof = r.Raw(r.Count(maxProof))
		}
		if m.Full() {
			r.Fail()
		}
		if !r.OK() {
			*m = nil
			return
		}
		*m = append(*m, Record{Key: key, Location: NewLocation(version, holders), Proof: string(proof)})
	}
}
