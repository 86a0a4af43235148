package antientropy

import (
	"hash/crc32"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/wire"
)

// extent is the keys from first up to the position last.
type extent struct {
	first blob.Key
	last  ring.ID
}

func extentOf(arc ring.Arc) extent { return extent{keyset.FirstAt(arc.First), arc.Last} }
func (e extent) arc() ring.Arc     { return ring.Arc{First: e.first.Position(), Last: e.last} }

func (e extent) contains(key blob.Key) bool {
	return key.Compare(e.first) >= 0 && key.Position() <= e.last
}

// split asks for the digests of an arc's parts.
type split struct {
	arc   keyset.Arc
	depth keyset.Depth
}

func (m split) Write(w *wire.Writer) { m.arc.Write(w); m.depth.Write(w) }
func (m *split) Read(r *wire.Reader) { m.arc.Read(r); m.depth.Read(r) }

// parts answers a split.
type parts struct {
	serial  uint32
	digests keyset.Digests
}

func (m parts) Write(w *wire.Writer) { w.U32(m.serial); m.digests.Write(w) }
func (m *parts) Read(r *wire.Reader) { m.serial = r.U32(); m.digests.Read(r) }

func (m parts) count() (records uint32) {
	for _, d := range m.digests {
		records += d.Count
	}
	return records
}

// listing asks for the records of an extent, but for those that the asker has.
type listing struct {
	extent
	depth  keyset.Depth
	have   []uint32       // fingerprints
	sketch *keyset.Sketch // of its keys, in their place; or nil
}

// sketchBytes only find out what is missing, so no delivery pays for them.
func (m listing) sketchBytes() int {
	if m.sketch == nil {
		return 0
	}
	return rpc.Size(m.sketch)
}

// maxFingerprints take up three datagrams.
const maxFingerprints = 512

// fingerprint only guesses that two records are the same: see page.withheld.
func fingerprint(r keyindex.Record, depth keyset.Depth) uint32 {
	hash := keyset.HashAt(depth, r.Location)
	return crc32.ChecksumIEEE(r.Key[:]) ^ uint32(hash) ^ uint32(hash>>32)
}

func (m listing) Write(w *wire.Writer) {
	w.Raw(m.first[:])
	w.U64(uint64(m.last))
	m.depth.Write(w)
	w.Uvarint(uint64(len(m.have)))
	for _, f := range m.have {
		w.U32(f)
	}
	if m.sketch != nil {
		m.sketch.Write(w)
	}
}

func (m *listing) Read(r *wire.Reader) {
	r.Fill(m.first[:])
	if m.last = ring.ID(r.U64()); m.last < m.first.Position() {
		r.Fail()
	}
	m.depth.Read(r)
	for range r.Count(maxFingerprints) {
		m.have = append(m.have, r.U32())
	}
	if r.More() {
		m.sketch = new(keyset.Sketch)
		m.sketch.Read(r)
	}
}

// page answers a listing. If it is full, more may follow.
type page struct {
	refused  bool // the asker is a stranger there, and the page has no bytes
	serial   uint32
	records  keyindex.Records
	matched  keyset.Bits   // a bit for each fingerprint for which a record was left out
	withheld keyset.Digest // of those records, so that the asker can prove that it has them
	unknown  keyset.Tags   // those in a sketch for which the source has no key
}

// oftenMoved is the highest version that takes no room in keyindex.Records. A page has the rest of a higher one
// at its end, in one byte and not four, or the records of an old index would cost more than recordBytes.
const oftenMoved = 6

func (m page) Write(w *wire.Writer) {
	if m.refused {
		return
	}
	w.U32(m.serial)
	records, versions := slices.Clone(m.records), wire.Writer(nil)
	for i, record := range records {
		if record.Version >= oftenMoved {
			records[i].Version = oftenMoved
			versions.Uvarint(uint64(record.Version - oftenMoved))
		}
	}
	records.Write(w)
	m.matched.Write(w)
	m.withheld.Write(w)
	if wanted := keyindex.Wanted(records); len(m.unknown)+len(versions) > 0 || wanted.HasWants() {
		m.unknown.Write(w)
		w.Raw(versions)
		wanted.WriteWants(w)
	}
}

func (m *page) Read(r *wire.Reader) {
	if m.refused = !r.More(); m.refused {
		return
	}
	m.serial = r.U32()
	m.records.Read(r)
	m.matched.Read(r)
	m.withheld.Read(r)
	if r.More() {
		m.unknown.Read(r)
	}
	for i, record := range m.records {
		if record.Version == oftenMoved {
			m.records[i].Version += uint32(r.Uvarint())
		}
	}
	keyindex.Wanted(m.records).ReadWants(r)
}

// withheldOnly reports whether all that was left out is among the records that the asker listed.
func (m page) withheldOnly(have keyindex.Records, depth keyset.Depth) bool {
	var mine keyset.Sum
	for i, record := range have {
		if m.matched.Has(i) {
			mine.Add(record.Key, keyset.HashAt(depth, record.Location))
		}
	}
	return mine.Digest() == m.withheld
}
