package api_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/gateway/api"
)

// fakeNode keeps blobs in memory, and fails every call once it has a failure.
type fakeNode struct {
	failure error

	mu    sync.Mutex
	blobs map[blob.Key][]byte
	notes map[blob.Key][]byte
}

func newFakeNode(bodies ...string) *fakeNode {
	n := &fakeNode{blobs: map[blob.Key][]byte{}, notes: map[blob.Key][]byte{}}
	for _, body := range bodies {
		n.blobs[blob.KeyOf([]byte(body))] = []byte(body)
	}
	return n
}

type memoryBody struct{ *bytes.Reader }

func (memoryBody) Close() error { return nil }

func (n *fakeNode) Get(ctx context.Context, key blob.Key) (api.Fetched, error) {
	body, err := n.Local(ctx, key)
	return api.Fetched{Body: body, Hops: 3, Steps: []api.Step{{Name: "lookup", Took: 1500 * time.Microsecond}}}, err
}

func (n *fakeNode) Local(_ context.Context, key blob.Key) (io.ReadSeekCloser, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	data, has := n.blobs[key]
	if !has && n.failure == nil {
		return nil, client.ErrNotFound
	}
	return memoryBody{bytes.NewReader(data)}, n.failure
}

func (n *fakeNode) Put(_ context.Context, body io.Reader, _ int64, want *blob.Key) (client.Receipt, error) {
	data, err := io.ReadAll(body)
	if err != nil {
		return client.Receipt{}, fmt.Errorf("reading: %w", err)
	}
	key := blob.KeyOf(data)
	if want != nil && *want != key {
		return client.Receipt{}, client.ErrWrongHash
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.blobs[key] = data
	return client.Receipt{Key: key.String(), Size: int64(len(data)), Holders: []string{"a", "b", "c"}}, n.failure
}

func (n *fakeNode) PostNote(_ context.Context, label blob.Label, serial uint32, text []byte) (client.Receipt, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.notes[blob.NoteKey(blob.NewNote(label, 1, serial, text))] = text
	return client.Receipt{}, n.failure
}

func (n *fakeNode) Notes(_ context.Context, from blob.Key) ([]blob.Key, bool, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return blob.NotesPage(from, slices.Collect(maps.Keys(n.notes))), true, n.failure
}

func (n *fakeNode) ReadNote(_ context.Context, key blob.Key) ([]byte, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.notes[key], n.failure
}

func (n *fakeNode) TakenDown(context.Context, blob.Key) (bool, error) { return false, n.failure }

func (n *fakeNode) Lookup(context.Context, blob.Key) (client.Route, error) {
	return client.Route{Owner: client.Peer{ID: "a", Addr: "192.0.2.1:1"}, Hops: 2}, n.failure
}

func (n *fakeNode) Verify(_ context.Context, keys []blob.Key) ([]blob.Key, error) {
	return keys[:len(keys)/2], nil
}

func (n *fakeNode) Where(_ context.Context, key blob.Key) (client.Placement, error) {
	return client.Placement{Key: key.String(), Holders: []client.Peer{{ID: "a", Campus: "reef"}}}, n.failure
}

func (n *fakeNode) Status() client.Status    { return client.Status{Peer: client.Peer{ID: "me"}} }
func (n *fakeNode) Ready() bool              { return n.failure == nil }
func (n *fakeNode) WriteMetrics(w io.Writer) { fmt.Fprintln(w, "driftwood_round 7") }
