// Package due gives all the steps of one call a single deadline, which holds until its answer or its upload has begun.
// It is not a context's deadline, since a step may outstay it for as long as its bytes are on the wire.
package due

import (
	"context"
	"sync"
	"time"
)

const (
	// Limit keeps a call within the API's ten seconds. The rest is for an overloaded machine, where a call waits
	// before it is read and again before it is answered.
	Limit = 8 * time.Second
	// PutAgain is for how long after an upload last moved a put of it may be tried again. A put takes up to seven seconds to fail.
	PutAgain = 2 * time.Second
	// leastStep lets a call go on after its deadline, until one such step has failed.
	leastStep = time.Second
)

type call struct {
	mu       sync.Mutex
	deadline time.Time // zero once it has been met
	isSpent  bool
}

type key struct{}

// with does nothing outside a call.
func with(ctx context.Context, do func(*call)) {
	if c, _ := ctx.Value(key{}).(*call); c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		do(c)
	}
}

// Start begins a call.
func Start(ctx context.Context) context.Context {
	return context.WithValue(ctx, key{}, &call{deadline: time.Now().Add(Limit)})
}

// Met lifts the call's deadline.
func Met(ctx context.Context) {
	with(ctx, func(c *call) { c.deadline, c.isSpent = time.Time{}, false })
}

// IsMet reports whether ctx is that of a call whose answer has begun.
func IsMet(ctx context.Context) (isMet bool) {
	with(ctx, func(c *call) { isMet = c.deadline.IsZero() })
	return isMet
}

// Moved notes that bytes of the call have just crossed the wire. If it has a deadline, that is now at least so far off.
func Moved(ctx context.Context, left time.Duration) {
	with(ctx, func(c *call) {
		if at := time.Now().Add(left); !c.deadline.IsZero() && at.After(c.deadline) {
			c.deadline, c.isSpent = at, false
		}
	})
}

// Resume gives a call a deadline again, that far from now.
func Resume(ctx context.Context, left time.Duration) {
	with(ctx, func(c *call) { c.deadline, c.isSpent = time.Now().Add(left), false })
}

// Failed notes that a step has failed. If that took time from beyond the deadline, later steps get none.
func Failed(ctx context.Context) {
	with(ctx, func(c *call) { c.isSpent = !c.deadline.IsZero() && time.Since(c.deadline) > leastStep/2 })
}

// Without is for work that a call starts, and that outlives it.
func Without(ctx context.Context) context.Context {
	return context.WithValue(ctx, key{}, (*call)(nil))
}

// Patience is for how long a step may be tried again: at most for wanted.
func Patience(ctx context.Context, wanted time.Duration) time.Duration {
	with(ctx, func(c *call) {
		if !c.deadline.IsZero() {
			wanted = min(wanted, time.Until(c.deadline))
		}
	})
	return wanted
}

// Step is how long one try of a step may take.
func Step(ctx context.Context) time.Duration {
	step := max(Patience(ctx, Limit), leastStep)
	with(ctx, func(c *call) {
		if c.isSpent {
			step = 0
		}
	})
	return step
}
