// Package names is an ordered set of keys that can say cheaply whether another set has the same keys
// on an arc. It is the base of range-based set reconciliation (Meyer, 2023).
package names

import (
	"encoding/binary"
	"iter"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

// pageSize keeps both an insertion and the scan of a page's edge to a few microseconds.
const pageSize = 256

// Set takes about 45 bytes a key. Its zero value is empty. Arcs given to it must not wrap.
type Set struct {
	pages []*page // in key order; none is empty
	size  int
}

type page struct {
	keys []blob.Key
	sum  uint64
}

func (p *page) last() blob.Key { return p.keys[len(p.keys)-1] }

// Digest stands for the keys on an arc.
type Digest struct {
	Count uint32
	Sum   uint64
}

// With is the digest of one more key.
func (d Digest) With(key blob.Key) Digest { return Digest{d.Count + 1, d.Sum + weight(key)} }

// weight needs no hashing, for most of a name is a hash. All of it counts, since names share parts: the
// notes of a label begin alike, and a key ends as its alias does.
func weight(key blob.Key) (sum uint64) {
	for at := 0; at < len(key); at += 8 {
		sum += binary.BigEndian.Uint64(key[at:])
	}
	return sum
}

// Len counts the keys.
func (s *Set) Len() int { return s.size }

// find returns where key is, or would be inserted.
func (s *Set) find(key blob.Key) (pageIndex, keyIndex int, found bool) {
	if len(s.pages) == 0 {
		return 0, 0, false
	}
	pageIndex, _ = slices.BinarySearchFunc(s.pages, key, func(p *page, k blob.Key) int { return p.last().Compare(k) })
	pageIndex = min(pageIndex, len(s.pages)-1)
	keyIndex, found = slices.BinarySearchFunc(s.pages[pageIndex].keys, key, blob.Key.Compare)
	return pageIndex, keyIndex, found
}

// Has reports whether key is in the set.
func (s *Set) Has(key blob.Key) bool {
	_, _, found := s.find(key)
	return found
}

// Add reports whether key is new.
func (s *Set) Add(key blob.Key) bool {
	at, i, found := s.find(key)
	if found {
		return false
	}
	if len(s.pages) == 0 {
		s.pages = []*page{{}}
	}
	p := s.pages[at]
	p.keys, p.sum = slices.Insert(p.keys, i, key), p.sum+weight(key)
	s.size++
	if len(p.keys) == pageSize {
		s.pages = slices.Replace(s.pages, at, at+1, pageOf(p.keys[:pageSize/2]), pageOf(p.keys[pageSize/2:]))
	}
	return true
}

func pageOf(keys []blob.Key) *page {
	p := &page{keys: slices.Clone(keys)}
	for _, key := range keys {
		p.sum += weight(key)
	}
	return p
}

// Remove reports whether key was there.
func (s *Set) Remove(key blob.Key) bool {
	at, i, found := s.find(key)
	if !found {
		return false
	}
	p := s.pages[at]
	p.keys, p.sum = slices.Delete(p.keys, i, i+1), p.sum-weight(key)
	s.size--
	if len(p.keys) == 0 {
		s.pages = slices.Delete(s.pages, at, at+1)
	}
	return true
}

// RemoveArc removes all the keys on an arc.
func (s *Set) RemoveArc(arc ring.Arc) {
	on := func(key blob.Key) bool { return arc.Contains(key.Position()) }
	s.pages = slices.DeleteFunc(s.pages, func(p *page) bool {
		if p.last().Position() >= arc.First && p.keys[0].Position() <= arc.Last {
			s.size -= len(p.keys)
			*p = *pageOf(slices.DeleteFunc(p.keys, on))
			s.size += len(p.keys)
		}
		return len(p.keys) == 0
	})
}

// From yields the keys from first on, up to the position last. The set must not change meanwhile.
func (s *Set) From(first blob.Key, last ring.ID) iter.Seq[blob.Key] {
	return func(yield func(blob.Key) bool) {
		at, i, _ := s.find(first)
		for _, p := range s.pages[at:] {
			for _, key := range p.keys[i:] {
				if key.Position() > last || !yield(key) {
					return
				}
			}
			i = 0
		}
	}
}

// Page returns at most limit of the keys that From yields.
func (s *Set) Page(first blob.Key, last ring.ID, limit int) (keys []blob.Key) {
	for key := range s.From(first, last) {
		if keys = append(keys, key); len(keys) == limit {
			break
		}
	}
	return keys
}

// Digest sums up the keys on an arc.
func (s *Set) Digest(arc ring.Arc) (d Digest) {
	at, i, _ := s.find(FirstAt(arc.First))
	for _, p := range s.pages[at:] {
		if i == 0 && p.last().Position() <= arc.Last {
			d.Count, d.Sum = d.Count+uint32(len(p.keys)), d.Sum+p.sum
			continue
		}
		for _, key := range p.keys[i:] {
			if key.Position() > arc.Last {
				return d
			}
			d = d.With(key)
		}
		i = 0
	}
	return d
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

// Fanout is how many parts Split makes: their digests fit a small datagram, and five levels of them
// find one key among a million.
const Fanout = 16

// Split cuts an arc into at most Fanout equal parts.
func Split(arc ring.Arc) (parts []ring.Arc) {
	step := arc.First.DistanceTo(arc.Last) / Fanout
	for arc.First.DistanceTo(arc.Last) > step {
		parts = append(parts, ring.Arc{First: arc.First, Last: arc.First + ring.ID(step)})
		arc.First += ring.ID(step) + 1
	}
	return append(parts, arc)
}
