package course

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"driftwood/client"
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
	Gap       error  // why it is not complete, if a quorum has answered and the label lies in a gap
	Doubt     string // who is missing, if no quorum has answered
	WriteOffs int    // how many the authority has given, all that can have left the gap among them
	// FirstPervades says that every quorum knows the first key, and Quorate that one has answered, though it may not know all.
	FirstPervades, Quorate bool
}

// Final reports whether a quorum has answered, so that there is nobody else to wait for.
func (l Listing) Final() bool { return l.Complete || l.Gap != nil }

// Err says why the listing is not complete, or is nil.
func (l Listing) Err() error {
	if l.Final() {
		return l.Gap
	}
	return fmt.Errorf("%w: %s", client.ErrRetryLater, cmp.Or(l.Doubt, "too few machines answer"))
}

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
			all.Complete, all.Gap, all.Doubt = false, page.Gap, page.Doubt
		}
		all.Keys = append(all.Keys, page.Keys...)
		if len(page.Keys) < blob.NotesPerPage {
			return all
		}
		if from = page.Keys[len(page.Keys)-1].Author() + 1; from == 0 {
			return all
		}
	}
	return Listing{Keys: all.Keys}
}
