package course

import (
	"context"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

// maxPages bounds a listing of all authors. One that floods a label costs it one page.
const maxPages = 8

// Listing is the keys of some notes of one label: by author, and each author's highest serial first.
type Listing struct {
	Keys     []blob.Key
	Complete bool // a quorum proves that no acknowledged note is missing among them

	// Only a node's own Store tells these.
	Gap  error     // why it is not complete, if a quorum has answered and the label lies in a gap
	Time time.Time // by most of the keepers' clocks, or zero if too few answered
}

// Final reports whether a quorum has answered, so that there is nobody else to wait for.
func (l Listing) Final() bool { return l.Complete || l.Gap != nil }

// By returns one author's keys.
func (l Listing) By(author ring.ID) []blob.Key {
	return slices.DeleteFunc(slices.Clone(l.Keys), func(key blob.Key) bool { return key.Author() != author })
}

// EndsAmid reports whether l is a full page that may have left out some of an author's keys.
func (l Listing) EndsAmid(author ring.ID) bool {
	return len(l.Keys) == blob.NotesPerPage && l.Keys[len(l.Keys)-1].Author() <= author
}

// ListAuthors lists the first notes of every author under a label. It is incomplete if a page fails.
func ListAuthors(ctx context.Context, store Store, label string) Listing {
	all, from := Listing{Complete: true}, ring.ID(0)
	for range maxPages {
		page, err := store.Notes(ctx, label, from)
		if err != nil {
			break
		}
		if all.Final() && !page.Complete { // the least sure page speaks for all
			all.Complete, all.Gap = false, page.Gap
		}
		all.Keys, all.Time = append(all.Keys, page.Keys...), page.Time
		if len(page.Keys) < blob.NotesPerPage {
			return all
		}
		if from = page.Keys[len(page.Keys)-1].Author() + 1; from == 0 {
			return all
		}
	}
	return Listing{Keys: all.Keys}
}
