package course

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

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
	return (&lister{store: store, label: label}).between(ctx, 0, math.MaxUint64)
}

// ListManyAuthors is ListAuthors for a label that is likely to fill more than a page. It saves a round trip then.
func ListManyAuthors(ctx context.Context, store Store, label string) Listing {
	return (&lister{store: store, label: label}).halves(ctx, 0, math.MaxUint64)
}

// maxPages ends a listing for which a keeper keeps making authors up.
const maxPages = 1024

type lister struct {
	store Store
	label string
	pages atomic.Int32
}

// between lists the halves of what a full page has left side by side. So a crowd costs few round trips,
// and an author that floods the label costs one.
func (l *lister) between(ctx context.Context, first, last ring.ID) Listing {
	if l.pages.Add(1) > maxPages {
		return Listing{}
	}
	page, err := l.store.Notes(ctx, l.label, first)
	if err != nil {
		return Listing{}
	}
	page.Keys = slices.DeleteFunc(page.Keys, func(key blob.Key) bool { return key.Author() > last })
	if len(page.Keys) < blob.NotesPerPage || page.Keys[len(page.Keys)-1].Author() == last {
		return page
	}
	return page.then(l.halves(ctx, page.Keys[len(page.Keys)-1].Author()+1, last))
}

func (l *lister) halves(ctx context.Context, first, last ring.ID) Listing {
	middle, upper := first+(last-first)/2, Listing{Complete: true}
	var beside sync.WaitGroup
	if middle < last {
		beside.Go(func() { upper = l.between(ctx, middle+1, last) })
	}
	lower := l.between(ctx, first, middle)
	beside.Wait()
	return lower.then(upper)
}

// then appends the next keys, and lets the less sure listing speak for both.
func (l Listing) then(next Listing) Listing {
	both := l
	if l.Final() && !next.Complete {
		both = next
	}
	both.Keys = slices.Concat(l.Keys, next.Keys)
	return both
}
