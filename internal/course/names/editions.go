package names

import (
	"context"
	"errors"
	"fmt"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/member"
)

// Editions returns every edition of a qualified name that has not been taken down, newest first.
func Editions(ctx context.Context, store course.Store, network member.Network, name Name) (editions []Edition, _ error) {
	listing, err := store.Notes(ctx, editionsLabel(name.Title), name.Publisher)
	if err != nil {
		return nil, err
	}
	if !listing.Complete {
		return nil, fmt.Errorf("%w: too few machines answer to list the editions of %s", client.ErrRetryLater, name)
	}
	if listing.EndsAmid(name.Publisher) {
		return nil, fmt.Errorf("%s has more editions than can be listed", name)
	}
	for _, key := range listing.By(name.Publisher) {
		note, err := store.ReadNote(ctx, key)
		if err != nil && !errors.Is(err, client.ErrGone) {
			return nil, err
		}
		if r := parseRecord(network, note); r.Name == name {
			editions = append(editions, r.Edition)
		}
	}
	return editions, nil
}
