package fetch_test

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/fetch"
	"driftwood/internal/course/manifest"
)

func TestAPausedFetchDoesNotWriteIntoAFinishedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, folder := coursetest.NewStore(), t.TempDir()
		first, second := store.AddFile([]byte("ab"), []byte("a"), []byte("b")), store.AddFile([]byte("xy"), []byte("x"), []byte("y"))
		store.Before(func(call coursetest.Call) error {
			if call.Key == blob.KeyOf([]byte("b")) {
				time.Sleep(time.Minute)
			}
			return nil
		})
		dest, paused := filepath.Join(folder, "file"), make(chan error, 1)
		go func() { _, err := fetchKey(t, store, first.Key, "", dest); paused <- err }()
		time.Sleep(time.Second)
		if _, err := fetchKey(t, store, second.Key, "", dest); err != nil {
			t.Error(err)
		}
		coursetest.Tree{"file": []byte("xy")}.Check(t, copyOf(t, dest))
		if err := <-paused; err != nil {
			t.Error(err)
		}
		coursetest.Tree{"file": []byte("ab")}.Check(t, folder)
	})
}

// copyOf returns a folder that holds just this file.
func copyOf(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return coursetest.Tree{filepath.Base(path): content}.Write(t)
}

func TestOnlyAFileIsReplaced(t *testing.T) {
	store, folder := coursetest.NewStore(), coursetest.Tree{"target": []byte("mine")}.Write(t)
	link := filepath.Join(folder, "link")
	if err := os.Symlink("target", link); err != nil {
		t.Skip("no links here:", err)
	}
	_, err := fetchKey(t, store, store.Add([]byte("exam")), "", link)
	if info, _ := os.Lstat(link); err == nil || info.Mode().IsRegular() {
		t.Errorf("the link is now %v, %v", info.Mode(), err)
	}
	coursetest.Tree{"target": []byte("mine"), "link": []byte("mine")}.Check(t, folder)
}

func TestWhatTheUserWroteIsKept(t *testing.T) {
	store, dest := coursetest.NewStore(), coursetest.Tree{"own": []byte("my own")}.Write(t)
	fetchEdition := func(text string) {
		t.Helper()
		root := store.AddFolder("", store.AddSmallFile("own", text), store.AddSmallFile("sheet", text), store.AddSmallFile("untouched", text))
		if _, err := fetchKey(t, store, root.Key, "", dest); err != nil {
			t.Fatal(err)
		}
	}
	sheet := filepath.Join(dest, "sheet")
	fetchEdition("week 1")
	info, _ := os.Stat(sheet)
	os.WriteFile(sheet, []byte("answer"), 0)
	os.Chtimes(sheet, time.Time{}, info.ModTime()) // as some editors do
	fetchEdition("week 2")

	save := sync.OnceFunc(func() { os.WriteFile(sheet, []byte("saved during the fetch"), 0) })
	store.Before(func(call coursetest.Call) error {
		if call.Key == blob.KeyOf([]byte("week 3")) {
			save()
		}
		return nil
	})
	fetchEdition("week 3")
	week := []byte("week 3")
	coursetest.Tree{
		"own": week, "sheet": week, "untouched": week,
		"own.~1~": []byte("my own"), "sheet.~1~": []byte("answer"), "sheet.~2~": []byte("saved during the fetch"),
	}.Check(t, dest)
}

func TestAnEditionMayChangeWhatANameIs(t *testing.T) {
	store, dest := coursetest.NewStore(), t.TempDir()
	file, folder := store.AddSmallFile("data", "1"), store.AddFolder("data", store.AddSmallFile("a", "2"))
	program := file
	program.Kind = manifest.KindProgram
	for _, entry := range []manifest.Entry{file, folder, file, program} {
		if _, err := fetchKey(t, store, store.AddFolder("", entry).Key, "", dest); err != nil {
			t.Fatalf("%s: %v", entry.Kind, err)
		}
	}
	coursetest.Tree{"data": []byte("1"), "data.~1~/a": []byte("2")}.Check(t, dest)
	if info, _ := os.Stat(filepath.Join(dest, "data")); info.Mode()&0o100 == 0 && runtime.GOOS != "windows" {
		t.Error("the program cannot be run")
	}
}

func TestTheRestOfATreeIsFetchedAfterAFoldersTakedown(t *testing.T) {
	store, dest := coursetest.NewStore(), t.TempDir()
	leaks := store.AddFolder("leaks", store.AddSmallFile("answers", "42"))
	root := store.AddFolder("", leaks, store.AddSmallFile("z", "last"))
	store.TakeDown(leaks.Key)
	var got notices
	if _, err := fetch.Key(t.Context(), course.NewLibrary(store), root.Key, "", dest, &got, fetch.Options{}); err != nil || !slices.Equal(got.said, []string{"taken_down leaks"}) {
		t.Errorf("said %q, %v", got.said, err)
	}
	coursetest.Tree{"z": []byte("last")}.Check(t, dest)
}

func TestAFolderIsNotWrittenThroughALink(t *testing.T) {
	store, folder := coursetest.NewStore(), coursetest.Tree{"week-1/notes": []byte("week 1")}.Write(t)
	if err := os.Symlink("week-1", filepath.Join(folder, "current")); err != nil {
		t.Skip("no links here:", err)
	}
	root := store.AddFolder("", store.AddFolder("current", store.AddSmallFile("notes", "week 2")))
	_, err := fetchKey(t, store, root.Key, "", folder)
	if notes, _ := os.ReadFile(filepath.Join(folder, "week-1", "notes")); err == nil || string(notes) != "week 1" {
		t.Errorf("week 1 now has %q, and the fetch says %v", notes, err)
	}
}
