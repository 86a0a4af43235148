package course

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

// Remote returns the Store behind a node's HTTP API. A node that does not answer counts as one that
// says "retry later": it may be restarting, or this machine may have just woken.
func Remote(node *client.Client) Store { return remote{node} }

type remote struct{ node *client.Client }

func (r remote) Put(ctx context.Context, _ blob.Key, body []byte) error {
	_, err := r.node.Put(ctx, body)
	return forgiving(err)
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

func (r remote) Copies(ctx context.Context, key blob.Key) (int, error) {
	placement, err := r.node.Where(ctx, key.String())
	if err != nil {
		return 0, forgiving(err)
	}
	return CountCopies(ctx, placement)
}

func (r remote) Verify(ctx context.Context, keys []blob.Key) ([]blob.Key, error) {
	safe, err := r.node.Verify(ctx, blob.Strings(keys))
	if err != nil {
		return nil, forgiving(err)
	}
	return blob.ParseKeys(safe)
}

func (r remote) TakenDown(ctx context.Context, key blob.Key) (bool, error) {
	gone, err := r.node.TakenDown(ctx, key.String())
	return gone, forgiving(err)
}

func (r remote) PostNote(ctx context.Context, label string, serial uint32, text []byte) error {
	return forgiving(r.node.PostNote(ctx, label, serial, text))
}

func (r remote) Notes(ctx context.Context, label string, from ring.ID) (Listing, error) {
	return r.NotesBelow(ctx, label, from, math.MaxUint32)
}

func (r remote) NotesBelow(ctx context.Context, label string, from ring.ID, serial uint32) (Listing, error) {
	page, err := r.node.NotesBelow(ctx, label, from.String(), serial)
	if err != nil {
		return Listing{}, forgiving(err)
	}
	listing := Listing{Keys: make([]blob.Key, len(page.Keys)), Complete: page.Complete}
	for i, text := range page.Keys {
		if listing.Keys[i], err = blob.ParseKey(text); err != nil {
			return Listing{}, err
		}
	}
	return listing, nil
}

func (r remote) ReadNote(ctx context.Context, key blob.Key) ([]byte, error) {
	text, err := r.node.ReadNote(ctx, key.String())
	return text, forgiving(err)
}

func forgiving(err error) error {
	if errors.Is(err, client.ErrUnreachable) {
		return fmt.Errorf("%w: %w", client.ErrRetryLater, err)
	}
	return err
}
