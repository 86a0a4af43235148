package api

import (
	"context"
	"io"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
)

// Node is what the API needs of a running node. Calls are concurrent.
//
// An error wraps one of package client's kinds, such as client.ErrNotFound, and its text goes to the
// user, so it says what happened and what to do. An error of no kind is answered as "retry later".
// A call gives up by itself within ten seconds plus the time that its bytes need.
type Node interface {
	// Get returns a blob that has been checked against key.
	Get(ctx context.Context, key blob.Key) (Fetched, error)
	// Local is Get from the node's own durable store alone.
	Local(ctx context.Context, key blob.Key) (io.ReadSeekCloser, error)
	// Put reads body to its end, and returns once three nodes have synced it. size is -1 if unknown.
	// Unless want is nil, other bytes than want's are refused with client.ErrWrongHash, and not stored.
	// An error from body (client.ErrTooLarge is one) is returned wrapped.
	Put(ctx context.Context, body io.Reader, size int64, want *blob.Key) (client.Receipt, error)

	// PostNote stores a text under a label, as Put does a blob, with this node as its author.
	PostNote(ctx context.Context, label blob.Label, serial uint32, text []byte) (client.Receipt, error)
	// Notes returns a page of the keys of a label's notes, from a key on, as far as those in reach know
	// them. complete says that a quorum proves that no acknowledged note is missing from the page.
	Notes(ctx context.Context, from blob.Key) (keys []blob.Key, complete bool, err error)
	// ReadNote returns a note's text.
	ReadNote(ctx context.Context, key blob.Key) ([]byte, error)
	// TakenDown reports whether the authority has taken a key down. It asks no other node.
	TakenDown(ctx context.Context, key blob.Key) (bool, error)

	// Lookup finds the owner of key's position.
	Lookup(ctx context.Context, key blob.Key) (client.Route, error)
	// Where finds the holders of key's durable copies.
	Where(ctx context.Context, key blob.Key) (client.Placement, error)
	// Verify returns those of up to client.MaxVerified blobs that are shown to be as safe as if they had just been put.
	Verify(ctx context.Context, keys []blob.Key) (safe []blob.Key, err error)

	// Status describes the node and its surroundings.
	Status() client.Status
	// Ready reports whether the node can route lookups.
	Ready() bool
	// WriteMetrics writes Prometheus's text format. Names that start with driftwood_api_ are the API's own.
	WriteMetrics(w io.Writer)
}

// Fetched is a verified blob, and how it was come by.
type Fetched struct {
	Body  io.ReadSeekCloser
	Hops  int    // 0 if no other node was asked
	Steps []Step // where the time went, for the Server-Timing header
}

// Step is one stage of a get, such as "lookup" or "transfer".
type Step struct {
	Name string // one word
	Took time.Duration
}

// Lister lists notes, and tells more of a listing than Node.Notes does.
type Lister interface {
	// List returns what it has heard before ctx ends.
	List(ctx context.Context, from blob.Key) (Page, error)
}

// Page is one page of the keys of a label's notes.
type Page struct {
	Keys      []blob.Key
	Complete  bool
	Gap       error  // why it is not complete, if no more answers could make it so
	Doubt     string // who is missing, if no quorum has answered
	WriteOffs int    // how many the authority has given, all that can have left the gap among them
	// FirstPervades says that every quorum knows the first key, and Quorate that one has answered, though it may not know all.
	FirstPervades, Quorate bool
}
