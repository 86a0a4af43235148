package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"driftwood/internal/blob"
)

// MaxBlobSize is the most bytes that one blob can have.
const MaxBlobSize = blob.MaxSize

// HopsHeader tells how many overlay hops a get took: 0 if no other node was asked.
const HopsHeader = "Driftwood-Hops"

// KeyOf returns the key that data is stored under: what sha256sum prints.
func KeyOf(data []byte) string { return blob.KeyOf(data).String() }

// Put stores data. Success means that three distinct nodes have synced it to disk.
func (c *Client) Put(ctx context.Context, data []byte) (Receipt, error) {
	key := KeyOf(data)
	receipt, err := call[Receipt](ctx, c, http.MethodPut, "/v1/blobs/"+key, bytes.NewReader(data))
	if err == nil && receipt.Key != key {
		return Receipt{}, fmt.Errorf("%s gave no receipt, so it is no Driftwood node: is a proxy in the way?", c.base)
	}
	return receipt, err
}

// Blob is the outcome of a get.
type Blob struct {
	Data []byte
	Hops int
}

// Get returns the whole blob that key names, verified.
func (c *Client) Get(ctx context.Context, key string) (Blob, error) {
	return c.get(ctx, "/v1/blobs/", key)
}

// GetLocal is Get from the node's own durable store: never its cache, never the network.
func (c *Client) GetLocal(ctx context.Context, key string) (Blob, error) {
	return c.get(ctx, "/v1/local/blobs/", key)
}

func (c *Client) get(ctx context.Context, prefix, key string) (Blob, error) {
	response, err := c.Do(ctx, http.MethodGet, prefix+url.PathEscape(key), nil)
	if err != nil {
		return Blob{}, err
	}
	defer response.Body.Close()

	data := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), MaxBlobSize)+bytes.MinRead))
	if _, err := data.ReadFrom(io.LimitReader(response.Body, MaxBlobSize+1)); err != nil {
		return Blob{}, fmt.Errorf("%w: the answer broke off: %w", ErrRetryLater, err)
	}
	if got := KeyOf(data.Bytes()); got != key {
		return Blob{}, fmt.Errorf("%w: %s sent bytes with the key %s", ErrWrongHash, c.base, got)
	}
	hops, _ := strconv.Atoi(response.Header.Get(HopsHeader)) // absent from a local read
	return Blob{Data: data.Bytes(), Hops: hops}, nil
}
