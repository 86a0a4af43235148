package fetch_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
)

// The file is large enough for the parts behind its first to outgrow their room in memory.
func TestALargeFileIsWholeThoughItsFirstPartComesLast(t *testing.T) {
	data := coursetest.Random(3, 80<<20)
	clear(data[5<<20+17 : 6<<20+99])
	parts := slices.Collect(slices.Chunk(data, 3<<20+1001))
	for name, delay := range map[string]error{"late": nil, "resumed": client.ErrRetryLater} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, folder, first := coursetest.NewStore(), t.TempDir(), blob.KeyOf(parts[0])
				file, dest := store.AddFile(data, parts...), filepath.Join(folder, "file")
				store.Before(func(call coursetest.Call) error {
					if call.Key != first {
						return nil
					}
					time.Sleep(time.Second) // all the others arrive
					return delay
				})
				if _, err := fetchKey(t, store, file.Key, "", dest); !errors.Is(err, delay) {
					t.Fatal(err)
				}
				if store.Before(nil); delay != nil {
					if result, err := fetchKey(t, store, file.Key, "", dest); err != nil || result.Received != int64(len(parts[0])) {
						t.Errorf("resuming received %d bytes, %v", result.Received, err)
					}
				}
				coursetest.Tree{"file": data}.Check(t, folder)
			})
		})
	}
	t.Run("misordered", func(t *testing.T) {
		store, folder := coursetest.NewStore(), t.TempDir()
		file := store.AddFile(data, append(slices.Clone(parts[1:]), parts[0])...)
		if _, err := fetchKey(t, store, file.Key, "", filepath.Join(folder, "file")); !errors.Is(err, course.ErrWrongSum) {
			t.Errorf("parts that do not make the sum: %v", err)
		}
		coursetest.Tree{}.Check(t, folder)
	})
}
