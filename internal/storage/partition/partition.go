// Package partition cuts the ring into 65,536 partitions, and keeps values for runs of them.
package partition

import (
	"math/bits"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// ID is the keys that share their first 16 bits. They all have the same keepers.
type ID uint16

const (
	shift    = 48
	final ID = 1<<16 - 1
)

// Of is the partition that a key is in.
func Of(key blob.Key) ID { return At(key.Position()) }

// At is the partition that a position is in.
func At(position ring.ID) ID { return ID(position >> shift) }

// Fallback is the key's alias in its fallback partition, on the far side of the ring. That records the key when
// its own partition cannot: whatever has cost one of them its quorum has seldom done so to both.
func Fallback(key blob.Key) blob.Key {
	key[0] ^= 0x80
	copy(key[aliasMarkAt:], aliasMark)
	return key
}

// IsAlias reports whether Fallback has made a key.
func IsAlias(key blob.Key) bool { return string(key[aliasMarkAt:][:len(aliasMark)]) == aliasMark }

// aliasMark follows the position in every alias. At 96 bits, no hash will be found that has it.
const aliasMark, aliasMarkAt = "is an alias.", 8

// Start is the partition's first position.
func (s ID) Start() ring.ID { return ring.ID(s) << shift }

// Span is the partitions from First to Last, both included. It does not wrap.
type Span struct{ First, Last ID }

// Everything is the span of all partitions.
var Everything = Span{0, final}

// Len counts the partitions.
func (s Span) Len() int { return int(s.Last) - int(s.First) + 1 }

// Contains reports whether partition is in the span.
func (s Span) Contains(partition ID) bool { return s.First <= partition && partition <= s.Last }

// Overlaps reports whether the spans share a partition.
func (s Span) Overlaps(other Span) bool { return s.First <= other.Last && other.First <= s.Last }

// Arc is the positions of the span's keys.
func (s Span) Arc() ring.Arc { return ring.Arc{First: s.First.Start(), Last: (s.Last + 1).Start() - 1} }

// Block is the partitions that share a block with p, when the ring is cut into blocks of a size that is a power of two.
func Block(p ID, size int) Span { return Span{p &^ ID(size-1), p | ID(size-1)} }

// Roundness is the size of the largest Block that begins with the partition.
func (s ID) Roundness() int { return 1 << bits.TrailingZeros16(uint16(s)) }

// Roundest is the span's partition of the greatest Roundness.
func (s Span) Roundest() ID {
	p := s.Last
	for p > 0 && p&(p-1) >= s.First {
		p &= p - 1
	}
	return p
}

// StartingOn returns the partitions whose start lies on arc: none, one span, or two if it wraps.
func StartingOn(arc ring.Arc) []Span {
	if arc.IsWhole() {
		return []Span{Everything}
	}
	first, last := At(arc.First+(1<<shift-1)), At(arc.Last)
	switch {
	case !arc.Contains(first.Start()):
		return nil
	case first <= last:
		return []Span{{first, last}}
	}
	return []Span{{0, last}, {first, final}}
}

// Map gives every partition a value, at first the zero one. It stores runs of equal values, so that its
// size follows the number of keepers and not the number of partitions.
type Map[T interface{ Equal(T) bool }] struct{ runs []Run[T] }

// Run is neighbouring partitions with one value.
type Run[T any] struct {
	Span
	Value T
}

// At is the value of one partition.
func (m *Map[T]) At(partition ID) T {
	i := m.find(partition)
	return m.runs[i].Value
}

// In returns a copy of the runs, cut to span.
func (m *Map[T]) In(span Span) []Run[T] {
	first, last := m.find(span.First), m.find(span.Last)
	runs := slices.Clone(m.runs[first : last+1])
	runs[0].First, runs[len(runs)-1].Last = span.First, span.Last
	return runs
}

// Around returns a copy of the run that has a partition, and of so many on each side of it round the ring.
func (m *Map[T]) Around(partition ID, each int) []Run[T] {
	at := m.find(partition)
	if len(m.runs) <= 2*each {
		return slices.Clone(m.runs)
	}
	runs := make([]Run[T], 2*each+1)
	for i := range runs {
		runs[i] = m.runs[(len(m.runs)+at-each+i)%len(m.runs)]
	}
	return runs
}

// Set gives every partition of span the value.
func (m *Map[T]) Set(span Span, value T) {
	first, last := m.find(span.First), m.find(span.Last)
	var middle []Run[T]
	if before := m.runs[first]; before.First < span.First {
		middle = append(middle, Run[T]{Span{before.First, span.First - 1}, before.Value})
	}
	middle = append(middle, Run[T]{span, value})
	if after := m.runs[last]; after.Last > span.Last {
		middle = append(middle, Run[T]{Span{span.Last + 1, after.Last}, after.Value})
	}
	m.runs = slices.Replace(m.runs, first, last+1, middle...)
	for i := min(first+len(middle), len(m.runs)-1); i >= max(first, 1); i-- {
		if m.runs[i-1].Value.Equal(m.runs[i].Value) {
			m.runs[i-1].Last = m.runs[i].Last
			m.runs = slices.Delete(m.runs, i, i+1)
		}
	}
}

// Len counts the runs.
func (m *Map[T]) Len() int { return max(len(m.runs), 1) }

func (m *Map[T]) find(partition ID) int {
	if m.runs == nil {
		m.runs = []Run[T]{{Span: Everything}}
	}
	i, _ := slices.BinarySearchFunc(m.runs, partition, func(r Run[T], s ID) int { return int(r.Last) - int(s) })
	return i
}

// Edges lists the first partition of each run, and the one after its last.
func Edges[T any](runs []Run[T]) (edges []ID) {
	for _, run := range runs {
		edges = append(edges, run.First, run.Last+1)
	}
	return edges
}

// Pieces cuts span at each of the given partitions that lies inside it.
func Pieces(span Span, starts []ID) []Span {
	slices.Sort(starts)
	var pieces []Span
	for _, start := range starts {
		if span.First < start && start <= span.Last {
			pieces, span.First = append(pieces, Span{span.First, start - 1}), start
		}
	}
	return append(pieces, span)
}

// Write appends four bytes.
func (s Span) Write(w *wire.Writer) { w.U16(uint16(s.First)); w.U16(uint16(s.Last)) }

// ReadSpan takes what Span.Write wrote.
func ReadSpan(r *wire.Reader) Span {
	s := Span{ID(r.U16()), ID(r.U16())}
	if s.Last < s.First {
		r.Fail()
	}
	return s
}

// LedFrom is the partitions, from first on, whose preference lists begin with the same keeper, as far as they go without wrapping.
func LedFrom(first ID, leader ring.ID) Span {
	if last := At(leader); leader >= first.Start() {
		return Span{first, last}
	}
	return Span{first, final}
}

// Pack gives each span as one number, for an order to name.
func Pack(spans []Span) (numbers []uint32) {
	for _, s := range spans {
		numbers = append(numbers, uint32(s.First)<<16|uint32(s.Last))
	}
	return numbers
}

// Unpack undoes Pack, and leaves out what is no span.
func Unpack(numbers []uint32) (spans []Span) {
	for _, n := range numbers {
		if s := (Span{ID(n >> 16), ID(n)}); s.First <= s.Last {
			spans = append(spans, s)
		}
	}
	return spans
}
