// Package room bounds the memory that a node's clients can make it hold besides blobs, which the spool bounds:
// manifests, listings and long requests. A request keeps the room that it has taken until it ends.
package room

import (
	"context"
	"fmt"
	"sync"

	"driftwood/client"
)

const (
	// Limit is what others may hold before a request is refused. A request's own size does not count against it,
	// so the largest folder can still be listed, and the total is at most Limit and one request.
	Limit = 32 << 20
	// slight is what any request may hold, so that one large listing does not stop the players.
	slight = 32 << 10
)

var errFull = fmt.Errorf("%w: this node holds too much for other requests", client.ErrRetryLater)

// Room is shared by all requests. Its zero is ready, and safe for concurrent use.
type Room struct {
	mu   sync.Mutex
	held int64
}

type share struct {
	room *Room
	held int64
	left bool
}

type shareKey struct{}

// Enter begins a request. leave gives back all that was taken with its context.
func (r *Room) Enter(ctx context.Context) (_ context.Context, leave func()) {
	s := &share{room: r}
	return context.WithValue(ctx, shareKey{}, s), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.held, s.held, s.left = r.held-s.held, 0, true
	}
}

// Take makes room for some bytes, or says to retry later. Outside a request it does nothing.
func Take(ctx context.Context, bytes int64) error {
	s, _ := ctx.Value(shareKey{}).(*share)
	if s == nil {
		return nil
	}
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if s.left {
		return nil
	}
	if s.held+bytes > slight && s.room.held-s.held >= Limit {
		return errFull
	}
	s.held, s.room.held = s.held+bytes, s.room.held+bytes
	return nil
}
