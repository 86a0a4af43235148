package partition

import "slices"

// Set is some partitions. Its zero value has none.
type Set struct{ in Map[flag] }

type flag bool

func (f flag) Equal(other flag) bool { return f == other }

// Put adds a span to the set, or takes it out.
func (s *Set) Put(span Span, in bool) { s.in.Set(span, flag(in)) }

// Has reports whether a partition is in the set.
func (s *Set) Has(p ID) bool { return bool(s.in.At(p)) }

// Overlaps reports whether any partition of a span is.
func (s *Set) Overlaps(span Span) bool {
	return slices.ContainsFunc(s.in.In(span), func(run Run[flag]) bool { return bool(run.Value) })
}

// Spans lists in order the longest spans that are in the set, or else those that are not.
func (s *Set) Spans(in bool) (spans []Span) {
	for _, run := range s.in.In(Everything) {
		if bool(run.Value) == in {
			spans = append(spans, run.Span)
		}
	}
	return spans
}

// Edges lists where its spans begin, and those between them.
func (s *Set) Edges() []ID { return Edges(s.in.In(Everything)) }
