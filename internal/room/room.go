// Package room bounds the memory that a node's clients can make it hold besides blobs, which the spool bounds:
// manifests, listings and long requests.
//
// A request that has taken room never waits to take more: it is given more at once, or refused. So no two requests wait for each other.
package room

import (
	"context"
	"fmt"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/due"
	"driftwood/internal/login"
)

const (
	// Limit is what may be held before a request must wait. Its own size does not count, so the largest folder can still be listed.
	Limit = 32 << 20
	// What is taken beyond large has a Limit to itself, so that one huge listing holds up no ordinary request.
	large = 2 << 20
	// slight is what any request may hold without asking, and outside every Limit.
	slight = 32 << 10
	// spare lies beyond the Limit on small takes. It is only for requests that have room already, so that they can finish.
	spare = Limit / 2
	// The node's own user may hold this much, whatever other logins hold.
	ownersShare = Limit / 4
)

// Each kind has its own Limit. A loan is brief, and must not wait for what is held at a client's pace.
const (
	lent = iota
	takenSmall
	takenLarge
	takenSlight // which is shared with nobody
	kinds
)

var errFull = fmt.Errorf("%w: this node holds too much for other requests", client.ErrRetryLater)

// Room is shared by all requests. Its zero is ready, and safe for concurrent use.
type Room struct {
	mu     sync.Mutex
	held   [kinds]int64
	owners [kinds]int64  // the part of that which the node's own user holds
	freed  chan struct{} // closed when some is given back
}

// A share is one request's.
type share struct {
	*Room
	own      [kinds]int64
	left     bool
	isOwners bool
}

type shareKey struct{}

// Enter begins a request. leave gives back all that it still has.
func (r *Room) Enter(ctx context.Context) (_ context.Context, leave func()) {
	s := &share{Room: r}
	return context.WithValue(ctx, shareKey{}, s), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for kind, bytes := range s.own {
			s.add(kind, -bytes)
		}
		s.left = true
	}
}

// Take makes room until the request ends. It waits while the call has time, and then says to retry later.
// Outside a request it does nothing.
func Take(ctx context.Context, bytes int64) error {
	_, err := Hold(ctx, bytes)
	return err
}

// Hold is Take for what may be given back sooner.
func Hold(ctx context.Context, bytes int64) (giveBack func(), err error) {
	return await(ctx, takenKind(bytes), bytes, due.Step(ctx))
}

// Keep is Hold for a list whose length is known only once it has been loaded. If it must wait it drops the list, and loads it again.
func Keep[List ~[]T, T any](ctx context.Context, bytesEach int64, load func() (List, error)) (_ List, giveBack func(), _ error) {
	list, err := load()
	if err != nil {
		return nil, nil, err
	}
	bytes := bytesEach * int64(len(list))
	if giveBack, err = await(ctx, takenKind(bytes), bytes, 0); err == nil {
		return list, giveBack, nil
	}
	if giveBack, err = Hold(ctx, bytes); err != nil {
		return nil, nil, err
	}
	if list, err = load(); err != nil {
		giveBack()
		return nil, nil, err
	}
	return list, giveBack, nil
}

func takenKind(bytes int64) int {
	if bytes > large {
		return takenLarge
	}
	return takenSmall
}

// Borrow is Take for a moment, in which the borrower asks for no more. So any request may wait for a loan.
func Borrow(ctx context.Context, bytes int64) (giveBack func(), err error) {
	return await(ctx, lent, bytes, due.Step(ctx))
}

func await(ctx context.Context, kind int, bytes int64, patience time.Duration) (giveBack func(), err error) {
	s, _ := ctx.Value(shareKey{}).(*share)
	if s == nil {
		return func() {}, nil
	}
	isOwners := login.IsOwn(ctx)
	for timeout := time.After(patience); ; {
		giveBack, freed := s.try(kind, bytes, isOwners)
		if giveBack != nil {
			return giveBack, nil
		}
		if freed == nil {
			return nil, errFull
		}
		select {
		case <-freed:
		case <-timeout:
			return nil, errFull
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// try takes the bytes, or returns what to wait for. It does neither if the request must not wait.
func (s *share) try(kind int, bytes int64, isOwners bool) (giveBack func(), freed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isOwners = isOwners // the same all through a request
	if kind != lent && s.own[takenSlight]+bytes <= slight {
		kind = takenSlight
	}
	hasRoom, limit := s.own[takenSmall]+s.own[takenLarge] > 0, int64(Limit)
	if hasRoom && kind == takenSmall {
		limit += spare
	}
	isSlight := kind == takenSlight || kind == lent && s.own[lent]+bytes <= slight
	if isSlight || s.held[kind] < limit || isOwners && s.owners[kind] < ownersShare {
		s.add(kind, bytes)
		return func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.add(kind, -bytes)
		}, nil
	}
	if hasRoom && kind != lent {
		return nil, nil
	}
	if s.freed == nil {
		s.freed = make(chan struct{})
	}
	return nil, s.freed
}

func (s *share) add(kind int, bytes int64) {
	if s.left { // work that outlives its request has bounds of its own
		return
	}
	s.own[kind], s.held[kind] = s.own[kind]+bytes, s.held[kind]+bytes
	if s.isOwners {
		s.owners[kind] += bytes
	}
	if bytes < 0 && s.freed != nil {
		close(s.freed)
		s.freed = nil
	}
}
