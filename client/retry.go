package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

// shortestPause is the wait between attempts when the node suggests none.
const shortestPause = 250 * time.Millisecond

// longestAttempt is the time within which a node answers. An attempt that seems to have taken longer
// spanned a sleep of this machine, which must not use up the patience.
const longestAttempt = 10 * time.Second

type waitNoticeKey struct{}

// WithWaitNotice has each [Retry] under ctx report every refusal that it goes on from, once it has tried for ten seconds.
func WithWaitNotice(ctx context.Context, notice func(refusal error)) context.Context {
	return context.WithValue(ctx, waitNoticeKey{}, notice)
}

// Retry calls attempt again while it fails with [ErrRetryLater], pausing as the node asks. It starts no
// attempt after patience has run out, and then returns the last one's outcome. An [ErrGap] or an [ErrFreed] ends it at once.
func Retry[T any](ctx context.Context, patience time.Duration, attempt func() (T, error)) (T, error) {
	notice, _ := ctx.Value(waitNoticeKey{}).(func(error))
	var spent time.Duration
	for {
		began := time.Now()
		result, err := attempt()
		pause := pauseAfter(err)
		spent += min(time.Since(began), longestAttempt) + pause
		if !MayPass(err) || spent > patience {
			return result, err
		}
		if notice != nil && spent > longestAttempt {
			notice(err)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return result, errors.Join(err, context.Cause(ctx))
		}
	}
}

// pauseAfter adds up to a half at random, so that a class that was refused together does not return together.
func pauseAfter(err error) time.Duration {
	pause := shortestPause
	if refused, ok := errors.AsType[*Error](err); ok {
		pause = max(pause, refused.RetryAfter)
	}
	return pause + rand.N(pause/2)
}
