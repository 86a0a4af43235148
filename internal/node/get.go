package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/admission"
	"driftwood/internal/blob"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/login"
	"driftwood/internal/node/shelf"
	"driftwood/internal/peer"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
)

const (
	// maxSearches bounds the keys that are being looked for at once.
	maxSearches = 1024
	// answerLimit bounds a call of several steps, each with a limit of its own.
	answerLimit = due.Limit
)

var (
	errNotABlob   = api.Errorf(client.ErrNotFound, "that is a note's key, and no blob's: read it from /v1/note/")
	errOverloaded = api.Errorf(client.ErrRetryLater, "the network or this machine is overloaded: retry in a moment")
	errTooSlow    = errors.New("the search is taking too long: retry in a moment")
)

// Get implements api.Node.
func (n *Node) Get(ctx context.Context, key blob.Key) (api.Fetched, error) {
	body, fetched, err := n.obtain(ctx, key)
	if err != nil {
		return api.Fetched{}, explain(err)
	}
	again := n.newResumer(ctx, key, body)
	fetched.Body, err = n.serveAs(ctx, key, body.Body, again, again)
	return fetched, err
}

// Local implements api.Node.
func (n *Node) Local(ctx context.Context, key blob.Key) (io.ReadSeekCloser, error) {
	if err := n.catchUpOn(ctx, key); err != nil {
		return nil, err
	}
	body, err := n.shelf.OpenDurable(key)
	if spool.Passes(err) {
		return nil, explain(err)
	} else if err != nil {
		return nil, api.Errorf(client.ErrNotFound, "this node has no durable copy: /v1/blobs/ asks the network")
	}
	return n.serveAs(ctx, key, body, patient{body}, body)
}

// serveAs lets a client read a body only if it hashes to the key, which a note does not.
func (n *Node) serveAs(ctx context.Context, key blob.Key, body *spool.Body, reader io.ReaderAt, closer io.Closer) (io.ReadSeekCloser, error) {
	if body.Sum() != key {
		return nil, errors.Join(errNotABlob, closer.Close())
	}
	giveBack, err := body.LendToAnybody()
	if err != nil && login.IsOwn(ctx) {
		giveBack, err = body.Lend()
	}
	if err != nil {
		return nil, explain(errors.Join(err, closer.Close()))
	}
	return loan{io.NewSectionReader(reader, 0, body.Size()), closer, sync.OnceFunc(giveBack)}, nil
}

// A loan is a body that a client is reading.
type loan struct {
	io.ReadSeeker
	body     io.Closer
	giveBack func()
}

func (l loan) Close() error {
	l.giveBack()
	return l.body.Close()
}

// A search is one get from the network. As in singleflight, all who want its key meanwhile share it.
type search struct {
	done    chan struct{}
	waiters int
	body    *shelf.Handle // kept in hand until the last waiter has its own
	how     api.Fetched
	err     error
}

// obtain finds a blob or a note, on this node or else on the network.
func (n *Node) obtain(ctx context.Context, key blob.Key) (*shelf.Handle, api.Fetched, error) {
	deadline := time.Now().Add(due.Step(ctx))
	if err := n.catchUpOn(ctx, key); err != nil {
		return nil, api.Fetched{}, err
	}
	if body, err := n.shelf.Open(key); err == nil {
		n.counts.localGets.Add(1)
		return body, api.Fetched{}, nil
	}
	body, how, shared, err := n.singleflight(ctx, key, deadline)
	// A search that began before this get may have missed a put that was acknowledged in between.
	// Any that it shares from now on began later.
	if shared && (errors.Is(err, env.ErrNotFound) || env.InGap(err)) {
		body, how, _, err = n.singleflight(ctx, key, deadline)
	}
	return body, how, err
}

// singleflight waits for a search for the key, and reports whether that was under way already.
func (n *Node) singleflight(ctx context.Context, key blob.Key, deadline time.Time) (body *shelf.Handle, how api.Fetched, shared bool, err error) {
	var s *search
	n.loop.enterForClient(func(now peer.Time) {
		if s, shared = n.searches[key]; shared {
			s.waiters++
		} else if len(n.searches) < maxSearches && n.storage.Blobs.Door.Admit(now, classOf(ctx)) {
			s = n.startSearch(now, key)
		}
	})
	if s == nil {
		return nil, how, false, cmp.Or(context.Cause(n.stopping), errOverloaded)
	}
	defer n.leave(s)
	if err = n.awaitSearch(ctx, key, s, deadline); err != nil {
		return nil, how, shared, err
	}
	n.counts.networkGets.Add(1)
	body, err = n.shelf.Open(key)
	return body, s.how, shared, err
}

func classOf(ctx context.Context) admission.Class {
	if api.IsStreaming(ctx) {
		return admission.Stream
	}
	return admission.Get
}

func (n *Node) startSearch(began peer.Time, key blob.Key) *search {
	s := &search{done: make(chan struct{}), waiters: 1}
	n.searches[key] = s
	n.storage.Blobs.Get(began, key, func(now peer.Time, got blobs.Got) {
		delete(n.searches, key)
		if s.err = got.Err; s.err == nil && s.waiters > 0 {
			s.body = n.shelf.InHand(key)
			s.how = api.Fetched{Hops: got.Hops, Steps: steps(began, now, got, s.body)}
			n.counts.addSteps(s.how.Steps)
		}
		close(s.done)
	})
	return s
}

// awaitSearch outstays the deadline only for as long as a body that is on the wire may need.
func (n *Node) awaitSearch(ctx context.Context, key blob.Key, s *search, deadline time.Time) error {
	const lookAgain = 500 * time.Millisecond
	for wait := time.Until(deadline); ; {
		select {
		case <-s.done:
			return s.err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-n.stopping.Done():
			return errStopping
		case <-time.After(wait):
		}
		if wait = min(time.Until(deadline)+n.shelf.WireTime(key), lookAgain); wait <= 0 {
			return errTooSlow
		}
	}
}

func (n *Node) leave(s *search) {
	var last *shelf.Handle
	n.loop.enterForClient(func(peer.Time) {
		if s.waiters--; s.waiters == 0 {
			last = s.body
		}
	})
	if last != nil {
		last.Close()
	}
}

// stepNames are the stages of a get from the network: finding the window, hearing the first offer,
// the first byte, and the last one.
var stepNames = [...]string{"lookup", "ask", "request", "transfer"}

func steps(from, now peer.Time, got blobs.Got, body *shelf.Handle) (steps []api.Step) {
	firstByte := got.Offered
	if body != nil {
		firstByte += body.FirstByte
	}
	for i, end := range [...]peer.Time{got.Located, got.Offered, firstByte, now} {
		end = min(max(end, from), now)
		steps, from = append(steps, api.Step{Name: stepNames[i], Took: end - from}), end
	}
	return steps
}

// explain gives an error the kind that decides its HTTP status. Any other is "retry later".
func explain(err error) error {
	switch {
	case errors.Is(err, env.ErrNotFound):
		return api.Errorf(client.ErrNotFound, "%w: check the key", err)
	case errors.Is(err, env.ErrGapAfterWriteOff):
		return api.Errorf(client.ErrGapAfterWriteOff, "%w", err)
	case errors.Is(err, env.ErrGapAfterReboots):
		return api.Errorf(client.ErrGapAfterReboots, "%w", err)
	case errors.Is(err, env.ErrGone):
		return api.Errorf(client.ErrGone, "%w", err)
	case errors.Is(err, spool.ErrTooLarge):
		return api.Errorf(client.ErrTooLarge, "%w", err)
	case errors.Is(err, spool.ErrBusy):
		return api.Errorf(client.ErrRetryLater, "this node has %w: retry in a moment", err)
	case errors.Is(err, vfs.ErrHung):
		return api.Errorf(client.ErrRetryLater, "%w: ask another node, and check the disk", vfs.ErrHung)
	}
	return err
}
