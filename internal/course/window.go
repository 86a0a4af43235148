package course

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// windowBytes is eight average parts: enough to fill a link while some of them wait for a
	// lookup or a dead holder, and a small share of a laptop's memory.
	windowBytes = 16 << 20
	// windowCalls bounds small transfers, which cost round trips and syncs instead of bytes.
	windowCalls = 64
	// DownloadCalls is that for a download, whose small files cost nothing but round trips. It fills 100 Mbit/s from 100 ms away with files of 10 KB.
	DownloadCalls = 256
)

// Widening is how many windows' worth a download may have under way. At gigabits a second one window leaves
// cores idle. On a slow link, more would only make each part late.
func Widening(received int64, since time.Time) int64 {
	const fast = 200 << 20 // bytes a second
	if received >= windowBytes && float64(received) > fast*time.Since(since).Seconds() {
		return 2
	}
	return 1
}

// Window runs transfers side by side: many small ones, or a few large. The first failure stops the rest.
type Window struct {
	ctx     context.Context
	stop    context.CancelCauseFunc
	room    *semaphore.Weighted
	calls   int64
	running sync.WaitGroup
}

// NewWindow returns an empty window, and a context that ends at the first failure or at Close.
func NewWindow(ctx context.Context) (*Window, context.Context) { return newWindow(ctx, windowCalls) }

// NewDownloadWindow is NewWindow with room for DownloadCalls.
func NewDownloadWindow(ctx context.Context) (*Window, context.Context) {
	return newWindow(ctx, DownloadCalls)
}

func newWindow(ctx context.Context, calls int64) (*Window, context.Context) {
	ctx, stop := context.WithCancelCause(ctx)
	shared, _ := ctx.Value(SharedWindow{}).(SharedWindow)
	return &Window{ctx: ctx, stop: stop, calls: calls, room: cmp.Or(shared.room, semaphore.NewWeighted(windowBytes))}, ctx
}

// A SharedWindow has many windows hold no more than one.
type SharedWindow struct{ room *semaphore.Weighted }

// NewSharedWindow returns an empty one.
func NewSharedWindow() SharedWindow { return SharedWindow{semaphore.NewWeighted(windowBytes)} }

// Share returns a context whose windows take their room from s.
func (s SharedWindow) Share(ctx context.Context) context.Context {
	return context.WithValue(ctx, SharedWindow{}, s)
}

// Go waits for room for size bytes, and then starts transfer. It fails if an earlier one has failed.
func (w *Window) Go(size int64, transfer func() error) error {
	weight := min(max(size, windowBytes/w.calls), windowBytes)
	if w.room.Acquire(w.ctx, weight) != nil {
		return context.Cause(w.ctx)
	}
	w.running.Go(func() {
		defer w.room.Release(weight)
		_ = w.Heed(transfer()) // Wait returns it
	})
	return nil
}

// Heed stops the transfers if err is a failure, and returns it.
func (w *Window) Heed(err error) error {
	if err != nil {
		w.stop(err)
	}
	return err
}

// Wait returns nil once every transfer so far has succeeded.
func (w *Window) Wait() error {
	w.running.Wait()
	return context.Cause(w.ctx)
}

// Close ends the window. With a nil error it lets the transfers finish; otherwise it stops them.
// It returns the first failure, be that a transfer's or err.
func (w *Window) Close(err error) error {
	_ = w.Heed(err)
	defer w.stop(nil)
	return w.Wait()
}
