// Package placement says where a key belongs, as a pure function of the keepers that a node knows.
package placement

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

// Slice is the keys that share their first 16 bits. They all have the same keepers.
type Slice uint16

const (
	sliceShift       = 48
	lastSlice  Slice = 1<<16 - 1
)

// SliceOf is the slice that a key is in.
func SliceOf(key blob.Key) Slice { return SliceAt(key.Position()) }

// SliceAt is the slice that a position is in.
func SliceAt(position ring.ID) Slice { return Slice(position >> sliceShift) }

// Start is the slice's first position.
func (s Slice) Start() ring.ID { return ring.ID(s) << sliceShift }

// Span is the slices from First to Last, both included. It does not wrap.
type Span struct{ First, Last Slice }

// Everything is the span of all slices.
var Everything = Span{0, lastSlice}

// Len counts the slices.
func (s Span) Len() int { return int(s.Last) - int(s.First) + 1 }

// Contains reports whether slice is in the span.
func (s Span) Contains(slice Slice) bool { return s.First <= slice && slice <= s.Last }

// Overlaps reports whether the spans share a slice.
func (s Span) Overlaps(other Span) bool { return s.First <= other.Last && other.First <= s.Last }

// Arc is the positions of the span's keys.
func (s Span) Arc() ring.Arc { return ring.Arc{First: s.First.Start(), Last: (s.Last + 1).Start() - 1} }

// spansStartingOn returns the slices whose start lies on arc: none, one span, or two if it wraps.
func spansStartingOn(arc ring.Arc) []Span {
	if arc.IsWhole() {
		return []Span{Everything}
	}
	first, last := SliceAt(arc.First+(1<<sliceShift-1)), SliceAt(arc.Last)
	switch {
	case !arc.Contains(first.Start()):
		return nil
	case first <= last:
		return []Span{{first, last}}
	}
	return []Span{{0, last}, {first, lastSlice}}
}

// Map gives every slice a value, at first the zero one. It stores runs of equal values, so that its
// size follows the number of keepers and not the number of slices.
type Map[T interface{ Equal(T) bool }] struct{ runs []Run[T] }

// Run is neighbouring slices with one value.
type Run[T any] struct {
	Span
	Value T
}

// At is the value of one slice.
func (m *Map[T]) At(slice Slice) T {
	i := m.find(slice)
	return m.runs[i].Value
}

// In returns a copy of the runs, cut to span.
func (m *Map[T]) In(span Span) []Run[T] {
	first, last := m.find(span.First), m.find(span.Last)
	runs := slices.Clone(m.runs[first : last+1])
	runs[0].First, runs[len(runs)-1].Last = span.First, span.Last
	return runs
}

// Set gives every slice of span the value.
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

func (m *Map[T]) find(slice Slice) int {
	if m.runs == nil {
		m.runs = []Run[T]{{Span: Everything}}
	}
	i, _ := slices.BinarySearchFunc(m.runs, slice, func(r Run[T], s Slice) int { return int(r.Last) - int(s) })
	return i
}

// Pieces cuts span at each of the given slices that lies inside it.
func Pieces(span Span, starts []Slice) []Span {
	slices.Sort(starts)
	var pieces []Span
	for _, start := range starts {
		if span.First < start && start <= span.Last {
			pieces, span.First = append(pieces, Span{span.First, start - 1}), start
		}
	}
	return append(pieces, span)
}
