package names

import (
	"context"
	"errors"
	"fmt"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

// Editions returns every edition that asked can ever have led to, newest first. It fails unless all can be read, and are this publisher's.
func Editions(ctx context.Context, store course.Store, network member.Network, asked Name, publisher ring.ID) (editions []Edition, _ error) {
	if !asked.Qualified {
		switch claims := course.ListAuthors(ctx, store, claimsLabel(asked.Title)); {
		case !claims.Complete:
			return nil, fmt.Errorf("%w: too few machines answer to say who has claimed %s", client.ErrRetryLater, asked)
		case len(claims.By(publisher)) < len(claims.Keys):
			return nil, fmt.Errorf("another publisher has claimed %s too", asked)
		}
	}
	name := asked.by(publisher)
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
		if errors.Is(err, client.ErrGone) {
			return nil, fmt.Errorf("the record of edition %d was taken down", key.Serial())
		} else if err != nil {
			return nil, err
		}
		if r := parseRecord(network, note); r.Name == name {
			editions = append(editions, r.Edition)
		}
	}
	return editions, nil
}
