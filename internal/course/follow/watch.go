package follow

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
)

const (
	// A round costs one listing of the name. Whoever has just followed a course is watching it, so rounds begin
	// close together, and then thin out. A new edition does not bring them closer: all its followers would ask at once.
	shortestPause, longestPause = 5 * time.Second, 10 * time.Minute
	// Files seldom vanish or rot, and a reader finds out anyway. These rounds are so that it is not on the train.
	recountEvery, scrubEvery = time.Hour, 7 * 24 * time.Hour
)

// pauseAfter is the time between rounds, when the user's request or the first of some failures lies so far back.
func pauseAfter(age time.Duration) time.Duration {
	pause := min(max(age/4, shortestPause), longestPause)
	return pause*3/4 + rand.N(pause/2)
}

// watch runs the rounds of a course.
func (c *followed) watch(ctx context.Context) {
	defer close(c.stopped)
	if name, err := names.Parse(c.shelf.Name()); err == nil {
		c.sight(c.Names.Remembered(ctx, name))
	}
	var recounted, failingSince time.Time
	onDisk := c.snapshot()
	for ctx.Err() == nil {
		work := c.nextChore(recounted)
		if work >= recount {
			recounted = time.Now()
		}
		err := c.round(ctx, work)
		c.finish(err)
		if state := c.snapshot(); (state.Hold != onDisk.Hold || state.Narrowed != onDisk.Narrowed) && state.Wanted.exists() && state.saveTo(c.shelf) == nil {
			onDisk = state
		}
		if err == nil {
			failingSince = time.Time{}
		} else if failingSince.IsZero() {
			failingSince = time.Now()
		}
		select {
		case <-ctx.Done():
		case <-c.wake:
		case <-time.After(pauseAfter(min(time.Since(c.snapshot().Asked).Abs(), time.Since(failingSince)))):
		}
	}
}

func (c *followed) nextChore(recounted time.Time) chore {
	c.mu.Lock()
	defer c.mu.Unlock()
	work := c.requested
	c.requested = glance
	switch {
	case time.Since(c.saved.Scrubbed).Abs() > scrubEvery:
		return scrub
	case c.problem != nil, time.Since(recounted) > recountEvery:
		return max(work, recount)
	}
	return work
}

func (c *followed) finish(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.problem = err
	switch {
	case c.requested != glance: // only the next round can answer that request
	case err != nil:
		c.state = client.FollowStalled
	default:
		c.state = client.FollowWhole
	}
}

// round looks for a new edition and for holes in the shelf, and fetches what is lacking.
func (c *followed) round(ctx context.Context, work chore) error {
	if !c.snapshot().Wanted.exists() {
		if state := load(c.shelf); state.Wanted.exists() {
			c.change(func() { c.saved = state })
		}
	}
	if state := c.snapshot(); state.Narrowed && c.trim(ctx, state) == nil {
		c.change(func() { c.saved.Narrowed = false })
	}
	var beside sync.WaitGroup // with no network each takes all its time
	beside.Go(func() { c.lookUpTitle(ctx, work) })
	unfound := c.lookUp(ctx)
	beside.Wait()
	if unfound != nil && !c.snapshot().Wanted.exists() { // with no network, what is whole stays so
		return unfound
	}
	dropped, err := c.inspect(ctx, work)
	if err != nil {
		return err
	}
	if errors.Is(unfound, names.ErrWithdrawn) {
		return unfound
	}
	state := c.snapshot()
	if work == glance && !dropped && state.Wanted.is(state.Whole) {
		return nil
	}
	return c.update(ctx, state.Whole, state.Wanted)
}

func (c *followed) lookUp(ctx context.Context) error {
	if c.snapshot().Wanted.isKey() {
		return nil
	}
	_, found, err := c.find(ctx, c.shelf.Name())
	if err == nil {
		c.want(found)
	} else {
		c.change(func() { c.confirmed = false })
	}
	return err
}

// inspect drops the blobs that were taken down, and reports whether there were any. A scrub also drops those that have rotted.
func (c *followed) inspect(ctx context.Context, work chore) (dropped bool, _ error) {
	if work >= recount {
		if err := c.shelf.Recount(); err != nil {
			return false, err
		}
	}
	for _, key := range c.shelf.Keys() {
		gone, err := c.Store.TakenDown(ctx, key)
		switch {
		case ctx.Err() != nil:
			err = ctx.Err()
		case gone:
			dropped, err = true, c.shelf.Delete(key)
		case work == scrub:
			err = c.scrub(ctx, key)
		}
		if err != nil {
			return false, err
		}
	}
	if work == scrub {
		c.change(func() { c.saved.Scrubbed = time.Now() })
	}
	return dropped, nil
}

// scrub has the shelf check a blob. It fails only if that could not be done just now.
func (c *followed) scrub(ctx context.Context, key blob.Key) error {
	body, err := c.shelf.Open(ctx, key)
	if err == nil {
		body.Close()
	} else if errors.Is(err, client.ErrRetryLater) {
		return err
	}
	return nil
}
