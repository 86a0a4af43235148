package names

import (
	"context"
	"errors"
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
	// quorumPatience rides out a passing lack of quorum.
	quorumPatience = 2 * time.Second
	// Each write-off opens a range of edition numbers, for the courses that lie in a gap. Below the first are the
	// Unix seconds until 2065.
	firstRange, rangeSize = 3_000_000_000, 100_000
	// A title that is forgotten only waits for a quorum.
	signedTitles, signedLifetime = 1 << 12, 365 * 24 * time.Hour
)

var errPublishLate = fmt.Errorf("%w: the edition could not be stored in time, though it may yet be seen: publish it again", client.ErrRetryLater)

// Publish makes key the newest edition of this member's course. A bare name also claims the title,
// unless a gap may hide another's claim: the edition then has its full name only.
// The claim and the edition are put even if they are there already, so that each has three copies now.
func (g *Registry) Publish(ctx context.Context, asked Name, key blob.Key) (Resolved, error) {
	return g.PublishIf(ctx, asked, key, nil)
}

// A Condition says whether the newest edition may be superseded. Its Number is 0 if there is none.
type Condition func(newest Edition) bool

// PublishIf is Publish, but changes nothing unless the condition holds. A nil one always does.
func (g *Registry) PublishIf(ctx context.Context, asked Name, key blob.Key, holds Condition) (Resolved, error) {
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
		edition, err = g.publish(ctx, asked, key, holds)
		done <- err
	}()
	select {
	case err := <-done:
		return edition, err
	case <-ctx.Done():
		return Resolved{}, context.Cause(ctx)
	}
}

// publish has the edition's number stored before the edition. One that is refused may still turn up,
// and whoever signs the next, on any machine, then knows to count higher.
func (g *Registry) publish(ctx context.Context, asked Name, key blob.Key, holds Condition) (Resolved, error) {
	name := asked.by(g.Self.ID)
	s, err := g.survey(ctx, asked)
	if err == nil && holds != nil {
		err = s.check(name, holds)
	}
	fullNameOnly := false
	if err == nil && !asked.Qualified {
		err = g.ownTitle(ctx, name.Title, s.claims)
		fullNameOnly = errors.Is(err, client.ErrGap)
	}
	if fullNameOnly {
		asked, err = name, nil
	}
	if err != nil {
		return Resolved{}, err
	}
	r, err := g.nextRecord(name, key, s)
	if err != nil {
		return Resolved{}, err
	}
	g.signed.Put(name.Title, r.Number, 1)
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
	return Resolved{r.Edition, s.editions.Complete && s.numbers.Complete, fullNameOnly}, err
}

// survey is what is known of a course before an edition is signed.
type survey struct {
	claims, editions, numbers course.Listing
	newest                    record
	signed                    uint32 // the last number that this process has signed, or 0
	allRead                   bool   // no listed record that might be newer is out of reach
}

// survey fails unless a quorum has listed the course's numbers, or this process has signed the last. A disk's word would
// not do for that, since it may be an old copy.
func (g *Registry) survey(ctx context.Context, asked Name) (s survey, _ error) {
	name := asked.by(g.Self.ID)
	soon, cancel := context.WithTimeout(ctx, readLimit) // it may do without a quorum
	defer cancel()
	own := func(label string) course.Listing {
		return patiently(soon, func() course.Listing { return g.list(soon, label, name.Publisher) })
	}
	var lists sync.WaitGroup
	lists.Go(func() { s.editions = own(editionsLabel(name.Title)) })
	lists.Go(func() { s.numbers = own(numbersLabel(name.Title)) })
	if !asked.Qualified {
		s.claims = g.listAuthors(soon, claimsLabel(name.Title))
	}
	lists.Wait()
	s.signed, _ = g.signed.Get(name.Title)
	for _, listing := range []course.Listing{s.editions, s.numbers} {
		if !listing.Final() && s.signed == 0 {
			return s, fmt.Errorf("the next edition of %s cannot be numbered while earlier ones may be out of reach: %w", name, listing.Err())
		}
	}
	served, err := g.recall(ctx, servedSlot(name))
	online, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	s.newest, s.allRead = g.newest(online, name, s.editions, served)
	return s, err
}

func (s survey) check(name Name, holds Condition) error {
	switch {
	case !s.allRead:
		return fmt.Errorf("%w: the newest edition of %s is out of reach, so the condition cannot be checked", client.ErrRetryLater, name)
	case holds(s.newest.Edition):
		return nil
	case s.newest.exists():
		return fmt.Errorf("%w: the newest edition of %s is %s", client.ErrPrecondition, name, s.newest.ID())
	}
	return fmt.Errorf("%w: %s has no edition", client.ErrPrecondition, name)
}

// highestNumber is at least that of every edition that can ever turn up, whichever machine signed it.
func (s survey) highestNumber(publisher ring.ID, now time.Time) int64 {
	highest := int64(max(s.newest.Number, s.signed))
	for _, listing := range []course.Listing{s.editions, s.numbers} {
		for _, key := range listing.By(publisher) { // those that are lost too
			highest = max(highest, int64(key.Serial()))
		}
		switch {
		case listing.Gap != nil && listing.WriteOffs > 0:
			// What a write-off hides was numbered before it, and so in an earlier range.
			highest = max(highest, firstRange+rangeSize*int64(listing.WriteOffs-1))
		case !listing.Complete:
			// The last resort against what nobody in reach can know of: a clone's editions, or those that restored keepers have lost.
			highest = max(highest, min(now.Unix(), firstRange-rangeSize))
		}
	}
	return highest
}

// nextRecord returns a record of key that outranks every other of the course. That may be the newest itself.
func (g *Registry) nextRecord(name Name, key blob.Key, s survey) (record, error) {
	now := g.Node.NetworkTime()
	highest := s.highestNumber(name.Publisher, now)
	isNewest := s.allRead && s.newest.exists() && int64(s.newest.Number) == highest
	switch {
	case isNewest && s.newest.Key == key:
		return s.newest, nil
	case s.newest.saysMore:
		return record{}, fmt.Errorf("%w: a later version of Driftwood signed the newest edition of %s: upgrade this node", client.ErrForbidden, name)
	case highest >= math.MaxUint32:
		return record{}, fmt.Errorf("%w: %s has run out of edition numbers: choose another name", client.ErrConflict, name)
	}
	// Dates order nothing here. But clients that sync go by them, to the second.
	date := slices.MaxFunc([]time.Time{now, s.newest.Time.Add(time.Second)}, time.Time.Compare)
	return sign(g.Self, Edition{name, uint32(highest + 1), key, date}), nil
}

func (g *Registry) post(ctx context.Context, label string, serial uint32, text []byte) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err := g.Store.PostNote(ctx, label, serial, text); err != nil {
		return fmt.Errorf("store the note %s: %w", label, err)
	}
	return nil
}

// patiently lists until a quorum has answered, or quorumPatience has passed. It then returns the try that told the most.
func patiently(ctx context.Context, list func() course.Listing) (best course.Listing) {
	_, _ = client.Retry(ctx, quorumPatience, func() (struct{}, error) {
		again := list()
		if again.Final() || len(again.Keys) >= len(best.Keys) {
			best = again
		}
		return struct{}{}, again.Err()
	})
	return best
}

func (g *Registry) listAuthors(ctx context.Context, label string) course.Listing {
	return patiently(ctx, func() course.Listing { return course.ListAuthors(ctx, g.Store, label) })
}
