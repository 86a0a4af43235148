// Package due gives all the steps of one call a single deadline, which holds until its answer or its upload has begun.
// It is not a context's deadline, since a step may outstay it for as long as its bytes are on the wire.
package due

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// Limit keeps a call within the API's ten seconds. The rest is for an overloaded machine, where a call waits
	// before it is read and again before it is answered.
	Limit = 8 * time.Second
	// leastStep lets a call go on whose earlier steps were slow, but succeeded.
	leastStep = time.Second
)

// A deadline is nil once it has been met.
type deadline = atomic.Pointer[time.Time]

type key struct{}

// Start begins a call.
func Start(ctx context.Context) context.Context {
	ctx = context.WithValue(ctx, key{}, new(deadline))
	Resume(ctx, Limit)
	return ctx
}

// Met lifts the call's deadline.
func Met(ctx context.Context) {
	if d, _ := ctx.Value(key{}).(*deadline); d != nil {
		d.Store(nil)
	}
}

// Resume gives a call a deadline again, that far from now.
func Resume(ctx context.Context, left time.Duration) {
	if d, _ := ctx.Value(key{}).(*deadline); d != nil {
		d.Store(new(time.Now().Add(left)))
	}
}

// Without is for work that a call starts, and that outlives it.
func Without(ctx context.Context) context.Context {
	return context.WithValue(ctx, key{}, (*deadline)(nil))
}

// Patience is for how long a step may be tried again: at most for wanted.
func Patience(ctx context.Context, wanted time.Duration) time.Duration {
	if d, _ := ctx.Value(key{}).(*deadline); d != nil {
		if at := d.Load(); at != nil {
			return min(wanted, time.Until(*at))
		}
	}
	return wanted
}

// Step is how long one try of a step may take.
func Step(ctx context.Context) time.Duration { return max(Patience(ctx, Limit), leastStep) }
