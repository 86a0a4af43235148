package course_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/held"
)

func TestATakedownEndsTheReadingOfItsFile(t *testing.T) {
	for name, subject := range map[string]func(manifest.Entry) blob.Key{
		"by its key": func(file manifest.Entry) blob.Key { return file.Key },
		"by its sum": func(file manifest.Entry) blob.Key { return file.Sum },
	} {
		inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
			part := make([]byte, 1000)
			file := store.AddFile(make([]byte, 2*len(part)), part, part)
			reader := library.NewReader(t.Context(), file)
			defer reader.Close()
			var err error
			for tenths := 0; err == nil; tenths++ {
				if _, err = io.CopyN(io.Discard, reader, 10); tenths == 20 {
					store.TakeDown(subject(file))
				}
				if time.Sleep(100 * time.Millisecond); tenths < 20 && err != nil || tenths > 30 {
					t.Fatalf("%s: after %d tenths of a second it reads with %v", name, tenths, err)
				}
			}
			if !errors.Is(err, client.ErrGone) {
				t.Errorf("%s: it ends with %v", name, err)
			}
		})
	}
}

// woken has compared orders with nobody, and so refuses what is only remembered.
type woken struct{ *coursetest.Store }

func (woken) TakenDown(ctx context.Context, _ blob.Key) (bool, error) {
	if held.IsInMemory(ctx) {
		return false, client.ErrRetryLater
	}
	return false, nil
}

func TestALibraryTellsItsStoreWhatItWouldServeFromMemory(t *testing.T) {
	store := coursetest.NewStore()
	library := course.NewLibrary(woken{store})
	library.Watch = func(blob.Range, func(int64)) (blob.Excerpt, bool) { return nil, false }
	file := store.AddFile([]byte("ab"), []byte("a"), []byte("b"))
	file.Name = "lecture"
	key := store.Add(manifest.Folder{file}.Encode())
	root, err := library.Root(t.Context(), key)
	firstPart := func() error {
		for _, err := range library.Spans(t.Context(), file, 0) {
			return err
		}
		return nil
	}
	if err := errors.Join(err, firstPart()); err != nil {
		t.Fatal(err)
	}
	_, rootErr := library.Root(t.Context(), key)
	_, listErr := library.List(t.Context(), root)
	for what, err := range map[string]error{"root": rootErr, "folder": listErr, "list of parts": firstPart()} {
		if !errors.Is(err, client.ErrRetryLater) {
			t.Errorf("a remembered %s is served with %v", what, err)
		}
	}
}
