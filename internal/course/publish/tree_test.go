package publish

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
)

// A link that is left out comes first in each folder, so its notice falls between the listing and the reading of the rest.
func TestALinkThatIsSwappedInIsNotFollowed(t *testing.T) {
	secret := []byte("private")
	outside := coursetest.Tree{"key": secret}.Write(t)
	for swapped, target := range map[string]string{"in/file": filepath.Join(outside, "key"), "in/folder": outside, "in": outside} {
		path := coursetest.Tree{"in/file": {1}, "in/folder": nil, "in/key": {2}, "z": {3}}.Write(t)
		if err := os.Symlink("nowhere", filepath.Join(path, "in", "a")); err != nil {
			t.Skip("no links here:", err)
		}
		store, swapped := coursetest.NewStore(), filepath.Join(path, swapped)
		swap := sync.OnceFunc(func() {
			if err := errors.Join(os.Rename(swapped, filepath.Join(t.TempDir(), "away")), os.Symlink(target, swapped)); err != nil {
				t.Fatal(err)
			}
		})
		if target == outside && filepath.Base(swapped) == "in" {
			os.Remove(filepath.Join(path, "in", "file")) // so that all of its names are outside too
			os.Remove(filepath.Join(path, "in", "folder"))
		}
		Path(t.Context(), store, path, Options{Skipped: func(string, string) { swap() }})
		if slices.Contains(store.Keys(), blob.KeyOf(secret)) {
			t.Errorf("with %s swapped, a file from outside was published", swapped)
		}
	}
}

func TestHiddenFilesAreAnnounced(t *testing.T) {
	var said []string
	path := coursetest.Tree{".env": {1}, ".git/config": {2}, "notes": {3}}.Write(t)
	_, err := Path(t.Context(), coursetest.NewStore(), path, Options{Hidden: func(path string) { said = append(said, filepath.Base(path)) }})
	if err != nil || !slices.Equal(said, []string{".env", ".git"}) {
		t.Errorf("said %q, %v", said, err)
	}
}

func TestAFileThatChangesWhileItIsReadIsNotPublished(t *testing.T) {
	for how, change := range map[string]func(*os.File) error{
		"it shrinks":      func(f *os.File) error { return f.Truncate(1) },
		"it is rewritten": func(f *os.File) error { _, err := f.WriteAt([]byte("new"), 0); return err },
	} {
		folder := coursetest.Tree{"film": coursetest.Random(1, 32<<20)}.Write(t) // more than is read ahead of the first put
		film := filepath.Join(folder, "film")
		os.Chtimes(film, time.Time{}, time.Now().Add(-time.Hour))
		f, err := os.OpenFile(film, os.O_WRONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		store, once := coursetest.NewStore(), sync.OnceValue(func() error { return errors.Join(change(f), f.Close()) })
		store.Before(func(coursetest.Call) error { return once() })
		if result, err := Path(t.Context(), store, folder, Options{}); err == nil || !strings.Contains(err.Error(), "changed") {
			t.Errorf("%s: published %d bytes, %v", how, result.Root.Size, err)
		}
	}
}
