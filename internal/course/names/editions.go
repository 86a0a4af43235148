package names

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

const (
	// The editions before a given one do not change, so they are kept for the ranges that follow a first.
	historyLifetime, historyRoom = time.Minute, 1 << 14
	recordsAtOnce                = 16
)

// ErrNoSuchEdition says that a course is there, but no edition of it has some ID.
var ErrNoSuchEdition = fmt.Errorf("%w among the editions of this course", client.ErrNotFound)

// History returns every edition that asked can have led to, given the one that it leads to now. See Editions.
func (g *Registry) History(ctx context.Context, asked Name, newest Edition) ([]Edition, error) {
	kept := g.Follower.Kept(newest.Name).Histories[asked.String()]
	if slices.ContainsFunc(kept, func(e Edition) bool { return e.ID() == newest.ID() }) {
		return kept, nil
	}
	slot := asked.String() + " " + newest.Name.String() + " " + newest.ID()
	if editions, ok := g.histories.Get(slot); ok {
		return editions, nil
	}
	editions, err := Editions(ctx, g.Store, g.Self.Network, asked, newest.Name.Publisher)
	if err == nil {
		g.histories.Put(slot, editions, 1+len(editions))
	}
	return editions, err
}

// Edition returns the edition of a full name that has this ID.
func (g *Registry) Edition(ctx context.Context, name Name, id string) (Edition, error) {
	errNone := fmt.Errorf("%.40q: %w", id, ErrNoSuchEdition)
	number, ok := numberOf(id)
	if !ok {
		return Edition{}, errNone
	}
	if kept := g.kept(ctx, name); kept.ID() == id {
		return kept.Edition, nil
	}
	listing, err := g.Store.NotesBelow(ctx, editionsLabel(name.Title), name.Publisher, number)
	if err != nil {
		return Edition{}, err
	}
	for _, key := range listing.By(name.Publisher) {
		if key.Serial() != number {
			break
		}
		r, err := readRecord(ctx, g.Store, g.Self.Network, name, key)
		if err != nil || r.ID() == id {
			return r.Edition, err
		}
	}
	if !listing.Complete {
		return Edition{}, fmt.Errorf("edition %d of %s is not in reach: %w", number, name, listing.Err())
	}
	return Edition{}, errNone
}

// Editions returns every edition that asked can ever have led to, newest first. It fails unless all can be read, and are this publisher's.
func Editions(ctx context.Context, store course.Store, network member.Network, asked Name, publisher ring.ID) ([]Edition, error) {
	if !asked.Qualified {
		switch claims := course.ListAuthors(ctx, store, claimsLabel(asked.Title)); {
		case !claims.Complete:
			return nil, fmt.Errorf("nobody can say who has claimed %s: %w", asked, claims.Err())
		case len(claims.By(publisher)) < len(claims.Keys):
			return nil, fmt.Errorf("another publisher has claimed %s too", asked)
		}
	}
	name := asked.by(publisher)
	keys, err := recordKeys(ctx, store, name)
	if err != nil {
		return nil, err
	}
	editions := make([]Edition, len(keys))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(recordsAtOnce)
	for i, key := range keys {
		reads.Go(func() error {
			r, err := readRecord(ctx, store, network, name, key)
			if errors.Is(err, client.ErrGone) {
				return fmt.Errorf("the record of edition %d was taken down", key.Serial())
			}
			editions[i] = r.Edition
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(editions, func(e Edition) bool { return e.Number == 0 }), nil
}

// recordKeys lists all the records of a full name. Pages overlap, since two records can have one number.
func recordKeys(ctx context.Context, store course.Store, name Name) (keys []blob.Key, _ error) {
	for from := uint32(math.MaxUint32); ; {
		page, err := store.NotesBelow(ctx, editionsLabel(name.Title), name.Publisher, from)
		if err != nil {
			return nil, err
		}
		if !page.Complete {
			return nil, fmt.Errorf("not every edition of %s can be listed: %w", name, page.Err())
		}
		keys = append(keys, page.By(name.Publisher)...)
		if !page.EndsAmid(name.Publisher) {
			slices.SortFunc(keys, blob.Key.Compare)
			return slices.Compact(keys), nil
		}
		last := keys[len(keys)-1].Serial()
		if last == from {
			return nil, fmt.Errorf("%s has more records of edition %d than can be listed", name, last)
		}
		from = last
	}
}

// readRecord takes a note that is no record of this name, under its own number, for none.
func readRecord(ctx context.Context, store course.Store, network member.Network, name Name, key blob.Key) (record, error) {
	note, err := store.ReadNote(ctx, key)
	r := parseRecord(network, note)
	if r.Name != name || r.noteKey() != key {
		return record{}, err
	}
	return r, nil
}
