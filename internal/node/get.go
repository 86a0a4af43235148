package node

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/admission"
	"driftwood/internal/blob"
	"driftwood/internal/core"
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

var errNotABlob = api.Errorf(client.ErrNotFound, "that is a note's key, and no blob's: read it from /v1/note/")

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

// Local implements api.Node. It tells what is on the disk, and so waits for no order.
func (n *Node) Local(ctx context.Context, key blob.Key) (io.ReadSeekCloser, error) {
	body, err := n.shelf.OpenDurable(ctx, key)
	if spool.Passes(err) {
		return nil, explain(err)
	} else if err != nil {
		return nil, api.Errorf(client.ErrNotFound, "this node has no durable copy: /v1/blobs/ asks the network")
	}
	return n.serveAs(ctx, key, body, patient{body}, body)
}

// serveAs lets a client read a body only if it hashes to the key, which a note does not.
func (n *Node) serveAs(ctx context.Context, key blob.Key, body *spool.Body, reader source, closer io.Closer) (io.ReadSeekCloser, error) {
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
	reader = unlessBanned{reader, n.shelf, key}
	return loan{io.NewSectionReader(reader, 0, body.Size()), reader, closer, sync.OnceFunc(giveBack), &body.Outline}, nil
}

// A source is how a loan reads its body.
type source interface {
	io.ReaderAt
	View(offset int64) []byte
}

// unlessBanned ends an answer whose blob is taken down while it is being sent.
type unlessBanned struct {
	source
	shelf *shelf.Shelf
	key   blob.Key
}

func (s unlessBanned) View(offset int64) []byte {
	if s.shelf.IsBanned(s.key) {
		return nil
	}
	return s.source.View(offset)
}

func (s unlessBanned) ReadAt(p []byte, offset int64) (int, error) {
	if s.shelf.IsBanned(s.key) {
		return 0, explain(env.ErrGone)
	}
	return s.source.ReadAt(p, offset)
}

// A loan is a body that a client is reading.
type loan struct {
	*io.SectionReader
	source   source
	body     io.Closer
	giveBack func()
	outline  *spool.Outline
}

// Next implements api.Buffered.
func (l loan) Next(most int64) []byte {
	offset, _ := l.Seek(0, io.SeekCurrent) // which fails only before the start
	bytes := l.source.View(offset)
	bytes = bytes[:min(int64(len(bytes)), most)]
	_, _ = l.Seek(int64(len(bytes)), io.SeekCurrent)
	return bytes
}

func (l loan) Close() error {
	l.giveBack()
	return l.body.Close()
}

// obtain finds a blob or a note, on this node or else on the network.
func (n *Node) obtain(ctx context.Context, key blob.Key) (*shelf.Handle, api.Fetched, error) {
	deadline := time.Now().Add(due.Step(ctx))
	if _, here := n.shelf.Holds(key); !here {
		return n.search(ctx, key, deadline)
	}
	if err := n.catchUpOn(ctx, key); err != nil {
		return nil, api.Fetched{}, err
	}
	if body, err := n.shelf.Open(ctx, key); err == nil {
		n.counts.localGets.Add(1)
		n.counts.origins.machine.Add(body.Size())
		return body, api.Fetched{}, nil
	}
	return n.search(ctx, key, deadline)
}

// search waits for the network to bring a body.
func (n *Node) search(ctx context.Context, key blob.Key, deadline time.Time) (*shelf.Handle, api.Fetched, error) {
	if n.needsSite(ctx) {
		return n.fetchFromSite(ctx, key)
	}
	var body *shelf.Handle
	var how api.Fetched
	var err error
	answered := make(chan struct{})
	reader := &core.Reader{Key: key, Class: classOf(ctx), Done: func(now peer.Time, got blobs.Got) {
		defer close(answered)
		err = got.Err
		if err == nil {
			body = n.shelf.Share(key, got.Body.(*shelf.Handle))
			n.counts.origins.fetched(body.Size(), got.Afar)
			how = api.Fetched{Hops: got.Hops, Steps: steps(now, got, body)}
		}
	}}
	n.loop.post(func(now peer.Time) {
		reader.Deadline = now + time.Until(deadline)
		n.core.CatchUpOn(now, key, func(now peer.Time, err error) {
			if err != nil {
				reader.Done(now, blobs.Got{Err: err})
			} else if ctx.Err() == nil { // else the reader may have left already
				n.core.Get(now, reader)
			}
		})
	})
	if gaveUp := n.wait(ctx, answered); gaveUp != nil {
		n.loop.post(func(now peer.Time) {
			reader.Leave(now)
			if body != nil { // it came just then
				go body.Close()
			}
		})
		return nil, api.Fetched{}, gaveUp
	}
	if err != nil {
		return nil, api.Fetched{}, err
	}
	n.counts.networkGets.Add(1)
	n.counts.addSteps(how.Steps)
	return body, how, nil
}

func classOf(ctx context.Context) admission.Class {
	if api.IsStreaming(ctx) {
		return admission.Stream
	}
	return admission.Get
}

// stepNames are the stages of a get from the network: finding the window, hearing the first offer,
// the first byte, and the last one.
var stepNames = [...]string{"lookup", "ask", "request", "transfer"}

func steps(now peer.Time, got blobs.Got, body *shelf.Handle) (steps []api.Step) {
	from, firstByte := got.Began, got.Offered+body.FirstByte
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
	case errors.Is(err, env.ErrLost):
		return api.Errorf(client.ErrLost, "%w", err)
	case errors.Is(err, env.ErrFreed):
		return api.Errorf(client.ErrFreed, "%w", err)
	case errors.Is(err, env.ErrGone):
		return api.Errorf(client.ErrGone, "%w", err)
	case errors.Is(err, core.ErrOverloaded):
		return api.Errorf(client.ErrRetryLater, "%w", err)
	case errors.Is(err, spool.ErrTooLarge):
		return api.Errorf(client.ErrTooLarge, "%w", err)
	case errors.Is(err, spool.ErrBusy):
		return api.Errorf(client.ErrRetryLater, "this node has %w: retry in a moment", err)
	case errors.Is(err, vfs.ErrHung):
		return api.Errorf(client.ErrRetryLater, "%w: ask another node, and check the disk", vfs.ErrHung)
	}
	return err
}
