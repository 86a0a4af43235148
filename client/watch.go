package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	// A call may take any time, since its bytes may. But while it lasts the node must answer a probe now and then.
	probePause, probeTimeout = 5 * time.Second, 10 * time.Second
	// probeTries is two, since the first may have spanned a sleep of this machine.
	probeTries = 2
)

// watch returns a context that ends if the node stops answering, as one that is paused does. Call stop when done.
func (c *Client) watch(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(probePause, func() {
		for missed := 0; missed < probeTries && ctx.Err() == nil; {
			next := time.After(probePause)
			if missed++; c.answers(ctx) {
				missed = 0
			}
			select {
			case <-next:
			case <-ctx.Done():
			}
		}
		cancel(fmt.Errorf("%w at %s, which may be paused: %w", ErrUnreachable, c.base, ErrRetryLater))
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// answers reports whether the node answers at all, ready or not.
func (c *Client) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := c.send(ctx, http.MethodHead, "/readyz", nil)
	if err == nil {
		response.Body.Close()
	}
	return err == nil
}

// watchedBody ends the watch with the answer.
type watchedBody struct {
	io.ReadCloser
	stop func()
}

func (b watchedBody) Close() error {
	defer b.stop()
	return b.ReadCloser.Close()
}
