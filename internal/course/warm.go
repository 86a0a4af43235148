package course

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/memo"
	"driftwood/internal/due"
)

// A browser asks for a page's files six at a time, and each costs round trips. So the small files beneath the page's folder
// are got all at once, for the node's cache. That is a guess, and what it may waste is bounded in bytes, in gets and in time.

const (
	warmBytes, warmGets = 4 << 20, 384
	// The round trips of a file of over largestWarmed cost little beside its bytes.
	largestWarmed = 512 << 10
	// warmTime is for how long the guesses may share the link with what was asked for.
	warmTime = 1500 * time.Millisecond
	// A link that brings under leastWarmed in that time is kept full by the browser alone. It is then left alone for a while.
	leastWarmed = 512 << 10
)

// A warmer runs one warming at a time.
type warmer struct {
	turn      sync.Mutex
	slowUntil time.Time // under turn
	done      *memo.Table[blob.Key, struct{}]
}

// Warm begins to get the small files beneath a folder that wanted picks. It returns at once, and outlives ctx.
func (l *Library) Warm(ctx context.Context, folder manifest.Entry, wanted func(name string) bool) {
	if _, isDone := l.warmer.done.Get(folder.Key); isDone || !l.warmer.turn.TryLock() {
		return
	}
	go func() {
		defer l.warmer.turn.Unlock()
		if time.Now().Before(l.warmer.slowUntil) {
			return
		}
		l.warmer.done.Put(folder.Key, struct{}{}, 1)
		ctx, cancel := context.WithTimeout(due.Without(context.WithoutCancel(ctx)), warmTime)
		defer cancel()
		w := &warming{Library: l, ctx: ctx, wanted: wanted}
		w.folder(folder)
		w.running.Wait()
		if ctx.Err() != nil && w.received.Load() < min(leastWarmed, w.bytes.Load()/2) {
			l.warmer.slowUntil = time.Now().Add(remembered)
		}
	}()
}

// WarmPath gets the manifests from a tree's root down to a file's own. It leaves any failure for whoever asks for that file.
func (l *Library) WarmPath(ctx context.Context, root blob.Key, path string) {
	entry, err := l.Root(ctx, root)
	if err == nil {
		entry, err = l.Descend(ctx, entry, path)
	}
	if err == nil && entry.IsCut() {
		_, _ = l.partsOf(ctx, entry)
	}
}

// A warming leaves each failure for whoever asks for that file.
type warming struct {
	*Library
	ctx                   context.Context
	wanted                func(string) bool
	running               sync.WaitGroup
	gets, bytes, received atomic.Int64
}

func (w *warming) folder(entry manifest.Entry) {
	folder, _ := w.list(w.ctx, entry, largestWarmed)
	for _, child := range folder.entries {
		switch {
		case child.IsFolder() && isOrdinaryFolder(child) && w.admits(child.Count*entrySize):
			w.running.Go(func() { w.folder(child) })
		case !child.IsFolder() && !child.IsCut() && child.Size <= largestWarmed && w.wanted(child.Name) && w.admits(child.Size):
			w.running.Go(func() { w.file(child) })
		}
	}
}

func (w *warming) admits(size int64) bool {
	return w.gets.Add(1) <= warmGets && w.bytes.Add(size) <= warmBytes
}

func (w *warming) file(entry manifest.Entry) {
	if body, err := w.open(w.ctx, entry.Key, entry.Size); err == nil {
		w.received.Add(body.Size)
		body.Close()
	}
}
