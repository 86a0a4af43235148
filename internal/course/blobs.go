package course

import (
	"context"
	"errors"
	"path"
	"sync"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
)

// manifestsAtOnce hides the round trips of a walk that reads nothing else.
const manifestsAtOnce = 16

// EachBlob visits every blob that a tree is made of, manifests too, with the path that it belongs to. It reads only the manifests.
// One that cannot be read is visited with the error, and the walk goes on beside it. Manifests that were taken down are left out.
// The visits come one at a time, in any order.
func (l *Library) EachBlob(ctx context.Context, root manifest.Entry, visit func(path string, key blob.Key, unread error)) error {
	w := &blobWalk{Library: l, ctx: ctx, visit: visit}
	w.readers.SetLimit(manifestsAtOnce)
	w.entry(".", root, 1)
	_ = w.readers.Wait() // none fails
	return ctx.Err()
}

type blobWalk struct {
	*Library
	ctx     context.Context
	readers errgroup.Group
	mu      sync.Mutex
	visit   func(string, blob.Key, error)
}

func (w *blobWalk) found(at string, key blob.Key, unread error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !errors.Is(unread, client.ErrGone) {
		w.visit(at, key, unread)
	}
}

// aside has another goroutine read a manifest, if one is free.
func (w *blobWalk) aside(read func()) {
	if w.ctx.Err() != nil {
		return
	}
	began := w.readers.TryGo(func() error { read(); return nil })
	if !began {
		read()
	}
}

func (w *blobWalk) entry(at string, entry manifest.Entry, depth int) {
	switch {
	case entry.IsFolder() && depth > manifest.MaxDepth:
		w.found(at, entry.Key, manifest.Malformed("folders nest more than %d deep", manifest.MaxDepth))
	case entry.IsFolder():
		w.aside(func() {
			children, err := w.List(w.ctx, entry)
			w.found(at, entry.Key, err)
			for _, child := range children {
				w.entry(path.Join(at, child.Name), child, depth+1)
			}
		})
	case entry.IsCut():
		w.parts(at, entry.Key, func() (manifest.List, error) { return w.outerParts(w.ctx, entry) })
	default:
		w.found(at, entry.Key, nil)
	}
}

func (w *blobWalk) parts(at string, key blob.Key, load func() (manifest.List, error)) {
	w.aside(func() {
		parts, err := load()
		w.found(at, key, err)
		if err != nil {
			return
		}
		for _, part := range parts {
			if part.IsList {
				w.parts(at, part.Key, func() (manifest.List, error) { return w.innerParts(w.ctx, part) })
			} else {
				w.found(at, part.Key, nil)
			}
		}
	})
}
