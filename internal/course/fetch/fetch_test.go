package fetch_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/fetch"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/publish"
)

// remaining counts down the bytes to go.
type remaining struct{ atomic.Int64 }

func (r *remaining) Begin(total int64)           { r.Store(total) }
func (r *remaining) Advance(bytes int64, _ bool) { r.Add(-bytes) }
func (r *remaining) Notify(fetch.Notice, string) {}

func fetchKey(t *testing.T, store course.Store, key blob.Key, path, dest string) (fetch.Result, error) {
	t.Helper()
	var left remaining
	result, err := fetch.Key(t.Context(), course.NewLibrary(store), key, path, dest, &left, fetch.Options{})
	if err == nil && left.Load() != 0 {
		t.Errorf("progress ended %d bytes short", left.Load())
	}
	return result, err
}

func TestATreeRoundTripsAndIsThenMended(t *testing.T) {
	tree := coursetest.Tree{"empty": {}, "empty folder": nil, "run": []byte("#!/bin/sh\n"), "wöche 1/lecture.mp4": coursetest.Random(1, 5<<20)}
	for i := range 300 {
		tree[fmt.Sprintf("data/%d/%d", i%7, i)] = coursetest.Random(byte(i), 1+i%50)
	}
	store, source, dest := coursetest.NewStore(), tree.Write(t), filepath.Join(t.TempDir(), "new")
	os.Chmod(filepath.Join(source, "run"), 0o755)
	published, err := publish.Path(t.Context(), store, source, publish.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := fetchKey(t, store, published.Root.Key, "", dest); err != nil {
		t.Fatal(err)
	}
	tree.Check(t, dest)
	if info, _ := os.Stat(filepath.Join(dest, "run")); info.Mode()&0o100 == 0 && runtime.GOOS != "windows" {
		t.Error("the program cannot be run")
	}

	os.WriteFile(filepath.Join(dest, "run"), []byte("#!/bin/ed\n"), 0)
	if again, err := fetchKey(t, store, published.Root.Key, "", dest); err != nil || again.Received != 10 {
		t.Errorf("mending one file received %d bytes, %v", again.Received, err)
	}
	tree["run.~1~"] = []byte("#!/bin/ed\n")
	tree.Check(t, dest)

	folder := t.TempDir()
	if _, err := fetchKey(t, store, published.Root.Key, "data/1/8", folder); err != nil {
		t.Fatal(err)
	}
	coursetest.Tree{"8": tree["data/1/8"]}.Check(t, folder)
}

func TestResumeKeepsGoodPartsAndOnlyThose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data, folder := coursetest.NewStore(), coursetest.Random(2, 10_000), t.TempDir()
		parts := slices.Collect(slices.Chunk(data, 1000))
		file, dest := store.AddFile(data, parts...), filepath.Join(folder, "file")
		store.Before(func(call coursetest.Call) error {
			if call.Key != blob.KeyOf(parts[4]) {
				return nil
			}
			time.Sleep(time.Second) // the other nine arrive
			return client.ErrRetryLater
		})
		if _, err := fetchKey(t, store, file.Key, "", dest); !errors.Is(err, client.ErrRetryLater) {
			t.Fatal(err)
		}
		left, _ := filepath.Glob(filepath.Join(folder, "*"))
		if len(left) != 1 || left[0] == dest {
			t.Fatalf("a failed fetch left %q", left)
		}
		partial, _ := os.ReadFile(left[0])
		partial[7500]++ // as a crash before the disk had it might
		os.WriteFile(left[0], append(partial, "left by a longer edition"...), 0)

		store.Before(nil)
		if result, err := fetchKey(t, store, file.Key, "", dest); err != nil || result.Received != 2000 {
			t.Errorf("resuming received %d bytes, %v", result.Received, err)
		}
		coursetest.Tree{"file": data}.Check(t, folder)
	})
}

func TestAFalseHintNeverGetsTheName(t *testing.T) {
	store, truth, folder := coursetest.NewStore(), []byte("the real lecture"), t.TempDir()
	course.PostHint(t.Context(), store, store.AddFile(truth, truth[:9], []byte("virus")))
	if _, err := fetchKey(t, store, blob.KeyOf(truth), "", filepath.Join(folder, "file")); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("with a lie alone: %v", err)
	}
	coursetest.Tree{}.Check(t, folder)

	course.PostHint(t.Context(), store, store.AddFile(truth, truth[:9], truth[9:]))
	if _, err := fetchKey(t, store, blob.KeyOf(truth), "", filepath.Join(folder, "file")); err != nil {
		t.Error(err)
	}
	coursetest.Tree{"file": truth}.Check(t, folder)
}

func TestNothingIsWrittenOutsideDest(t *testing.T) {
	store := coursetest.NewStore()
	evil := store.AddSmallFile("victim", "overwritten")
	for why, entry := range map[string]manifest.Entry{
		"dots":             store.AddFolder("..", evil),
		"a path":           store.AddSmallFile("../victim", "overwritten"),
		"a link to folder": store.AddFolder("up", evil),
		"a link to file":   store.AddSmallFile("link", "overwritten"),
	} {
		t.Run(why, func(t *testing.T) {
			outside := coursetest.Tree{"victim": []byte("safe"), "dest": nil}
			parent := outside.Write(t)
			dest := filepath.Join(parent, "dest")
			if errors.Join(os.Symlink("..", filepath.Join(dest, "up")), os.Symlink("../victim", filepath.Join(dest, "link"))) != nil {
				t.Skip("no links here")
			}
			fetchKey(t, store, store.AddFolder("", entry).Key, "", dest)
			os.RemoveAll(dest)
			delete(outside, "dest")
			outside.Check(t, parent)
		})
	}
}

func TestTransfersOverlapWithinABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := coursetest.NewStore()
		part := make([]byte, 2<<20)
		file := store.AddFile(make([]byte, 24*len(part)), slices.Repeat([][]byte{part}, 24)...)
		store.Before(func(call coursetest.Call) error {
			if call.Key != file.Key {
				time.Sleep(time.Second)
			}
			return nil
		})
		began := time.Now()
		if _, err := fetchKey(t, store, file.Key, "", t.TempDir()); err != nil || time.Since(began) != 3*time.Second {
			t.Errorf("24 parts took %v of simulated time, want three rounds of eight; %v", time.Since(began), err)
		}
	})
}

// notices keeps what a fetch says, as "NOTICE NAME".
type notices struct {
	remaining
	mu   sync.Mutex
	said []string
}

func (n *notices) Notify(notice fetch.Notice, path string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.said = append(n.said, fmt.Sprint(notice, " ", filepath.Base(path)))
	slices.Sort(n.said)
}

func TestHiddenAndExecutableFilesAreAnnounced(t *testing.T) {
	store := coursetest.NewStore()
	hook := store.AddSmallFile("hook", "#!/bin/sh")
	hook.Kind = manifest.KindProgram
	root := store.AddFolder("", store.AddSmallFile(".bashrc", "x"), store.AddFolder(".git", store.AddSmallFile("config", "y"), hook),
		store.AddSmallFile("notes.txt", "z"), store.AddSmallFile("slides.pdf.EXE", "MZ"))
	for path, want := range map[string][]string{
		"":          {"executable hook", "executable slides.pdf.EXE", "hidden .bashrc", "hidden .git"},
		".bashrc":   {"hidden .bashrc"},
		"notes.txt": nil,
	} {
		var got notices
		if _, err := fetch.Key(t.Context(), course.NewLibrary(store), root.Key, path, t.TempDir(), &got, fetch.Options{}); err != nil || !slices.Equal(got.said, want) {
			t.Errorf("%q: said %q, %v", path, got.said, err)
		}
	}
}

func TestANameThatWindowsShortensIsAnnounced(t *testing.T) {
	defer fetch.DropLastDots()()
	store := coursetest.NewStore()
	root := store.AddFolder("", store.AddSmallFile("Smith et al.", "x"), store.AddSmallFile("notes.txt", "y"))
	var got notices
	if _, err := fetch.Key(t.Context(), course.NewLibrary(store), root.Key, "", t.TempDir(), &got, fetch.Options{}); err != nil || !slices.Equal(got.said, []string{"shortened Smith et al."}) {
		t.Errorf("said %q, %v", got.said, err)
	}
}

func TestTheRestOfATreeIsFetchedAfterATakedown(t *testing.T) {
	for _, by := range []string{"sum", "key", "part"} {
		store := coursetest.NewStore()
		film := store.AddFile([]byte("the film"), []byte("the "), []byte("film"))
		film.Name = "film"
		root := store.AddFolder("", store.AddSmallFile("a", "first"), film, store.AddSmallFile("z", "last"))
		store.TakeDown(map[string]blob.Key{"sum": film.Sum, "key": film.Key, "part": blob.KeyOf([]byte("film"))}[by])

		var got notices
		dest := t.TempDir()
		if _, err := fetch.Key(t.Context(), course.NewLibrary(store), root.Key, "", dest, &got, fetch.Options{}); err != nil || !slices.Equal(got.said, []string{"taken_down film"}) {
			t.Errorf("by %s: said %q, %v", by, got.said, err)
		}
		coursetest.Tree{"a": []byte("first"), "z": []byte("last")}.Check(t, dest)
		if _, err := fetchKey(t, store, root.Key, "film", t.TempDir()); !errors.Is(err, client.ErrGone) {
			t.Errorf("by %s, the file alone: %v", by, err)
		}
	}
}
