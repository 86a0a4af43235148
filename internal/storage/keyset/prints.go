package keyset

import (
	"hash/crc32"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Prints names some keys to a node that is thought to have them among many more, in about five bytes each. It is in ascending order.
// A print is the first 40 bits of a key's position, and 16 of a checksum: the keys of one label share their position.
// Prints can collide, so what they find is a guess, which a Digest must confirm.
type Prints []uint64

const (
	// MaxPrints take up to seven datagrams.
	MaxPrints = 1024

	droppedBits, checkBits = 24, 16
)

func printOf(key blob.Key) uint64 {
	return uint64(key.Position())>>droppedBits<<checkBits | uint64(uint16(crc32.ChecksumIEEE(key[:])))
}

// Prints names the keys on an arc.
func (t *Table[V]) Prints(arc ring.Arc) (prints Prints) {
	for key := range t.On(arc) {
		prints = append(prints, printOf(key))
	}
	slices.Sort(prints)
	return prints
}

// DigestOf sums up the keys on an arc that have one of some prints. It looks at no key twice.
func (t *Table[V]) DigestOf(arc ring.Arc, prints Prints) Digest {
	var sum Sum
	for i, print := range prints {
		first := ring.ID(print >> checkBits << droppedBits)
		if i > 0 && prints[i-1]>>checkBits == print>>checkBits {
			continue
		}
		for key := range t.From(FirstAt(first), first|(1<<droppedBits-1)) {
			if _, named := slices.BinarySearch(prints, printOf(key)); named && arc.Contains(key.Position()) {
				sum.Add(key, 0)
			}
		}
	}
	return sum.Digest()
}

func (m Prints) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	var before uint64
	for _, print := range m {
		w.Uvarint(print - before)
		before = print
	}
}

func (m *Prints) Read(r *wire.Reader) {
	const limit = 1 << (64 - droppedBits + checkBits)
	var print uint64
	for range r.Count(MaxPrints) {
		if print += min(r.Uvarint(), limit); print >= limit {
			r.Fail()
			return
		}
		*m = append(*m, print)
	}
}
