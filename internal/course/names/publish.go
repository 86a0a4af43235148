package names

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
)

const (
	// intentLifetime is how long an intent keeps others off a title. It outlasts the calls of a claim,
	// and frees a title whose claimant crashed.
	intentLifetime = 2 * time.Minute
	// quorumPatience rides out a passing lack of quorum, which would make the edition's number jump.
	quorumPatience = 3 * time.Second
	// maxJump is the year 2097. It leaves numbers to count on with, whatever a clock or a keeper says.
	maxJump = 0xF000_0000
)

// Publish makes key the newest edition of this member's course. A bare name also claims the title.
// The claim and the edition are put even if they are there already, so that each has three copies now.
func (g *Registry) Publish(ctx context.Context, asked Name, key blob.Key) (Resolved, error) {
	if !g.Self.MayPublish {
		return Resolved{}, fmt.Errorf("%w: this node's credential has no right to publish", client.ErrForbidden)
	}
	if asked.Qualified && asked.Publisher != g.Self.ID {
		return Resolved{}, fmt.Errorf("%w: only its own publisher's node can sign for %s", client.ErrForbidden, asked)
	}
	g.signing.Lock()
	defer g.signing.Unlock()
	if !asked.Qualified {
		if err := g.claim(ctx, asked.Title); err != nil {
			return Resolved{}, err
		}
	}
	r, complete, err := g.nextRecord(ctx, asked.by(g.Self.ID), key)
	if err != nil {
		return Resolved{}, err
	}
	if err := g.Store.PostNote(ctx, editionsLabel(asked.Title), r.Number, r.note); err != nil {
		return Resolved{}, fmt.Errorf("store the edition's record: %w", err)
	}
	_, err = g.serve(ctx, asked, r)
	return Resolved{r.Edition, complete}, err
}

// nextRecord returns a record of key whose number is above that of every other edition of the course.
//
// Editions may be out of sight: for now if the listing is incomplete, or until machines return that
// were written off. The number then jumps to the time in Unix seconds. No earlier edition can have
// counted that far, whichever machine signed it.
func (g *Registry) nextRecord(ctx context.Context, name Name, key blob.Key) (r record, complete bool, err error) {
	var listing course.Listing
	_, _ = client.Retry(ctx, quorumPatience, func() (struct{}, error) { // it goes on without a quorum
		if listing = g.list(ctx, editionsLabel(name.Title), name.Publisher); !listing.Complete {
			return struct{}{}, client.ErrRetryLater
		}
		return struct{}{}, nil
	})
	served, err := g.recall(ctx, servedSlot(name))
	if err != nil {
		return record{}, false, err
	}
	signed, err := g.recall(ctx, signedSlot(name.Title))
	if err != nil {
		return record{}, false, err
	}
	online, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	newest, sure := g.newest(online, name, listing, served)
	if signed.newerThan(newest) {
		newest = signed
	}
	highest := newest.Number
	for _, listed := range listing.By(name.Publisher) { // those that are lost too
		if listed.Serial() <= maxJump {
			highest = max(highest, listed.Serial())
		}
	}

	now, writeOff := g.Node.NetworkTime(), numberAt(g.Node.LastWriteOff())
	switch {
	case highest == math.MaxUint32:
		return record{}, false, fmt.Errorf("%w: %s has run out of edition numbers: choose another name", client.ErrConflict, name)
	case !listing.Complete || highest < writeOff:
		highest = max(highest, writeOff, numberAt(now))
	case sure && newest.exists() && newest.Key == key:
		return newest, true, nil
	}
	r = sign(g.Self, Edition{name, highest + 1, key, now})
	_, err = g.advance(ctx, signedSlot(name.Title), r)
	return r, listing.Complete, err
}

func numberAt(t time.Time) uint32 { return uint32(min(max(t.Unix(), 0), maxJump)) }

// claim takes a title. Keepers refuse a second claim, but two at once could each reach some of them
// first. So a claimant posts its intent before it looks for rivals: of two, at least one gives way.
func (g *Registry) claim(ctx context.Context, title string) error {
	isOwn, err := g.checkClaims(ctx, title)
	if err == nil && !isOwn {
		err = g.announce(ctx, title)
	}
	if err != nil {
		return err
	}
	if err := g.Store.PostNote(ctx, claimsLabel(title), 0, nil); err != nil {
		return fmt.Errorf("store the claim to %s: %w", title, err)
	}
	return nil
}

// checkClaims reports whether this member has claimed a title, and fails if only another has.
func (g *Registry) checkClaims(ctx context.Context, title string) (isOwn bool, err error) {
	claimants, _ := g.claimants(ctx, title)
	if len(claimants) == 0 {
		claimants, err = g.rememberedOwner(ctx, title)
	}
	if isOwn = slices.Contains(claimants, g.Self.ID); !isOwn && len(claimants) > 0 {
		err = fmt.Errorf("%w by %s@%s: choose another, or publish as %[2]s@%[4]s", client.ErrConflict, title, claimants[0], g.Self.ID)
	}
	return isOwn, err
}

// announce posts an intent, which is an empty note whose serial is its time, and fails if it has a rival.
func (g *Registry) announce(ctx context.Context, title string) error {
	now := g.Node.NetworkTime()
	if err := g.Store.PostNote(ctx, intentsLabel(title), numberAt(now), nil); err != nil {
		return fmt.Errorf("store the claim to %s: %w", title, err)
	}
	for _, key := range course.ListAuthors(ctx, g.Store, intentsLabel(title)).Keys {
		if age := now.Sub(time.Unix(int64(key.Serial()), 0)); key.Author() != g.Self.ID && age.Abs() < intentLifetime {
			return fmt.Errorf("%w: %s is claiming it just now: choose another, or try again in %v", client.ErrConflict, key.Author(), intentLifetime)
		}
	}
	return nil
}
