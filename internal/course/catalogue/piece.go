package catalogue

import (
	"bytes"
	"cmp"
	"slices"

	"driftwood/internal/course/names"
	"driftwood/internal/ring"
)

// A field is where on a card a word stands.
type field uint32

const (
	inName field = iota
	inTitle
	inLecturer
	inDescription

	fields
)

// A piece is a volume, made ready to search. It never changes.
type piece struct {
	drawers    []indexed // by author
	vocabulary vocabulary
	words      []uint32 // of all its cards in turn: a word's number, times fields, plus its field
}

// indexed is a drawer, and an entry for each of its cards that is shown.
type indexed struct {
	drawer
	author  ring.ID
	entries []entry
}

type entry struct {
	textsAt, factsAt    uint32 // in its drawer
	firstWord, lastWord uint32 // in the piece's words
	time                uint32
	isOwn               bool // its author owns the course
}

func newPiece(v volume) *piece {
	const bytesPerWord, usesPerWord = 6, 8 // about, so that little has to grow
	words := 0
	for _, d := range v {
		words += len(d.texts) / bytesPerWord
	}
	p, numbers := &piece{words: make([]uint32, 0, words)}, make(map[string]uint32, words/usesPerWord)
	var splitter splitter
	for _, author := range v.authors() {
		d := v[author]
		var entries []entry
		d.each(author, func(c Card, from drawer) {
			if !c.isShown() {
				return
			}
			first := len(p.words)
			for f, text := range [fields]string{inName: c.Name.Title, inTitle: c.Title, inLecturer: c.Lecturer, inDescription: c.Description} {
				for word := range splitter.words(text) {
					p.words = append(p.words, p.vocabulary.number(numbers, word)*uint32(fields)+uint32(f))
				}
			}
			entries = append(entries, entry{
				textsAt: uint32(len(d.texts) - len(from.texts)), factsAt: uint32(len(d.facts) - len(from.facts)),
				firstWord: uint32(first), lastWord: uint32(len(p.words)), time: uint32(c.Time.Unix()), isOwn: c.Name.Publisher == author,
			})
		})
		p.drawers = append(p.drawers, indexed{d, author, entries})
	}
	return p
}

// drawerOf takes an author whose drawer the piece has.
func (p *piece) drawerOf(author ring.ID) indexed {
	at, _ := slices.BinarySearchFunc(p.drawers, author, func(d indexed, author ring.ID) int { return cmp.Compare(d.author, author) })
	return p.drawers[at]
}

func (d indexed) card(e entry) Card {
	card, _, _ := drawer{d.texts[e.textsAt:], d.facts[e.factsAt:]}.cut(d.author)
	return card.whole()
}

// isNamed spares a look at the whole card.
func (d indexed) isNamed(e entry, title string) bool {
	name, _, _ := bytes.Cut(d.texts[e.textsAt:], []byte("\n"))
	return string(name) == title
}

// find returns the drawer's card of a course, or the zero one.
func (d indexed) find(name names.Name) Card {
	for _, e := range d.entries {
		if d.isNamed(e, name.Title) && d.card(e).Name == name {
			return d.card(e)
		}
	}
	return Card{}
}
