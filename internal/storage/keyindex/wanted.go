package keyindex

import (
	"slices"

	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// Wanted is Records with their wants, which come last. Whatever an index learns from travels so, since plain Records are read as permanent.
type Wanted Records

func (m Wanted) Write(w *wire.Writer) { Records(m).Write(w); m.WriteWants(w) }
func (m *Wanted) Read(r *wire.Reader) { (*Records)(m).Read(r); m.ReadWants(r) }

// HasWants reports whether WriteWants would write anything.
func (m Wanted) HasWants() bool {
	return slices.ContainsFunc(m, func(r Record) bool { return r.Wants != tag.Permanent })
}

// WriteWants appends an optional last field. A list that only tells of new locations takes one byte.
func (m Wanted) WriteWants(w *wire.Writer) {
	if !m.HasWants() {
		return
	}
	tellsAny := slices.ContainsFunc(m, func(r Record) bool { return r.Wants != tag.NoWants })
	if w.Flags(tellsAny); tellsAny {
		for _, record := range m {
			record.Wants.Write(w)
		}
	}
}

// ReadWants gives them to records that have been read.
func (m Wanted) ReadWants(r *wire.Reader) {
	if !r.More() {
		return
	}
	var tellsAny bool
	r.Flags(&tellsAny)
	for i := range m {
		if m[i].Wants = tag.NoWants; tellsAny {
			m[i].Wants = tag.ReadWants(r)
		}
	}
}
