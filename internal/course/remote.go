package course

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"driftwood/client"
	"driftwood/internal/blob"
)

// Remote returns the Store behind a node's HTTP API. A node that does not answer counts as one that
// says "retry later": it may be restarting, or this machine may have just woken.
func Remote(node *client.Client) Store { return remote{node} }

type remote struct{ node *client.Client }

func (r remote) Put(ctx context.Context, key blob.Key, body []byte) error {
	response, err := r.node.Do(ctx, http.MethodPut, "/v1/blobs/"+key.String(), bytes.NewReader(body))
	if err != nil {
		return forgiving(err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, blob.MaxNoteSize) // a drained connection is used again
	return nil
}

func (r remote) Get(ctx context.Context, key blob.Key, limit int64) ([]byte, error) {
	response, err := r.node.Do(ctx, http.MethodGet, "/v1/blobs/"+key.String(), nil)
	if err != nil {
		return nil, forgiving(err)
	}
	defer response.Body.Close()
	return ReadBlob(response.Body, response.ContentLength, limit)
}

// ReadBlob reads a blob of known size for a Store's Get, in one allocation.
func ReadBlob(r io.Reader, size, limit int64) ([]byte, error) {
	if size > limit {
		return nil, client.ErrTooLarge
	}
	if size < 0 {
		return nil, errors.New("the node did not state the blob's size: is a proxy in the way?")
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, fmt.Errorf("%w: the blob broke off: %v", client.ErrRetryLater, err)
	}
	return body, nil
}

func (r remote) PostNote(ctx context.Context, label string, text []byte) error {
	return forgiving(r.node.PostNote(ctx, label, text))
}

func (r remote) Notes(ctx context.Context, label string) ([][]byte, error) {
	texts, err := r.node.Notes(ctx, label)
	return texts, forgiving(err)
}

func forgiving(err error) error {
	if errors.Is(err, client.ErrUnreachable) {
		return fmt.Errorf("%w: %w", client.ErrRetryLater, err)
	}
	return err
}
