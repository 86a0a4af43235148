package course_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
)

// slowDownlink is shared evenly by its gets. As a node does, it gives one up after 30 s and its size at 16 KB/s.
type slowDownlink struct {
	course.Store
	gets *atomic.Int64
}

func (l slowDownlink) Get(_ context.Context, _ blob.Key, size int64) ([]byte, error) {
	l.gets.Add(1)
	defer l.gets.Add(-1)
	for seconds := 30 + size/(16<<10); seconds > 0; seconds-- {
		time.Sleep(time.Second)
		if size -= 125_000 / l.gets.Load(); size <= 0 {
			return nil, nil
		}
	}
	return nil, client.ErrRetryLater
}

func TestManySmallFilesArriveAtOneMegabit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files, size, onTheWire = 300, 250_000, 600 * time.Second
		store, began := course.Unhurried(slowDownlink{gets: new(atomic.Int64)}, 5*time.Minute), time.Now()
		window, ctx := course.NewWindow(t.Context())
		for range files {
			window.Go(size, func() error { _, err := store.Get(ctx, blob.Key{}, size); return err })
		}
		if err := window.Close(nil); err != nil || time.Since(began) > 2*onTheWire {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
		t.Log(time.Since(began))
	})
}
