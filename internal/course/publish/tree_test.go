package publish

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
)

// Three equal files come first, so the reading stops to report a reused blob while their folder is open and the rest of it unread.
func TestALinkThatIsSwappedInIsNotFollowed(t *testing.T) {
	secret := []byte("private")
	outside := coursetest.Tree{"key": secret}.Write(t)
	for swapped, target := range map[string]string{"in/file": filepath.Join(outside, "key"), "in/folder": outside, "in": outside} {
		path := coursetest.Tree{"in/a": {0}, "in/b": {0}, "in/c": {0}, "in/file": {1}, "in/folder": nil, "in/key": {2}, "z": {3}}.Write(t)
		os.WriteFile(filepath.Join(path, "in", "folder", "key"), []byte{4}, 0o666)
		store, swapped := coursetest.NewStore(), filepath.Join(path, swapped)
		swap := sync.OnceFunc(func() {
			if err := errors.Join(os.Rename(swapped, filepath.Join(t.TempDir(), "away")), os.Symlink(target, swapped)); err != nil {
				t.Skip("no links here:", err)
			}
		})
		if target == outside && filepath.Base(swapped) == "in" {
			os.Remove(filepath.Join(path, "in", "file")) // so that all of its names are outside too
			os.RemoveAll(filepath.Join(path, "in", "folder"))
		}
		_, err := Path(t.Context(), store, path, Options{Progress: func(_ int64, reused bool) {
			if reused {
				swap()
			}
		}})
		if err == nil {
			t.Errorf("with %s swapped, it succeeded", swapped)
		}
		if slices.Contains(store.Keys(), blob.KeyOf(secret)) {
			t.Errorf("with %s swapped, a file from outside was published", swapped)
		}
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

// checkFailsAfter makes a change at the first put of a publication. That of the text "old" does not count,
// for it may come before the next file has been opened, and a change to that would then do no harm.
func checkFailsAfter(t *testing.T, change func() error, path string) {
	t.Helper()
	store, once := coursetest.NewStore(), sync.OnceValue(change)
	store.Before(func(call coursetest.Call) error {
		if call.Key == blob.KeyOf([]byte("old")) {
			return nil
		}
		return once()
	})
	if result, err := Path(t.Context(), store, path, Options{}); !errors.Is(err, errChanged) {
		t.Errorf("published %d bytes, %v", result.Root.Size, err)
	}
}

func TestAFolderThatNeverExistedIsNotPublished(t *testing.T) {
	rewrite := func(path string) func() error {
		return func() error {
			info, _ := os.Stat(path)
			f, _ := os.OpenFile(path, os.O_WRONLY, 0)
			_, err := f.WriteString("new")
			return errors.Join(err, f.Close(), os.Chtimes(path, time.Time{}, info.ModTime()))
		}
	}
	tree := coursetest.Tree{"a/read": []byte("old"), "film": coursetest.Random(1, 32<<20), "z/unread": {1}}
	for how, change := range map[string]func() error{
		"the date of the open file is put back":  rewrite("film"),
		"the date of an earlier one is put back": rewrite("a/read"),
		"a file moves to a folder that was read": func() error { return os.Rename("z/unread", "a/unread") },
		"a file moves from one":                  func() error { return os.Rename("a/read", "z/read") },
		"a file appears in one":                  func() error { return os.WriteFile("a/so-new", nil, 0o666) },
	} {
		t.Run(how, func(t *testing.T) {
			t.Chdir(tree.Write(t))
			checkFailsAfter(t, change, ".")
		})
	}
}

func TestWhatIsLeftOutMayChange(t *testing.T) {
	path := coursetest.Tree{"notes": {1}}.Write(t)
	plan := mustPlan(t, path, VisibleOnly)
	os.WriteFile(filepath.Join(path, ".notes.swp"), nil, 0o666)
	if _, err := plan.Publish(t.Context(), coursetest.NewStore(), Options{}); err != nil {
		t.Error(err)
	}
}

// The change comes once the publication can do nothing more until the network answers.
func TestAChangeWhileThePutsWaitFailsThePublication(t *testing.T) {
	for _, published := range []string{".", "answers"} {
		t.Chdir(treeOf("answers notes").Write(t))
		synctest.Test(t, func(t *testing.T) {
			store, network := coursetest.NewStore(), make(chan struct{})
			store.Before(func(coursetest.Call) error { <-network; return nil })
			go func() {
				synctest.Wait()
				os.Remove("answers")
				close(network)
			}()
			if _, err := Path(t.Context(), store, published, Options{}); !errors.Is(err, errChanged) {
				t.Errorf("publishing %q: %v", published, err)
			}
		})
	}
}

func TestAFileThatWasTakenDownIsNamed(t *testing.T) {
	t.Chdir(treeOf("a banned c d").Write(t))
	store := coursetest.NewStore()
	store.TakeDown(blob.KeyOf([]byte("banned")))
	if _, err := Path(t.Context(), store, ".", Options{}); err == nil || !strings.HasPrefix(err.Error(), `"banned": `) {
		t.Error(err)
	}
}
