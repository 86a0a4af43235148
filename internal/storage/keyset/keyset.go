// Package keyset is an ordered table of keys that can say cheaply whether another has the same entries
// on an arc. It is the base of range-based set reconciliation (Meyer, 2023).
package keyset

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// pageSize keeps an insertion to a microsecond, and the scan of a page's edge to some twenty.
const pageSize = 256

// Value is what a table keeps under a key. Its hash is its part in a Digest.
type Value interface{ Hash() uint64 }

// None is the value of a table that is only a set.
type None struct{}

// Hash implements Value.
func (None) Hash() uint64 { return 0 }

// Table is ordered by key. Its zero value is empty. Arcs given to it must not wrap.
type Table[V Value] struct {
	pages  []*page[V] // in key order; none is empty
	size   int
	summed bool // a digest has been asked for
}

type page[V Value] struct {
	keys   []blob.Key
	values []V
	sums   [depths]*Sum // nil until a digest needs one, for many tables are only queues
}

func (p *page[V]) last() blob.Key { return p.keys[len(p.keys)-1] }

func pageOf[V Value](keys []blob.Key, values []V) *page[V] {
	return &page[V]{keys: slices.Clone(keys), values: slices.Clone(values)}
}

// count adds an entry to the sums, or with -1 takes it out.
func (p *page[V]) count(key blob.Key, value V, times int) {
	for depth, sum := range p.sums {
		if sum != nil {
			sum.count(key, HashAt(Depth(depth), value), times)
		}
	}
}

func (p *page[V]) sum(depth Depth) *Sum {
	if p.sums[depth] == nil {
		p.sums[depth] = new(Sum)
		for i, key := range p.keys {
			p.sums[depth].Add(key, HashAt(depth, p.values[i]))
		}
	}
	return p.sums[depth]
}

// Depth is how much of each entry a digest stands for.
type Depth uint8

const (
	KeysAlone Depth = iota
	WithValues

	depths
)

func (d Depth) Write(w *wire.Writer) { w.U8(uint8(d)) }
func (d *Depth) Read(r *wire.Reader) { *d = min(Depth(r.U8()), WithValues) }

// HashAt is as much of a value as counts at a depth.
func HashAt[V Value](depth Depth, value V) uint64 {
	if depth == KeysAlone {
		return 0
	}
	return value.Hash()
}

// Len counts the keys.
func (t *Table[V]) Len() int { return t.size }

// find returns where key is, or would be inserted.
func (t *Table[V]) find(key blob.Key) (pageIndex, keyIndex int, found bool) {
	if len(t.pages) == 0 {
		return 0, 0, false
	}
	pageIndex = sort.Search(len(t.pages)-1, func(i int) bool {
		keys := t.pages[i].keys
		return atLeast(&keys[len(keys)-1], &key)
	})
	keys := t.pages[pageIndex].keys
	keyIndex = sort.Search(len(keys), func(i int) bool { return atLeast(&keys[i], &key) })
	return pageIndex, keyIndex, keyIndex < len(keys) && keys[keyIndex] == key
}

// atLeast compares keys where they lie. Their first eight bytes nearly always decide.
func atLeast(a, b *blob.Key) bool {
	first, other := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])
	return first > other || first == other && string(a[:]) >= string(b[:])
}

// Get returns a key's value, if the table has the key.
func (t *Table[V]) Get(key blob.Key) (value V, found bool) {
	at, i, found := t.find(key)
	if found {
		value = t.pages[at].values[i]
	}
	return value, found
}

// Put adds a key, or replaces its value.
func (t *Table[V]) Put(key blob.Key, value V) { t.Swap(key, value) }

// Swap is Put, and returns the value that it has replaced, or the zero one.
func (t *Table[V]) Swap(key blob.Key, value V) (old V) {
	at, i, found := t.find(key)
	if len(t.pages) == 0 {
		t.pages = []*page[V]{{}}
	}
	p := t.pages[at]
	if p.count(key, value, 1); found {
		p.count(key, p.values[i], -1)
		old, p.values[i] = p.values[i], value
		return old
	}
	p.keys, p.values = insert(p.keys, i, key), insert(p.values, i, value)
	t.size++
	if half := pageSize / 2; len(p.keys) == pageSize {
		t.pages = slices.Replace(t.pages, at, at+1, pageOf(p.keys[:half], p.values[:half]), pageOf(p.keys[half:], p.values[half:]))
		for depth := KeysAlone; t.summed && depth < depths; depth++ { // or the next digest might have all pages to do at once
			t.pages[at].sum(depth)
			t.pages[at+1].sum(depth)
		}
	}
	return old
}

// insert grows a page by little. Go would double it, and the pages of a table all fill at about the same time.
func insert[T any](page []T, i int, entry T) []T {
	if len(page) == cap(page) {
		page = append(slices.Grow([]T(nil), len(page)+1+len(page)/8), page...)
	}
	return slices.Insert(page, i, entry)
}

// Remove drops a key, if the table has it.
func (t *Table[V]) Remove(key blob.Key) {
	at, i, found := t.find(key)
	if !found {
		return
	}
	p := t.pages[at]
	p.count(key, p.values[i], -1)
	p.keys, p.values = slices.Delete(p.keys, i, i+1), slices.Delete(p.values, i, i+1)
	t.size--
	if len(p.keys) == 0 {
		t.pages = slices.Delete(t.pages, at, at+1)
	}
}

// RemoveArc removes all the keys on an arc.
func (t *Table[V]) RemoveArc(arc ring.Arc) {
	t.pages = slices.DeleteFunc(t.pages, func(p *page[V]) bool {
		from := sort.Search(len(p.keys), func(i int) bool { return p.keys[i].Position() >= arc.First })
		to := sort.Search(len(p.keys), func(i int) bool { return p.keys[i].Position() > arc.Last })
		if from == to {
			return false
		}
		t.size -= to - from
		*p = *pageOf(slices.Delete(p.keys, from, to), slices.Delete(p.values, from, to))
		return len(p.keys) == 0
	})
}

// From yields the entries from the key first on, up to the position last. No key may be added or removed meanwhile.
func (t *Table[V]) From(first blob.Key, last ring.ID) iter.Seq2[blob.Key, V] {
	return func(yield func(blob.Key, V) bool) {
		at, i, _ := t.find(first)
		for _, p := range t.pages[at:] {
			for ; i < len(p.keys); i++ {
				if p.keys[i].Position() > last || !yield(p.keys[i], p.values[i]) {
					return
				}
			}
			i = 0
		}
	}
}

// On yields the entries on an arc, as From does.
func (t *Table[V]) On(arc ring.Arc) iter.Seq2[blob.Key, V] {
	return t.From(FirstAt(arc.First), arc.Last)
}

// Keys returns at most limit of the keys that From yields.
func (t *Table[V]) Keys(first blob.Key, last ring.ID, limit int) (keys []blob.Key) {
	for key := range t.From(first, last) {
		if keys = append(keys, key); len(keys) == limit {
			break
		}
	}
	return keys
}

// Count is the Count of an arc's Digest, at a small part of the cost.
func (t *Table[V]) Count(arc ring.Arc) (count uint32) {
	at, i, _ := t.find(FirstAt(arc.First))
	for _, p := range t.pages[at:] {
		if p.last().Position() > arc.Last {
			return count + uint32(sort.Search(len(p.keys)-i, func(n int) bool { return p.keys[i+n].Position() > arc.Last }))
		}
		count, i = count+uint32(len(p.keys)-i), 0
	}
	return count
}

// Digest sums up the entries on an arc. It hashes up to a page of keys at each end.
func (t *Table[V]) Digest(arc ring.Arc, depth Depth) Digest {
	sum := t.Sum(arc, depth)
	return sum.Digest()
}

// Sum is what Digest shortens.
func (t *Table[V]) Sum(arc ring.Arc, depth Depth) (sum Sum) {
	t.summed = true
	at, i, _ := t.find(FirstAt(arc.First))
	for _, p := range t.pages[at:] {
		if i == 0 && p.last().Position() <= arc.Last {
			sum.merge(p.sum(depth))
			continue
		}
		for ; i < len(p.keys); i++ {
			if p.keys[i].Position() > arc.Last {
				return sum
			}
			sum.Add(p.keys[i], HashAt(depth, p.values[i]))
		}
		i = 0
	}
	return sum
}

// FirstAt is the least key at a position.
func FirstAt(position ring.ID) (key blob.Key) {
	binary.BigEndian.PutUint64(key[:], uint64(position))
	return key
}

// After is the least key above key. After the greatest key comes zero.
func After(key blob.Key) blob.Key {
	for i := len(key) - 1; i >= 0; i-- {
		if key[i]++; key[i] != 0 {
			break
		}
	}
	return key
}
