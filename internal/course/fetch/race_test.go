package fetch

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
)

// Each job stands for a process of its own, which sets the user's file aside and puts the course's in its place.
func TestFetchesAtOnceLoseNoFileOfTheUsers(t *testing.T) {
	for range 500 {
		dir := t.TempDir()
		root, err := os.OpenRoot(dir)
		if err != nil || root.WriteFile("sheet", []byte("answers"), 0o666) != nil {
			t.Fatal("cannot make the folder:", err)
		}
		var fetches sync.WaitGroup
		for _, partial := range []string{"a", "b", "c", "d"} {
			fetches.Go(func() {
				j := newJob(t.Context(), nil, root, silent{})
				if root.WriteFile(partial, []byte("questions"), 0o666) == nil {
					(&download{job: j, entry: manifest.Entry{Sum: blob.KeyOf([]byte("questions"))}, path: "sheet", partial: partial}).takePlace()
				}
			})
		}
		fetches.Wait()
		root.Close()
		aside, _ := filepath.Glob(filepath.Join(dir, "sheet.*"))
		if !slices.ContainsFunc(aside, func(path string) bool { text, _ := os.ReadFile(path); return string(text) == "answers" }) {
			t.Fatal("the answers are in none of", aside)
		}
	}
}

func TestASaveBetweenTheCheckAndTheRenameIsKept(t *testing.T) {
	store, idle := coursetest.NewStore(), checked
	defer func() { checked = idle }()
	sheet, other := store.AddSmallFile("sheet", "old"), store.AddSmallFile("other", "1")
	large := store.AddFile([]byte("ab"), []byte("a"), []byte("b"))
	large.Name = "sheet"
	for how, editions := range map[string][]manifest.Entry{
		"replaced": {sheet, large}, "removed": {sheet, other}, "new": {other, large}, "made a folder": {sheet, store.AddFolder("sheet")},
	} {
		dest, options := t.TempDir(), Options{Receipts: Receipts(t.TempDir()), Course: "data@1"}
		checked = idle
		for _, entry := range editions {
			if _, err := Key(t.Context(), course.NewLibrary(store), store.AddFolder("", entry).Key, "", dest, silent{}, options); err != nil {
				t.Fatal(err)
			}
			checked = func(path string) {
				if path == "sheet" {
					checked = idle
					os.WriteFile(filepath.Join(dest, "sheet"), []byte("answers"), 0o666)
				}
			}
		}
		if kept, err := os.ReadFile(filepath.Join(dest, "sheet.~1~")); string(kept) != "answers" {
			t.Errorf("the answers on a sheet that is %s: %q, %v", how, kept, err)
		}
	}
}

func TestASaveIsKeptOnADiskWhoseRenamesAlwaysReplace(t *testing.T) {
	atOnce, linking, plain := renameAtOnce, linkName, rename
	defer func() { renameAtOnce, linkName, rename = atOnce, linking, plain }()
	var once sync.Once
	afterASave := func(name func(*os.Root, string, string) error) func(*os.Root, string, string) error {
		return func(root *os.Root, from, to string) error {
			once.Do(func() { root.WriteFile(to, []byte("answers"), 0o666) })
			return name(root, from, to)
		}
	}
	renameAtOnce, linkName, rename = cannotRename, afterASave(linking), afterASave(plain)
	store, dest := coursetest.NewStore(), filepath.Join(t.TempDir(), "sheet")
	if _, err := Key(t.Context(), course.NewLibrary(store), store.Add([]byte("questions")), "", dest, silent{}, Options{}); err != nil {
		t.Fatal(err)
	}
	if kept, _ := os.ReadFile(dest + ".~1~"); string(kept) != "answers" {
		t.Error("the answers are lost")
	}
}

func cannotRename[How any](How, *os.Root, string, string) error { return errors.ErrUnsupported }
