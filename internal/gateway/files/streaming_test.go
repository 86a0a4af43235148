package files_test

import (
	"context"
	"net/http/httptest"
	"sync"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

// streamWatcher notes which blobs were asked for as part of a file that had begun.
type streamWatcher struct {
	course.Store
	mu    sync.Mutex
	begun map[blob.Key]bool
}

func (w *streamWatcher) Get(ctx context.Context, key blob.Key, limit int64) ([]byte, error) {
	w.mu.Lock()
	w.begun[key] = api.IsStreaming(ctx)
	w.mu.Unlock()
	return w.Store.Get(ctx, key, limit)
}

func TestOnlyTheLaterPartsOfAFileCountAsStreaming(t *testing.T) {
	first, second := []byte("012"), []byte("3456")
	for part, want := range map[string]bool{"": false, "bytes=0-": false, "bytes=1-": true} {
		store := coursetest.NewStore()
		lecture := store.AddFile([]byte("0123456"), first, second)
		lecture.Name = "week 1.mp4"
		w := &streamWatcher{Store: store, begun: map[blob.Key]bool{}}
		request := httptest.NewRequest("GET", "/", nil)
		request.Header.Set("Range", part)
		(&files.Courses{Library: course.NewLibrary(w)}).ServeFile(httptest.NewRecorder(), request, files.Found{Entry: lecture})
		if w.begun[blob.KeyOf(first)] != want || !w.begun[blob.KeyOf(second)] {
			t.Errorf("with the range %q: %v", part, w.begun)
		}
	}
}
