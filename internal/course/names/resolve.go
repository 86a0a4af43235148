package names

import (
	"context"
	"errors"
	"fmt"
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
	// FullNameOnly says that Publish could not claim the title.
	FullNameOnly bool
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
	newest, allRead := g.newest(online, name, listing, served)
	confirmed := ownerIsSure && listing.Complete && allRead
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
	return Resolved{Edition: newest.Edition, Confirmed: confirmed && !newest.saysMore}, nil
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

// newest returns the newest of known and the listed editions that can be read, and whether every listed record that
// might be newer was read.
func (g *Registry) newest(ctx context.Context, name Name, listing course.Listing, known record) (newest record, allRead bool) {
	newest, allRead = known, true
	for _, key := range listing.By(name.Publisher) { // highest number first
		if key.Serial() < newest.Number {
			return newest, allRead
		}
		if key == newest.noteKey() {
			continue
		}
		patience, cancel := context.WithTimeout(ctx, readLimit)
		r, err := readRecord(patience, g.Store, g.Self.Network, name, key)
		cancel()
		if err != nil && !errors.Is(err, client.ErrGone) {
			allRead = false
		} else if r.newerThan(newest) {
			newest = r
		}
	}
	return newest, allRead && !listing.EndsAmid(name.Publisher)
}
