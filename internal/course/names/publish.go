package names

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/due"
	"driftwood/internal/ring"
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

var errPublishLate = fmt.Errorf("%w: the edition could not be stored in time, though it may yet be seen: publish it again", client.ErrRetryLater)

// Publish makes key the newest edition of this member's course. A bare name also claims the title.
// The claim and the edition are put even if they are there already, so that each has three copies now.
func (g *Registry) Publish(ctx context.Context, asked Name, key blob.Key) (Resolved, error) {
	if !g.Self.MayPublish {
		return Resolved{}, fmt.Errorf("%w: this node's credential has no right to publish", client.ErrForbidden)
	}
	if asked.Qualified && asked.Publisher != g.Self.ID {
		return Resolved{}, fmt.Errorf("%w: only its own publisher's node can sign for %s", client.ErrForbidden, asked)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx)+diskLimit, errPublishLate)
	defer cancel()
	turn := g.signing[blob.KeyOf([]byte(asked.Title))[0]]
	if turn.Acquire(ctx, 1) != nil {
		return Resolved{}, context.Cause(ctx)
	}
	var edition Resolved
	done := make(chan error, 1)
	go func() { // a put cannot be called off, and the next edition waits for it
		defer turn.Release(1)
		var err error
		edition, err = g.publish(ctx, asked, key)
		done <- err
	}()
	select {
	case err := <-done:
		return edition, err
	case <-ctx.Done():
		return Resolved{}, context.Cause(ctx)
	}
}

// survey is what the network says of a course before an edition is signed.
type survey struct{ claims, editions, numbers course.Listing }

// publish has the edition's number stored before the edition. One that is refused may still turn up,
// and whoever signs the next, on any machine, then knows to count higher.
func (g *Registry) publish(ctx context.Context, asked Name, key blob.Key) (Resolved, error) {
	name := asked.by(g.Self.ID)
	var s survey
	var lists sync.WaitGroup
	own := func(label string) course.Listing {
		return patiently(ctx, func(ctx context.Context) course.Listing { return g.list(ctx, label, name.Publisher) })
	}
	lists.Go(func() { s.editions = own(editionsLabel(name.Title)) })
	lists.Go(func() { s.numbers = own(numbersLabel(name.Title)) })
	if !asked.Qualified {
		s.claims = g.listAuthors(ctx, claimsLabel(name.Title))
	}
	lists.Wait()
	if !asked.Qualified {
		if err := g.prepareClaim(ctx, name.Title, s.claims); err != nil {
			return Resolved{}, err
		}
	}
	r, err := g.nextRecord(ctx, name, key, s)
	if err != nil {
		return Resolved{}, err
	}
	var posts errgroup.Group
	posts.Go(func() error { return g.post(ctx, numbersLabel(name.Title), r.Number, nil) })
	if !asked.Qualified {
		posts.Go(func() error { return g.post(ctx, claimsLabel(name.Title), 0, nil) })
	}
	if err := posts.Wait(); err != nil {
		return Resolved{}, err
	}
	if err := g.post(ctx, editionsLabel(name.Title), r.Number, r.note); err != nil {
		return Resolved{}, err
	}
	_, err = g.serve(ctx, asked, r)
	return Resolved{r.Edition, s.complete()}, err
}

func (s survey) complete() bool { return s.editions.Complete && s.numbers.Complete }

func (g *Registry) post(ctx context.Context, label string, serial uint32, text []byte) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err := g.Store.PostNote(ctx, label, serial, text); err != nil {
		return fmt.Errorf("store the note %s: %w", label, err)
	}
	return nil
}

// patiently lists until a quorum has answered, or quorumPatience has passed.
func patiently(ctx context.Context, list func(context.Context) course.Listing) (listing course.Listing) {
	ctx, cancel := context.WithTimeout(ctx, quorumPatience)
	defer cancel()
	_, _ = client.Retry(ctx, quorumPatience-time.Second, func() (struct{}, error) {
		again := list(ctx)
		if again.Final() {
			listing = again
			return struct{}{}, nil
		}
		if listing.Keys = append(listing.Keys, again.Keys...); !again.Time.IsZero() {
			listing.Time = again.Time
		}
		return struct{}{}, client.ErrRetryLater
	})
	if !listing.Final() {
		slices.SortFunc(listing.Keys, blob.Key.Compare)
		listing.Keys = slices.Compact(listing.Keys)
	}
	return listing
}

func (g *Registry) listAuthors(ctx context.Context, label string) course.Listing {
	return patiently(ctx, func(ctx context.Context) course.Listing { return course.ListAuthors(ctx, g.Store, label) })
}

// nextRecord returns a record of key whose number is above that of every other edition of the course.
//
// Editions may be out of sight: for now if a listing is incomplete, or until machines return that
// were written off. The number then jumps to the time in Unix seconds, by the keepers' clocks. No earlier
// edition can have counted that far, whichever machine signed it.
func (g *Registry) nextRecord(ctx context.Context, name Name, key blob.Key, s survey) (record, error) {
	served, err := g.recall(ctx, servedSlot(name))
	if err != nil {
		return record{}, err
	}
	signed, err := g.recall(ctx, signedSlot(name.Title))
	if err != nil {
		return record{}, err
	}
	highest := max(served.Number, signed.Number)
	for _, listed := range slices.Concat(s.editions.By(name.Publisher), s.numbers.By(name.Publisher)) { // those that are lost too
		if listed.Serial() <= maxJump {
			highest = max(highest, listed.Serial())
		}
	}

	now, writeOff := g.timeOf(s.editions), numberAt(g.Node.LastWriteOff())
	switch jump := !s.complete() || highest < writeOff; {
	case highest == math.MaxUint32:
		return record{}, fmt.Errorf("%w: %s has run out of edition numbers: choose another name", client.ErrConflict, name)
	case jump && s.editions.Time.IsZero():
		return record{}, fmt.Errorf("%w: too few machines answer to number the next edition of %s", client.ErrRetryLater, name)
	case jump:
		highest = max(highest, writeOff, numberAt(now))
	default:
		online, cancel := context.WithTimeout(ctx, readLimit)
		defer cancel()
		if newest, sure := g.newest(online, name, s.editions, served); sure && newest.exists() && newest.Number == highest && newest.Key == key {
			return newest, nil
		}
	}
	r := sign(g.Self, Edition{name, highest + 1, key, now})
	_, err = g.advance(ctx, signedSlot(name.Title), r)
	return r, err
}

func (g *Registry) timeOf(listing course.Listing) time.Time {
	if listing.Time.IsZero() {
		return g.Node.NetworkTime()
	}
	return listing.Time
}

func numberAt(t time.Time) uint32 { return uint32(min(max(t.Unix(), 0), maxJump)) }

// prepareClaim fails unless a title is this member's, or a quorum says that it is free.
func (g *Registry) prepareClaim(ctx context.Context, title string, claims course.Listing) error {
	claimants := g.claimants(ctx, claims)
	remembered, err := g.rememberedOwner(ctx, title, claims)
	if len(claimants) == 0 {
		claimants = remembered
	} else if err == nil && slices.Contains(claimants, g.Self.ID) {
		claimants, err = g.settle(ctx, title, g.preferInGoodStanding(claimants), remembered)
	}
	switch rival := slices.IndexFunc(claimants, func(id ring.ID) bool { return id != g.Self.ID }); {
	case err != nil:
		return err
	case rival >= 0:
		return fmt.Errorf("%w by %s@%s: choose another, or publish as %[2]s@%[4]s", client.ErrConflict, title, claimants[rival], g.Self.ID)
	case len(claimants) > 0:
		return nil
	case !claims.Final():
		return g.unsureIfFree(title)
	}
	return g.announce(ctx, title, claims)
}

func (g *Registry) unsureIfFree(title string) error {
	return fmt.Errorf("%w: too few machines answer to say whether %s is taken: try later, or publish as %[2]s@%s", client.ErrRetryLater, title, g.Self.ID)
}

// announce posts an intent, which is an empty note whose serial is its time, and fails if it has a rival that can claim.
// Keepers refuse a second claim, but two at once could each reach some of them first. Of two intents, at least one gives way.
func (g *Registry) announce(ctx context.Context, title string, claims course.Listing) error {
	now := g.timeOf(claims)
	if err := g.post(ctx, intentsLabel(title), numberAt(now), nil); err != nil {
		return err
	}
	intents := g.listAuthors(ctx, intentsLabel(title))
	for _, key := range intents.Keys {
		if age := now.Sub(time.Unix(int64(key.Serial()), 0)); key.Author() != g.Self.ID && age.Abs() < intentLifetime &&
			!g.isRevoked(key.Author()) && !g.hasLostClaim(ctx, title, claims, key.Author()) {
			return fmt.Errorf("%w: %s is claiming it just now: choose another, or try again in %v", client.ErrConflict, key.Author(), intentLifetime)
		}
	}
	if !intents.Final() {
		return g.unsureIfFree(title)
	}
	return nil
}
