package names

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/ring"
)

// keysDownTo returns the signer's keys in a page of one of the series' labels, and in as many further pages as it takes to have
// all with the lowest number. Pages overlap, since several notes can have one number. Beside an error it returns those that it has.
func (s series) keysDownTo(lowest uint32, page course.Listing, below func(number uint32) (course.Listing, error)) (keys []blob.Key, doubt error) {
	for from := uint32(0); ; {
		keys = append(keys, page.By(s.signer())...)
		slices.SortFunc(keys, blob.Key.Compare)
		keys = slices.Compact(keys)
		if !page.EndsAmid(s.signer()) || len(keys) == 0 || keys[len(keys)-1].Serial() < lowest {
			return keys, doubt
		}
		last := keys[len(keys)-1].Serial()
		if last == from {
			return keys, fmt.Errorf("%w: %s has more notes of edition %d than can be listed", client.ErrRetryLater, s.name, last)
		}
		var err error
		page, err = below(last)
		from, doubt = last, cmp.Or(doubt, err)
	}
}

// recordKeys lists the records of a series, and fails unless they are all.
func recordKeys(ctx context.Context, store course.Store, s series) ([]blob.Key, error) {
	below := func(number uint32) (course.Listing, error) {
		page, err := store.NotesBelow(ctx, s.editions(), s.signer(), number)
		if err == nil && !page.Complete {
			err = fmt.Errorf("not every edition of %s can be listed: %w", s.name, page.Err())
		}
		return page, err
	}
	first, doubt := below(s.lastNumber())
	keys, later := s.keysDownTo(0, first, below)
	return keys, cmp.Or(doubt, later)
}

// numbersBelow lists a page of the notes by which a series numbers its editions. Each refused change leaves some, so they can fill many.
func (g *Registry) numbersBelow(ctx context.Context, of series, isEnough func(course.Listing) bool) func(uint32) (course.Listing, error) {
	return func(number uint32) (course.Listing, error) {
		page := patiently(ctx, isEnough, func() course.Listing {
			listing, _ := g.Store.NotesBelow(ctx, of.numbers(), of.signer(), number) // one that failed proves nothing
			return listing
		})
		if !isEnough(page) {
			return page, page.Err()
		}
		return page, nil
	}
}

// NewestRecords lists those that a reader of an edition needs, or would take instead: its own, any newer, and the owner's last.
// second is the course's second publisher, or zero.
func NewestRecords(ctx context.Context, store course.Store, name Name, second ring.ID, number uint32) (keys []blob.Key, _ error) {
	for _, of := range slices.Compact([]series{{name: name}, {name, second}}) {
		page, err := store.NotesBelow(ctx, of.editions(), of.signer(), of.lastNumber())
		if err != nil {
			return nil, err
		}
		for i, key := range page.By(of.signer()) {
			if key.Serial() >= number || i == 0 && of.second == 0 {
				keys = append(keys, key)
			}
		}
	}
	return keys, nil
}
