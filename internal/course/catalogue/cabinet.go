package catalogue

import (
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"maps"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
)

// A cabinet is a label under which a member's machines keep the versions of one drawer for each other.
type cabinet struct {
	network
	label string
	lock  cipher.AEAD // nil if every member may read the drawer
}

// A filing is a version of a drawer, and the notes of the versions that it has taken in.
type filing struct {
	version uint32
	text    []byte
	from    []blob.Key
}

// file stores the version that follows some notes.
func (c cabinet) file(ctx context.Context, cards []Card, from []blob.Key) (next filing, err error) {
	next = filing{version: 1, from: from}
	if len(from) > 0 {
		next.version += from[0].Serial()
	}
	d := newDrawer(c.self, cards)
	if c.lock != nil {
		d = drawer{facts: c.lock.Seal(nil, nil, volume{c.self: d}.encode(), nil)}
	}
	if next.text, err = c.noteOf(ctx, d); err != nil {
		return filing{}, err
	}
	return next, c.patient.PostNote(ctx, c.label, next.version, next.text)
}

// checkAlone fails if another of this member's machines has filed a drawer meanwhile. The next try takes that in.
func (c cabinet) checkAlone(ctx context.Context, own filing) error {
	known := append(own.from, blob.NoteKey(blob.NewNote(blob.LabelFor(c.label), c.self, own.version, own.text)))
	notes, err := c.versions(ctx)
	if slices.ContainsFunc(notes, func(key blob.Key) bool { return key.Serial()+1 >= own.version && !slices.Contains(known, key) }) {
		return fmt.Errorf("%w: another machine is announcing this member's courses too", client.ErrRetryLater)
	}
	return err
}

// versions lists the notes of the last drawers, the newest first.
func (c cabinet) versions(ctx context.Context) ([]blob.Key, error) {
	listing, _ := c.store.Notes(ctx, c.label, c.self)
	if !listing.Final() {
		return nil, listing.Err()
	}
	return listing.By(c.self), nil
}

// filed returns the cards of the last drawer, or drawers if two machines have filed one version.
// An earlier one will do only if those are proved lost.
func (c cabinet) filed(ctx context.Context) (cards map[names.Name]Card, notes []blob.Key, err error) {
	cards = map[names.Name]Card{}
	notes, err = c.versions(ctx)
	var read uint32
	for _, key := range notes {
		if key.Serial() < read {
			break
		}
		v, err := c.readDrawer(ctx, key)
		if err != nil && !errors.Is(err, client.ErrLost) {
			return cards, nil, err
		}
		if d, found := c.unlock(v)[c.self]; found {
			read = key.Serial()
			d.each(c.self, func(card Card, _ drawer) { takeIn(cards, card.whole()) })
		}
	}
	return cards, notes, err
}

// unlock returns an empty volume for one that this cabinet's lock did not seal.
func (c cabinet) unlock(v volume) volume {
	if c.lock == nil {
		return v
	}
	text, _ := c.lock.Open(nil, nil, v[c.self].facts, nil)
	v, _ = decodeVolume(text)
	return v
}

func takeIn(cards map[names.Name]Card, card Card) {
	if card.Number >= cards[card.Name].Number {
		cards[card.Name] = card
	}
}

// merge returns the newer card of each course. It changes filed.
func merge(filed map[names.Name]Card, others []Card) []Card {
	for _, card := range others {
		takeIn(filed, card)
	}
	return slices.SortedFunc(maps.Values(filed), newestFirst)
}
