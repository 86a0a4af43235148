// Package course reads files of any size, and folders of them, out of blobs. It is a layer that the
// rest of Driftwood knows nothing of: all that it asks of the network is Store.
//
// Subpackage manifest is the format, publish writes trees, fetch copies them to disk, and names gives
// them names. The guides in docs/guide, and docs/design/courses.md, say what each promises.
package course

import (
	"context"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

// Store is the network, as a node offers it in process or over HTTP. Its errors wrap the kinds of
// package client.
type Store interface {
	// Put returns nil only once the network has acknowledged body, whose key is given.
	Put(ctx context.Context, key blob.Key, body []byte) error
	// Get returns a blob, or client.ErrTooLarge without reading it if it has more than limit bytes.
	Get(ctx context.Context, key blob.Key, limit int64) ([]byte, error)
	// Copies counts the nodes that have a durable copy of a blob now.
	Copies(ctx context.Context, key blob.Key) (int, error)
	// Verify returns those of up to client.MaxVerified blobs that are shown to be as safe as if they had just been put.
	Verify(ctx context.Context, keys []blob.Key) (safe []blob.Key, err error)
	// TakenDown reports whether the authority has taken down a key, or a file's sha256sum.
	TakenDown(ctx context.Context, key blob.Key) (bool, error)

	// PostNote returns nil only once the network has acknowledged text as a note under label.
	PostNote(ctx context.Context, label string, serial uint32, text []byte) error
	// Notes lists up to blob.NotesPerPage of a label's notes, from one author on.
	Notes(ctx context.Context, label string, from ring.ID) (Listing, error)
	// NotesBelow is Notes, but leaves out that author's notes with a higher serial.
	NotesBelow(ctx context.Context, label string, from ring.ID, serial uint32) (Listing, error)
	// ReadNote returns a note's text. Any publisher may post any text, so it proves nothing by being there.
	ReadNote(ctx context.Context, key blob.Key) ([]byte, error)
}
