package disk

import (
	"iter"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
)

// Index has a number for each of some keys, in under half the memory of a map. Its zero value is empty.
type Index struct{ table keyset.Table[number] }

type number uint32

func (number) Hash() uint64 { return 0 }

// Len counts the keys.
func (x *Index) Len() int { return x.table.Len() }

// Get returns a key's number, if it has one.
func (x *Index) Get(key blob.Key) (uint32, bool) {
	n, found := x.table.Get(key)
	return uint32(n), found
}

// Has reports whether it has.
func (x *Index) Has(key blob.Key) bool {
	_, found := x.table.Get(key)
	return found
}

// Put adds a key, or replaces its number.
func (x *Index) Put(key blob.Key, n uint32) { x.table.Put(key, number(n)) }

// Remove drops a key, if it is there.
func (x *Index) Remove(key blob.Key) { x.table.Remove(key) }

// From yields the keys in order, from first on. None may be added or removed meanwhile.
func (x *Index) From(first blob.Key) iter.Seq2[blob.Key, uint32] {
	return func(yield func(blob.Key, uint32) bool) {
		for key, n := range x.table.From(first, ring.Whole.Last) {
			if !yield(key, uint32(n)) {
				return
			}
		}
	}
}
