package catalogue

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const (
	// A publisher's share of the catalogue. Beyond either bound, the courses that changed longest ago are left out.
	maxCards, maxDrawerSize = 1000, 512 << 10
	// hashAt is where the part of a note's key begins that its label, author and serial do not give.
	hashAt = 22
)

// A Card is what a publisher says of one course. Only its name decides what opens.
type Card struct {
	names.Edition
	names.About
	Record     blob.Key // the key of the edition's signed note
	SharedWith ring.ID
	Unlisted   bool
	HasStubs   bool // in place of Key and Record, as in a drawer. Whole keys would be a third of the catalogue.
}

// CardOf returns the card of a course's newest edition.
func CardOf(e names.Resolved) Card {
	return Card{Edition: e.Edition, About: e.About, Record: e.Record, SharedWith: e.Grant.To, Unlisted: e.Unlisted}
}

func (c Card) isShown() bool { return !c.Unlisted && !c.IsWithdrawal() }

// A drawer is one publisher's cards. Their texts lie apart from the rest, a line each, so that they compress well.
type drawer struct{ texts, facts wire.Writer }

func (d drawer) size() int { return len(d.texts) + len(d.facts) }

// newDrawer holds as many of the cards as it may, the newest first.
func newDrawer(author ring.ID, cards []Card) (d drawer) {
	slices.SortFunc(cards, newestFirst)
	for _, card := range cards[:min(len(cards), maxCards)] {
		fuller := d.with(author, card)
		if fuller.size() > maxDrawerSize {
			break
		}
		d = fuller
	}
	return d
}

func newestFirst(a, b Card) int {
	return cmp.Or(cmp.Compare(b.Time.Unix(), a.Time.Unix()), cmp.Compare(a.Name.Title, b.Name.Title), cmp.Compare(a.Name.Publisher, b.Name.Publisher))
}

// with adds a card. Of one that is not shown it keeps only enough to outrank an older card.
func (d drawer) with(author ring.ID, c Card) drawer {
	if !c.isShown() {
		c.About = names.About{}
	}
	d.texts = fmt.Appendf(d.texts, "%s\n%s\n%s\n%s\n", c.Name.Title, c.Title, c.Lecturer, c.Description)

	isShared := c.Name.Publisher != author || c.Second != 0 || c.SharedWith != 0
	d.facts.Flags(c.Unlisted, c.IsWithdrawal(), isShared)
	d.facts.Uvarint(uint64(c.Number))
	d.facts.U32(uint32(c.Time.Unix()))
	if isShared {
		for _, id := range []ring.ID{c.Name.Publisher, c.Second, c.SharedWith} {
			d.facts.U64(uint64(id))
		}
	}
	if c.isShown() {
		d.facts.Raw(c.Key[:blob.StubSize])
		d.facts.Raw(c.Record[hashAt:blob.NoteStubSize])
	}
	return d
}

// cut returns the first card, with only the hash of its Record, and the rest. It is false if the drawer is empty or malformed.
func (d drawer) cut(author ring.ID) (c Card, rest drawer, ok bool) {
	texts, facts, isWhole := []byte(d.texts), wire.NewReader(d.facts), false
	var lines [fields][]byte
	for f := range lines {
		lines[f], texts, isWhole = bytes.Cut(texts, []byte("\n"))
	}
	name, err := names.Parse(string(lines[inName]))
	c.Name = names.Name{Title: name.Title, Publisher: author, Qualified: true}
	c.About = names.About{Title: string(lines[inTitle]), Lecturer: string(lines[inLecturer]), Description: string(lines[inDescription])}
	c.HasStubs = true

	var isWithdrawal, isShared bool
	facts.Flags(&c.Unlisted, &isWithdrawal, &isShared)
	c.Number = uint32(facts.Uvarint())
	c.Time = time.Unix(int64(facts.U32()), 0)
	if isShared {
		c.Name.Publisher, c.Second, c.SharedWith = ring.ID(facts.U64()), ring.ID(facts.U64()), ring.ID(facts.U64())
	}
	if isWithdrawal {
		c.Key = names.NoFiles
	}
	if c.isShown() {
		facts.Fill(c.Key[:blob.StubSize])
		facts.Fill(c.Record[hashAt:blob.NoteStubSize])
	}
	return c, drawer{texts, facts.Rest()}, cmp.Or(err, c.Check()) == nil && isWhole && facts.OK()
}

// whole completes a card that cut has returned. That takes a hash, so it is not done for all.
func (c Card) whole() Card {
	start := c.RecordKey()
	copy(c.Record[:hashAt], start[:])
	return c
}

// each visits the cards that count, with the drawer from each on.
func (d drawer) each(author ring.ID, visit func(c Card, from drawer)) {
	for count := 0; count < maxCards && len(d.texts) > 0 && d.size() <= maxDrawerSize; count++ {
		card, rest, ok := d.cut(author)
		if !ok {
			return
		}
		visit(card, d)
		d = rest
	}
}
