package keyset

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"sync"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Sum stands for a set of entries, and follows it as they come and go (Bellare and Micciancio, 1997).
// Members choose the keys, and equal digests end a pull. So a sum is far too wide for anybody to find
// other entries that add up to it (journal/decisions/twins.md).
type Sum struct {
	Count uint32
	lanes [32]uint64
}

// Add counts in a key, with the Hash of its value, or zero.
func (s *Sum) Add(key blob.Key, value uint64) { s.count(key, value, 1) }

// Remove undoes Add.
func (s *Sum) Remove(key blob.Key, value uint64) { s.count(key, value, -1) }

// streams spread a key over the lanes. Their output is specified, and so the same on every node.
var streams = sync.Pool{New: func() any { return new(rand.ChaCha8) }}

func (s *Sum) count(key blob.Key, value uint64, times int) {
	binary.BigEndian.PutUint64(key[:], uint64(key.Position())^value)
	stream := streams.Get().(*rand.ChaCha8)
	defer streams.Put(stream)
	stream.Seed(key)
	for i := range s.lanes {
		s.lanes[i] += uint64(times) * stream.Uint64()
	}
	s.Count += uint32(times)
}

func (s *Sum) merge(other *Sum) {
	for i, lane := range other.lanes {
		s.lanes[i] += lane
	}
	s.Count += other.Count
}

// Subtract takes out the entries of another sum, which must all be in this one.
func (s *Sum) Subtract(other *Sum) {
	for i, lane := range other.lanes {
		s.lanes[i] -= lane
	}
	s.Count -= other.Count
}

// Digest shortens a sum for a message. That of no entries, or of a nil sum, is zero.
func (s *Sum) Digest() Digest {
	if s == nil || s.Count == 0 {
		return Digest{}
	}
	text := make([]byte, 0, 8*len(s.lanes))
	for _, lane := range s.lanes {
		text = binary.BigEndian.AppendUint64(text, lane)
	}
	hash := sha256.Sum256(text)
	return Digest{s.Count, [16]byte(hash[:])}
}

// Digest stands for some entries, in any order.
type Digest struct {
	Count uint32
	Hash  [16]byte
}

func (d Digest) Write(w *wire.Writer) {
	if w.Uvarint(uint64(d.Count)); d.Count > 0 {
		w.Raw(d.Hash[:])
	}
}

func (d *Digest) Read(r *wire.Reader) {
	if *d = (Digest{Count: uint32(r.Uvarint())}); d.Count > 0 {
		r.Fill(d.Hash[:])
	}
}

// Digests are those of the parts of an Arc.
type Digests []Digest

func (m Digests) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	for _, d := range m {
		d.Write(w)
	}
}

func (m *Digests) Read(r *wire.Reader) {
	*m = make(Digests, r.Count(fanout))
	for i := range *m {
		(*m)[i].Read(r)
	}
}

// Arc is a stretch of the ring that does not wrap, as two nodes compare it.
type Arc ring.Arc

// fanout is how many parts Split makes: their digests fit a small datagram, and five levels of them
// find one key among a million.
const fanout = 16

// Split cuts the arc into equal parts.
func (a Arc) Split() (parts []ring.Arc) {
	step := a.First.DistanceTo(a.Last) / fanout
	for a.First.DistanceTo(a.Last) > step {
		parts = append(parts, ring.Arc{First: a.First, Last: a.First + ring.ID(step)})
		a.First += ring.ID(step) + 1
	}
	return append(parts, ring.Arc(a))
}

func (a Arc) Write(w *wire.Writer) { w.U64(uint64(a.First)); w.U64(uint64(a.Last)) }

func (a *Arc) Read(r *wire.Reader) {
	if a.First, a.Last = ring.ID(r.U64()), ring.ID(r.U64()); a.Last < a.First {
		r.Fail()
	}
}

// MaxKeys is how many keys one message may carry: ten datagrams.
const MaxKeys = 256

// Keys is a list of them in a message.
type Keys []blob.Key

func (m Keys) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	for _, key := range m {
		w.Raw(key[:])
	}
}

func (m *Keys) Read(r *wire.Reader) {
	*m = make(Keys, r.Count(MaxKeys))
	for i := range *m {
		r.Fill((*m)[i][:])
	}
}

// Where asks one question of each key.
func (m Keys) Where(test func(blob.Key) bool) Bits { return BitsOf(m, test) }

// BitsOf asks one question of each item.
func BitsOf[T any](items []T, test func(T) bool) Bits {
	bits := make(Bits, (len(items)+7)/8)
	for i, item := range items {
		if test(item) {
			bits[i/8] |= 1 << (i % 8)
		}
	}
	return bits
}

// Bits is a yes or no for each of some Keys. Silence reads as no.
type Bits []byte

// Has is the answer for the key at one place.
func (m Bits) Has(i int) bool { return i/8 < len(m) && m[i/8]&(1<<(i%8)) != 0 }

// And is yes where both are.
func (m Bits) And(other Bits) Bits {
	both := make(Bits, min(len(m), len(other)))
	for i := range both {
		both[i] = m[i] & other[i]
	}
	return both
}

func (m Bits) Write(w *wire.Writer) { w.Bytes(m) }
func (m *Bits) Read(r *wire.Reader) { *m = r.Bytes() }
