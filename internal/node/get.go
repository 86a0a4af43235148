package node

import (
	"context"
	"errors"
	"io"
	"time"

	"driftwood/client"
	"driftwood/internal/admission"
	"driftwood/internal/blob"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/node/shelf"
	"driftwood/internal/peer"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
)

const (
	// maxFlights bounds the keys that are being looked for at once.
	maxFlights = 1024
	// answerLimit keeps a call of several steps, each with a limit of its own, within the API's ten seconds.
	answerLimit = 9 * time.Second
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
	fetched.Body, err = serveAs(key, body.Body, body)
	return fetched, err
}

// Local implements api.Node.
func (n *Node) Local(_ context.Context, key blob.Key) (io.ReadSeekCloser, error) {
	body, err := n.shelf.OpenDurable(key)
	if spool.Passes(err) {
		return nil, explain(err)
	} else if err != nil {
		return nil, api.Errorf(client.ErrNotFound, "this node has no durable copy: /v1/blobs/ asks the network")
	}
	return serveAs(key, body, body)
}

// serveAs lets a client read a body only if it hashes to the key, which a note does not.
func serveAs(key blob.Key, body *spool.Body, closer io.Closer) (io.ReadSeekCloser, error) {
	if body.Sum() != key {
		return nil, errors.Join(errNotABlob, closer.Close())
	}
	return struct {
		io.ReadSeeker
		io.Closer
	}{io.NewSectionReader(body, 0, body.Size()), closer}, nil
}

// A flight is one search of the network for a key, which all its concurrent readers share.
type flight struct {
	landed  chan struct{}
	began   peer.Time
	readers int
	body    *shelf.Handle // kept in hand until the last reader has its own
	how     api.Fetched
	err     error
}

// obtain finds a blob or a note, on this node or else on the network.
func (n *Node) obtain(ctx context.Context, key blob.Key) (*shelf.Handle, api.Fetched, error) {
	deadline := time.Now().Add(answerLimit)
	if err := n.catchUp(ctx); err != nil {
		return nil, api.Fetched{}, err
	}
	if body, err := n.shelf.Open(key); err == nil {
		n.counts.localGets.Add(1)
		return body, api.Fetched{}, nil
	}
	body, how, first, err := n.fly(ctx, key, deadline)
	// A search that began before this get may have missed a put that was acknowledged in between.
	// Any that we join from now on began later.
	if !first && errors.Is(err, env.ErrNotFound) {
		body, how, _, err = n.fly(ctx, key, deadline)
	}
	return body, how, err
}

// fly joins the key's flight, and reports whether it had to start one.
func (n *Node) fly(ctx context.Context, key blob.Key, deadline time.Time) (body *shelf.Handle, how api.Fetched, first bool, err error) {
	var f *flight
	err = errStopping
	n.loop.enter(func(now peer.Time) { f, first, err = n.board(now, key) })
	if err != nil {
		return nil, how, first, err
	}
	defer n.leave(f)
	if err := n.awaitLanding(ctx, key, f, deadline); err != nil {
		return nil, how, first, err
	}
	if f.err != nil {
		return nil, how, first, f.err
	}
	n.counts.networkGets.Add(1)
	body, err = n.shelf.Open(key)
	return body, f.how, first, err
}

// awaitLanding outstays the deadline only for as long as a body that is on the wire may need.
func (n *Node) awaitLanding(ctx context.Context, key blob.Key, f *flight, deadline time.Time) error {
	const lookAgain = 500 * time.Millisecond
	for until := deadline; ; {
		limited, cancel := context.WithDeadlineCause(ctx, until, errTooSlow)
		err := n.wait(limited, f.landed)
		cancel()
		left := time.Until(deadline.Add(n.shelf.WireTime(key)))
		if err != errTooSlow || ctx.Err() != nil || left <= 0 {
			return err
		}
		until = time.Now().Add(min(left, lookAgain))
	}
}

func (n *Node) board(now peer.Time, key blob.Key) (f *flight, first bool, err error) {
	if f := n.flights[key]; f != nil {
		f.readers++
		return f, false, nil
	}
	if len(n.flights) >= maxFlights {
		return nil, false, spool.ErrBusy
	}
	if !n.door.AdmitSearch(now, n.pressure(now)) {
		return nil, false, errOverloaded
	}
	f = &flight{landed: make(chan struct{}), began: now, readers: 1}
	n.flights[key] = f
	n.storage.Blobs.Get(now, key, func(now peer.Time, got blobs.Got) {
		delete(n.flights, key)
		n.door.EndSearch(f.began, now, got)
		if f.err = got.Err; f.err == nil && f.readers > 0 {
			f.body = n.shelf.InHand(key)
			f.how = api.Fetched{Hops: got.Hops, Steps: f.steps(now, got)}
			n.counts.addSteps(f.how.Steps)
		}
		close(f.landed)
	})
	return f, true, nil
}

func (n *Node) pressure(now peer.Time) admission.Pressure {
	return admission.Pressure{Lag: time.Duration(n.sockets.lag.Load()), Overloaded: n.peers.Congested(now)}
}

func (n *Node) leave(f *flight) {
	var last *shelf.Handle
	n.loop.enter(func(peer.Time) {
		if f.readers--; f.readers == 0 {
			last = f.body
		}
	})
	if last != nil {
		last.Close()
	}
}

// stepNames are the stages of a get from the network: finding the window, hearing the first offer,
// the first byte, and the last one.
var stepNames = [...]string{"lookup", "ask", "request", "transfer"}

func (f *flight) steps(now peer.Time, got blobs.Got) (steps []api.Step) {
	firstByte := got.Offered
	if f.body != nil {
		firstByte += f.body.FirstByte
	}
	from := f.began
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
