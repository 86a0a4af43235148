package keyset

import (
	"encoding/binary"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/wire"
)

// Sketch finds the few keys in which two large sets differ, in bytes that depend on the difference alone.
// It is an invertible Bloom lookup table (Eppstein, Goodrich, Uyeda and Varghese, 2011) of the keys' tags.
// Tags can collide, so what it finds is a guess, which a Digest must confirm.
type Sketch struct {
	salt  uint32 // so that no collision happens twice
	cells []cell // the rows, one after the other
}

// Tag is a key's short name in one sketch.
type Tag uint32

// A cell is the exclusive or of some tags, and that of their checks.
type cell struct {
	tag   Tag
	check uint16
}

const (
	// MaxDifferences is what the largest sketch is made for. It takes two datagrams.
	MaxDifferences = 180
	// Each tag is in one cell of every row. Four rows need 1.3 cells for a difference, and more for a few:
	// with those of NewSketch, a few sketches in a hundred fail.
	rows, spareCells = 4, 16
	maxRow           = (MaxDifferences*7/5 + spareCells) / rows
)

// NewSketch returns an empty one, with room for so many differences.
func NewSketch(differences int, salt uint32) *Sketch {
	row := min((differences*7/5+spareCells)/rows, maxRow)
	return &Sketch{salt, make([]cell, rows*row)}
}

// Mix is the finalizer of SplitMix64.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Tag names a key.
func (s *Sketch) Tag(key blob.Key) Tag {
	hash := uint64(s.salt)
	for at := 0; at < len(key); at += 8 {
		hash = Mix(hash ^ binary.BigEndian.Uint64(key[at:]))
	}
	return Tag(hash)
}

func (t Tag) check() uint16 { return uint16(Mix(^uint64(t))) }

// Toggle puts a tag in, or takes it out. After the tags of two sets, only those in which they differ are left.
func (s *Sketch) Toggle(tag Tag) {
	width, places, check := len(s.cells)/rows, Mix(uint64(tag)), tag.check()
	for row := range rows {
		c := &s.cells[row*width+int(uint16(places>>(16*row)))*width>>16]
		c.tag, c.check = c.tag^tag, c.check^check
	}
}

// Drain takes all the tags out. It fails if there are too many.
func (s *Sketch) Drain() (tags Tags, ok bool) {
	for found := true; found && len(tags) <= len(s.cells); {
		found = false
		for i := range s.cells {
			if c := s.cells[i]; c != (cell{}) && c.check == c.tag.check() {
				s.Toggle(c.tag)
				tags, found = append(tags, c.tag), true
			}
		}
	}
	if len(tags) > len(s.cells) || slices.ContainsFunc(s.cells, func(c cell) bool { return c != cell{} }) {
		return nil, false
	}
	slices.Sort(tags)
	return tags, true
}

func (s *Sketch) Write(w *wire.Writer) {
	w.U32(s.salt)
	w.Uvarint(uint64(len(s.cells) / rows))
	for _, c := range s.cells {
		w.U32(uint32(c.tag))
		w.U16(c.check)
	}
}

func (s *Sketch) Read(r *wire.Reader) {
	s.salt = r.U32()
	if s.cells = make([]cell, rows*r.Count(maxRow)); len(s.cells) == 0 {
		r.Fail()
	}
	for i := range s.cells {
		s.cells[i] = cell{Tag(r.U32()), r.U16()}
	}
}

// Tags is some of those that a sketch has given, in ascending order.
type Tags []Tag

func (m Tags) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	for _, tag := range m {
		w.U32(uint32(tag))
	}
}

func (m *Tags) Read(r *wire.Reader) {
	*m = make(Tags, r.Count(rows*maxRow))
	for i := range *m {
		(*m)[i] = Tag(r.U32())
	}
}
