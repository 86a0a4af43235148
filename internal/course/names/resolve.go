package names

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/due"
	"driftwood/internal/ring"
)

const (
	// Of the API's ten seconds, the network may take most (due.Step). These are for the disk, and for a node that has just woken to fetch its orders.
	diskLimit, ordersLimit = 1500 * time.Millisecond, 250 * time.Millisecond
	// readLimit is how long one record is waited for, before an older one is tried.
	readLimit = 3 * time.Second
	// recentLifetime spares a burst of range requests, or the listing of a tree, a slow lookup apiece while the name is in doubt.
	recentLifetime = 2 * time.Second
	recentNames    = 1024
)

// Resolved is the newest edition in reach, and never older than one that this node has served.
type Resolved struct {
	Edition
	Confirmed bool // no newer edition had been acknowledged when the lookup began
}

// Resolve looks a name up.
func (g *Registry) Resolve(ctx context.Context, asked Name) (Resolved, error) {
	ctx, cancel := context.WithTimeout(ctx, due.Step(ctx)+diskLimit)
	defer cancel()
	online, cancel := context.WithTimeout(ctx, due.Step(ctx))
	defer cancel()

	// The editions are listed while the owner is looked for. They are usually all the owner's.
	listed := make(chan course.Listing, 1)
	go func() { listed <- g.list(online, editionsLabel(asked.Title), asked.Publisher) }()
	name, ownerIsSure := asked, true
	if !asked.Qualified {
		owner, sure, err := g.owner(ctx, online, asked.Title)
		if err != nil {
			return Resolved{}, err
		}
		name, ownerIsSure = asked.by(owner), sure
	}
	listing := <-listed
	if !asked.Qualified && len(listing.Keys) == blob.NotesPerPage && listing.Keys[0].Author() != name.Publisher {
		listing = g.list(online, editionsLabel(name.Title), name.Publisher)
	}

	served, err := g.recall(ctx, servedSlot(name))
	if err != nil {
		return Resolved{}, err
	}
	newest, sure := g.newest(online, name, listing, served)
	confirmed := sure && ownerIsSure
	if !newest.exists() {
		if len(listing.By(name.Publisher)) > 0 { // it is known, and may come into reach
			listing.Gap = nil
		}
		return Resolved{}, absent(name, confirmed, listing.Gap)
	}
	if newest, err = g.serve(ctx, asked, newest); err != nil {
		return Resolved{}, err
	}
	if !confirmed && !listing.Final() {
		g.recent.Put(asked, name, 1)
	}
	return Resolved{newest.Edition, confirmed}, nil
}

// Recent is Resolve for bursts of calls, which share their lookups. Only one that began after a call can confirm it.
// One that was not confirmed stands for two seconds.
func (g *Registry) Recent(ctx context.Context, asked Name) (Resolved, error) {
	if name, ok := g.recent.Get(asked); ok {
		ctx, cancel := context.WithTimeout(ctx, diskLimit)
		defer cancel()
		if served, err := g.recall(ctx, servedSlot(name)); err != nil || served.exists() {
			return Resolved{Edition: served.Edition}, err
		}
	}
	for waited := false; ; waited = true {
		own := false
		result, err, _ := g.lookups.Do(asked.String(), func() (any, error) {
			own = true
			return g.Resolve(context.WithoutCancel(ctx), asked)
		})
		if found := result.(Resolved); own || waited || !found.Confirmed && !errors.Is(err, client.ErrNotFound) {
			return found, err
		}
	}
}

func absent(name Name, sure bool, gap error) error {
	switch {
	case sure:
		return fmt.Errorf("%w: no course is named %s", client.ErrNotFound, name)
	case gap != nil:
		return fmt.Errorf("no edition of %s is known: %w", name, gap)
	}
	return fmt.Errorf("%w: no edition of %s is in reach, and too few machines answer to say that there is none", client.ErrRetryLater, name)
}

// serve remembers that asked has led to r. It returns a newer record if another call got there first.
func (g *Registry) serve(ctx context.Context, asked Name, r record) (record, error) {
	if !asked.Qualified {
		isOthers := func(old []byte) bool { return parseRecord(g.Self.Network, old).Name != r.Name }
		if _, err := g.memory.replace(ctx, ownerSlot(asked.Title), r.note, isOthers); err != nil {
			return record{}, err
		}
	}
	return g.advance(ctx, servedSlot(r.Name), r)
}

// list takes a listing that failed for one that shows nothing and proves nothing.
func (g *Registry) list(ctx context.Context, label string, from ring.ID) course.Listing {
	listing, _ := g.Store.Notes(ctx, label, from)
	return listing
}

// newest returns the newest of known and the listed editions that can be read. It is sure if the
// listing is complete, and every record in it that might be newer was read.
func (g *Registry) newest(ctx context.Context, name Name, listing course.Listing, known record) (newest record, sure bool) {
	newest, sure = known, listing.Complete
	for _, key := range listing.By(name.Publisher) { // highest number first
		if key.Serial() < newest.Number {
			return newest, sure
		}
		if key == newest.noteKey() {
			continue
		}
		patience, cancel := context.WithTimeout(ctx, readLimit)
		note, err := g.Store.ReadNote(patience, key)
		cancel()
		if err != nil && !errors.Is(err, client.ErrGone) {
			sure = false
		} else if r := parseRecord(g.Self.Network, note); r.Name == name && r.noteKey() == key && r.newerThan(newest) {
			newest = r
		}
	}
	return newest, sure && !listing.EndsAmid(name.Publisher)
}

// owner returns the one member that claims a title.
func (g *Registry) owner(ctx, online context.Context, title string) (owner ring.ID, sure bool, err error) {
	claims := course.ListAuthors(online, g.Store, claimsLabel(title))
	remembered, err := g.rememberedOwner(ctx, title, claims)
	if err != nil {
		return 0, false, err
	}
	claimants := slices.Compact(slices.Sorted(slices.Values(append(g.claimants(ctx, claims), remembered...))))
	switch claimants, err = g.settle(online, title, claimants, remembered); {
	case err != nil:
		return 0, false, err
	case len(claimants) == 0:
		return 0, false, absent(Name{Title: title}, claims.Complete, claims.Gap)
	case len(claimants) == 1:
		return claimants[0], claims.Complete, nil
	}
	var full []string
	for _, id := range claimants {
		full = append(full, Name{Title: title}.by(id).String())
	}
	return 0, false, fmt.Errorf("%w twice over: ask your lecturer which is meant, %s", client.ErrConflict, strings.Join(full, " or "))
}

// settle narrows rivals down to those that have an edition, which can be none: a claim that was refused may still turn up.
// Of those it keeps to the one whose course this node has served, so that a later claim takes nothing from those who use the first.
func (g *Registry) settle(ctx context.Context, title string, claimants, remembered []ring.ID) ([]ring.ID, error) {
	isKeptTo := func(ids []ring.ID) bool { return len(remembered) > 0 && slices.Contains(ids, remembered[0]) }
	if len(claimants) < 2 {
		return claimants, nil
	} else if isKeptTo(g.preferInGoodStanding(claimants)) {
		return remembered, nil
	}
	seen := map[ring.ID]bool{}
	left := g.preferInGoodStanding(slices.DeleteFunc(slices.Clone(claimants), func(id ring.ID) bool {
		editions := g.list(ctx, editionsLabel(title), id)
		seen[id] = len(editions.By(id)) > 0
		return editions.Complete && !seen[id]
	}))
	switch {
	case isKeptTo(left):
		return remembered, nil
	case slices.ContainsFunc(left, func(id ring.ID) bool { return !seen[id] }):
		return nil, fmt.Errorf("%w: %s has been claimed twice, and too few machines answer to say whose it is: use its full name", client.ErrRetryLater, title)
	}
	return left, nil
}

// preferInGoodStanding leaves out the revoked, unless all are.
func (g *Registry) preferInGoodStanding(ids []ring.ID) []ring.ID {
	if inGoodStanding := slices.DeleteFunc(slices.Clone(ids), g.isRevoked); len(inGoodStanding) > 0 {
		return inGoodStanding
	}
	return ids
}

func (g *Registry) isRevoked(id ring.ID) bool { return !g.Node.RevokedAt(id).IsZero() }

// rememberedOwner returns whose course this node has served under a bare title, if anybody's.
func (g *Registry) rememberedOwner(ctx context.Context, title string, claims course.Listing) ([]ring.ID, error) {
	note, err := g.memory.get(ctx, ownerSlot(title))
	r := parseRecord(g.Self.Network, note)
	if !r.exists() {
		return nil, err
	}
	if g.hasLostClaim(ctx, title, claims, r.Name.Publisher) { // which a listing may not show next time
		_, _ = g.memory.replace(ctx, ownerSlot(title), nil, func(old []byte) bool { return slices.Equal(old, note) })
		return nil, nil
	}
	return []ring.ID{r.Name.Publisher}, nil
}

// hasLostClaim reports whether an author's claim is down: its first that is listed, or else the usual one.
func (g *Registry) hasLostClaim(ctx context.Context, title string, claims course.Listing, author ring.ID) bool {
	usual := blob.NoteKey(blob.NewNote(blob.LabelFor(claimsLabel(title)), author, 0, nil))
	return g.isTakenDown(ctx, append(claims.By(author), usual)[0])
}

// claimants returns the authors of the notes under a title's label of claims. Their keys say all, so
// a claim holds even if every copy of its note is lost. An author's first key is its claim, as it is to keepers.
func (g *Registry) claimants(ctx context.Context, claims course.Listing) (authors []ring.ID) {
	for i, key := range claims.Keys {
		if (i == 0 || claims.Keys[i-1].Author() != key.Author()) && !g.isTakenDown(ctx, key) {
			authors = append(authors, key.Author())
		}
	}
	return authors
}
