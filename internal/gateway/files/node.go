package files

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net/http"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/ring"
)

// InProcess returns the Store of a node in this process.
func InProcess(node api.Node, lister api.Lister) course.Store { return inProcess{node, lister} }

type inProcess struct {
	node   api.Node
	lister api.Lister
}

func (s inProcess) Put(ctx context.Context, key blob.Key, body []byte) error {
	_, err := s.node.Put(ctx, bytes.NewReader(body), int64(len(body)), &key)
	return outcome(ctx, err)
}

func (s inProcess) Get(ctx context.Context, key blob.Key, limit int64) ([]byte, error) {
	body, err := s.Lend(ctx, key, limit)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return course.ReadBlob(body, body.Size, limit)
}

func (s inProcess) Lend(ctx context.Context, key blob.Key, limit int64) (course.Body, error) {
	fetched, err := s.node.Get(ctx, key)
	if err != nil {
		return course.Body{}, outcome(ctx, err)
	}
	if len(fetched.Steps) > 0 { // it came from the network
		due.Moved(ctx, 0)
	}
	size, err := fetched.Body.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = fetched.Body.Seek(0, io.SeekStart)
	}
	if err == nil && size > limit {
		err = client.ErrTooLarge
	}
	if err != nil {
		fetched.Body.Close()
		return course.Body{}, outcome(ctx, err)
	}
	return course.Body{ReadSeekCloser: fetched.Body, Size: size}, nil
}

func (s inProcess) Copies(ctx context.Context, key blob.Key) (int, error) {
	placement, err := s.node.Where(ctx, key)
	if err != nil {
		return 0, outcome(ctx, err)
	}
	return course.CountCopies(ctx, placement)
}

func (s inProcess) Verify(ctx context.Context, keys []blob.Key) ([]blob.Key, error) {
	safe, err := s.node.Verify(ctx, keys)
	return safe, outcome(ctx, err)
}

func (s inProcess) TakenDown(ctx context.Context, key blob.Key) (bool, error) {
	gone, err := s.node.TakenDown(ctx, key)
	return gone, outcome(ctx, err)
}

func (s inProcess) PostNote(ctx context.Context, label string, serial uint32, text []byte) error {
	_, err := s.node.PostNote(ctx, blob.LabelFor(label), serial, text)
	return outcome(ctx, err)
}

func (s inProcess) Notes(ctx context.Context, label string, from ring.ID) (course.Listing, error) {
	return s.NotesBelow(ctx, label, from, math.MaxUint32)
}

func (s inProcess) NotesBelow(ctx context.Context, label string, from ring.ID, serial uint32) (course.Listing, error) {
	page, err := s.lister.List(ctx, blob.LabelFor(label).KeyAt(from, serial))
	return course.Listing(page), outcome(ctx, err)
}

func (s inProcess) ReadNote(ctx context.Context, key blob.Key) ([]byte, error) {
	text, err := s.node.ReadNote(ctx, key)
	return text, outcome(ctx, err)
}

// outcome tells the call of a step that has failed. It reads an error of no kind as "retry later", as the HTTP API does.
func outcome(ctx context.Context, err error) error {
	if err == nil || client.StatusOf(err) != http.StatusServiceUnavailable {
		return err
	}
	if ctx.Err() != context.Canceled { // or else the step was no longer wanted
		due.Failed(ctx)
	}
	if !errors.Is(err, client.ErrRetryLater) {
		return api.Errorf(client.ErrRetryLater, "%w", err)
	}
	return err
}
