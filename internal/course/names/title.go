package names

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/ring"
)

// owner returns the member whose title it is.
func (g *Registry) owner(ctx, online context.Context, title string, claims course.Listing) (ring.ID, error) {
	claimants, err := g.claimants(ctx, online, title, claims)
	switch {
	case err != nil:
		return 0, err
	case len(claimants) == 0:
		return 0, absent(Name{Title: title}, claims.Complete, claims.Gap)
	case len(claimants) == 1:
		return claimants[0], nil
	}
	var full []string
	for _, id := range claimants {
		full = append(full, Name{Title: title}.by(id).String())
	}
	return 0, fmt.Errorf("%w twice over: ask your lecturer which is meant, %s", client.ErrConflict, strings.Join(full, " or "))
}

// claimants returns those whose claim to a title stands, be it listed or remembered.
//
// Only the winner of the bidding claims, so that is one member at most. A second takes a hostile member, an untrue
// write-off, or a claim from data format 4. It counts only beside an edition, and takes nothing from this node's readers.
func (g *Registry) claimants(ctx, online context.Context, title string, claims course.Listing) ([]ring.ID, error) {
	served, err := g.servedOwner(ctx, title, claims)
	if err != nil || slices.ContainsFunc(served, g.isMember) {
		return served, err
	}
	all := served
	for _, claim := range g.standing(ctx, claims) {
		if !slices.Contains(all, claim.Author()) {
			all = append(all, claim.Author())
		}
	}
	if len(all) < 2 {
		return all, nil
	}

	editions := course.ListAuthors(online, g.Store, editionsLabel(title))
	rivals := those(all, func(id ring.ID) bool { return len(editions.By(id)) > 0 })
	if len(rivals) < len(all) && !editions.Complete {
		return nil, fmt.Errorf("%w: %s has been claimed twice, and too few machines answer to say whose it is: use its full name", client.ErrRetryLater, title)
	}
	if members := those(rivals, g.isMember); len(members) > 0 {
		return members, nil
	}
	return rivals, nil
}

func those(ids []ring.ID, that func(ring.ID) bool) []ring.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id ring.ID) bool { return !that(id) })
}

func (g *Registry) isMember(id ring.ID) bool { return g.Node.RevokedAt(id).IsZero() }

// servedOwner returns whose course this node has served under a bare title, if anybody's.
func (g *Registry) servedOwner(ctx context.Context, title string, claims course.Listing) ([]ring.ID, error) {
	note, err := g.memory.get(ctx, ownerSlot(title))
	r := parseRecord(g.Self.Network, note)
	if errors.Is(err, errForgotten) && claims.Final() && (claims.Complete || !errors.Is(err, errUnread)) {
		return nil, nil
	} else if !r.exists() {
		return nil, err
	}
	if g.hasLostClaim(ctx, title, claims, r.Name.Publisher) { // which a listing may not show next time
		_, _ = g.memory.update(ctx, ownerSlot(title), func(held []byte) []byte {
			if slices.Equal(held, note) {
				return nil
			}
			return held
		})
		return nil, nil
	}
	return []ring.ID{r.Name.Publisher}, nil
}

// hasLostClaim reports whether an author's claim is down: its first that is listed, or else the usual one.
func (g *Registry) hasLostClaim(ctx context.Context, title string, claims course.Listing, author ring.ID) bool {
	usual := blob.NoteKey(claimNote(title, author))
	return g.isTakenDown(ctx, append(claims.By(author), usual)[0])
}

func claimNote(title string, author ring.ID) []byte {
	return blob.NewNote(blob.LabelFor(claimsLabel(title)), author, 0, nil)
}

// standing returns each author's first key, unless that is taken down. The key of a claim or a bid says all,
// so it holds even if every copy of its note is lost.
func (g *Registry) standing(ctx context.Context, listing course.Listing) (keys []blob.Key) {
	for i, key := range listing.Keys {
		isFirst := i == 0 || listing.Keys[i-1].Author() != key.Author()
		if isFirst && !g.isTakenDown(ctx, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// TitleRuling is what the operator's orders say of a course's hold on its bare title.
type TitleRuling int

// The rulings.
const (
	TitleStands TitleRuling = iota
	TitleAtRisk             // its owner is revoked, so another member's claim would count for more
	TitleFreed              // its claim is taken down
)

// RulingOn takes a full name, and asks no other node.
func (g *Registry) RulingOn(ctx context.Context, name Name) TitleRuling {
	switch {
	case g.hasLostClaim(ctx, name.Title, course.Listing{}, name.Publisher):
		return TitleFreed
	case !g.isMember(name.Publisher):
		return TitleAtRisk
	}
	return TitleStands
}
