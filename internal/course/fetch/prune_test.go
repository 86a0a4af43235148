package fetch_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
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

// reader keeps a copy up to date.
type reader struct {
	*testing.T
	store   *coursetest.Store
	dest    string
	options fetch.Options
}

func newReader(t *testing.T) *reader {
	return &reader{t, coursetest.NewStore(), t.TempDir(), fetch.Options{Receipts: fetch.Receipts(t.TempDir()), Course: "data@1"}}
}

// treeOf reads a tree that is written as "PATH=CONTENT ...".
func treeOf(text string) coursetest.Tree {
	tree := coursetest.Tree{}
	for file := range strings.FieldsSeq(text) {
		path, content, _ := strings.Cut(file, "=")
		tree[path] = []byte(content)
	}
	return tree
}

func (r *reader) try(tree string) (said string, _ error) {
	published, err := publish.Path(r.Context(), r.store, treeOf(tree).Write(r.T), publish.Options{})
	if err != nil {
		r.Fatal(err)
	}
	var got notices
	_, err = fetch.Key(r.Context(), course.NewLibrary(r.store), published.Root.Key, "", r.dest, &got, r.options)
	return strings.Join(got.said, ", "), err
}

func (r *reader) fetch(tree, says string) {
	r.Helper()
	if said, err := r.try(tree); err != nil || said != says {
		r.Errorf("fetching %.80s said %q, %v", tree, said, err)
	}
}

func (r *reader) has(tree string) {
	r.Helper()
	treeOf(tree).Check(r.T, r.dest)
}

func (r *reader) write(path, content string) {
	os.WriteFile(filepath.Join(r.dest, path), []byte(content), 0o666)
}

func TestAnEditionRemovesOnlyWhatAFetchWroteAndNobodyChanged(t *testing.T) {
	r := newReader(t)
	r.write("had", "0")
	r.fetch("had=0 y/a=1 old/deep/b=2 sheet=3 shared/c=4 liked=5", "")
	r.write("sheet", "answers")
	r.write("shared/notes", "mine")
	os.Rename(filepath.Join(r.dest, "liked"), filepath.Join(r.dest, "saved"))
	r.fetch("y/renamed=1", "changed sheet, removed a, removed b, removed c")
	r.has("had=0 y/renamed=1 sheet=answers shared/notes=mine saved=5")
	if _, err := os.Stat(filepath.Join(r.dest, "old")); err == nil {
		t.Error("an emptied folder stays")
	}
}

func TestCoursesMayShareAFolder(t *testing.T) {
	r := newReader(t)
	other := *r
	other.options.Course = "data@2"
	r.fetch("a=1 licence=0", "")
	other.fetch("b=2 licence=0", "")
	r.fetch("c=3", "removed a")
	r.has("b=2 c=3 licence=0")
}

func TestAKeyReplacesOnlyATreeThatItResembles(t *testing.T) {
	r := newReader(t)
	r.options.Course = ""
	r.fetch("a=1 b=2 licence=0", "")
	r.fetch("c=1 b=3 licence=0", "removed a")
	r.fetch("x=4 y=5 licence=0", "mixed "+filepath.Base(r.dest))
	r.has("c=1 b=3 x=4 y=5 licence=0")
}

func TestAFailedFetchRemovesNothingAndIsClearedUpLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t)
		r.fetch("a=1", "")
		r.store.Before(func(call coursetest.Call) error {
			if call.Method != "Get" || call.Key != blob.KeyOf([]byte("lost")) {
				return nil
			}
			time.Sleep(time.Second) // the other file arrives
			return client.ErrRetryLater
		})
		if _, err := r.try("b=2 c=lost"); err == nil {
			t.Fatal("it succeeded")
		}
		r.has("a=1 b=2")
		r.fetch("d=4", "removed a, removed b")
		r.has("d=4")
	})
}

func TestACopyThatWasMovedIsStillPruned(t *testing.T) {
	r := newReader(t)
	r.fetch("a=1 b=2", "")
	moved := filepath.Join(t.TempDir(), "moved")
	os.Rename(r.dest, moved)
	r.dest = moved
	r.fetch("b=2", "removed a")
	r.has("b=2")
}

func TestRemovedFilesCanBeKept(t *testing.T) {
	r := newReader(t)
	r.fetch("a=1", "")
	r.options.KeepRemoved = true
	r.fetch("b=2", "")
	r.has("a=1 b=2")
	r.fetch("a/c=3", "kept a.~1~")
	r.has("a.~1~=1 a/c=3 b=2")
}

func TestAFolderThatBecomesAFileLeavesNoOldFiles(t *testing.T) {
	r := newReader(t)
	r.fetch("data/in/a=1", "")
	r.fetch("data=2", "removed a")
	r.has("data=2")
	r.fetch("data/b=3", "")
	r.has("data/b=3")
}

func TestNothingIsRemovedThroughALink(t *testing.T) {
	r := newReader(t)
	r.fetch("week/a=1", "")
	os.Rename(filepath.Join(r.dest, "week"), filepath.Join(r.dest, "saved"))
	if err := os.Symlink("saved", filepath.Join(r.dest, "week")); err != nil {
		t.Skip("no links here:", err)
	}
	r.fetch("b=2", "")
	os.Remove(filepath.Join(r.dest, "week"))
	r.has("saved/a=1 b=2")
}

func TestWhatTwoFetchesAtOnceWroteIsClearedUpLater(t *testing.T) {
	fetch.WithoutLocks(t)
	r := newReader(t)
	r.write("notes", "mine")
	r.store.Before(func(call coursetest.Call) error {
		if call.Method == "Get" && call.Key == blob.KeyOf([]byte("slow")) {
			r.fetch("b=2", "")
		}
		return nil
	})
	r.fetch("a=slow", "")
	r.fetch("c=3", "removed a, removed b")
	r.has("c=3 notes=mine")
}

func TestTwoFetchesIntoOneFolderTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t)
		r.write("notes", "mine")
		r.store.Before(func(call coursetest.Call) error {
			if call.Method == "Get" && call.Key == blob.KeyOf([]byte("slow")) {
				time.Sleep(time.Minute)
			}
			return nil
		})
		var first sync.WaitGroup
		first.Go(func() { r.fetch("a=slow old=1", "") })
		time.Sleep(time.Second)
		if _, err := r.try("a=2 b=2"); !errors.Is(err, client.ErrRetryLater) {
			t.Error("one that may not wait:", err)
		}
		patient := *r
		patient.options.Patience = time.Hour
		patient.fetch("a=2 b=2", "removed old")
		first.Wait()
		r.has("a=2 b=2 notes=mine")
		r.fetch("c=3", "removed a, removed b")
		r.has("c=3 notes=mine")
	})
}

func TestAnOldFileDoesNotStandInForOneThatWasTakenDown(t *testing.T) {
	r := newReader(t)
	r.fetch("notes=0 sheet=1", "")
	second := r.store.AddFolder("", r.store.AddSmallFile("notes", "0"), r.store.AddSmallFile("sheet", "2"))
	r.store.TakeDown(blob.KeyOf([]byte("2")))
	if _, err := fetch.Key(t.Context(), course.NewLibrary(r.store), second.Key, "", r.dest, &notices{}, r.options); err != nil {
		t.Fatal(err)
	}
	r.has("notes=0")
}

func TestAnOldFolderDoesNotStandInForOneThatWasTakenDown(t *testing.T) {
	r := newReader(t)
	r.fetch("notes=0 week/deep/sheet=1 week/form=1", "")
	r.write("week/form", "mine")
	week := r.store.AddFolder("week", r.store.AddSmallFile("sheet", "2"))
	second := r.store.AddFolder("", r.store.AddSmallFile("notes", "0"), week)
	r.store.TakeDown(week.Key)
	if _, err := fetch.Key(t.Context(), course.NewLibrary(r.store), second.Key, "", r.dest, &notices{}, r.options); err != nil {
		t.Fatal(err)
	}
	r.has("notes=0 week/form=mine")
}

func TestAFileIsNotPutIntoTheFolderThatItUsedToBe(t *testing.T) {
	r := newReader(t)
	get := func(data manifest.Entry) error {
		_, err := fetch.Key(t.Context(), course.NewLibrary(r.store), r.store.AddFolder("", data).Key, "data", r.dest, &notices{}, r.options)
		return err
	}
	if err := get(r.store.AddFolder("data", r.store.AddSmallFile("a", "1"))); err != nil {
		t.Fatal(err)
	}
	if err := get(r.store.AddSmallFile("data", "2")); err == nil || !strings.Contains(err.Error(), "in the way") {
		t.Error(err)
	}
	r.has("a=1")
}

func TestAFewFilesThatAreLaidOverACourseRemoveNoneOfIt(t *testing.T) {
	r := newReader(t)
	r.fetch("licence=0 w1/a=1 w1/b=2 w2/c=3", "")
	r.options.Course = ""
	r.fetch("licence=0 errata=4", "mixed "+filepath.Base(r.dest))
	r.has("licence=0 w1/a=1 w1/b=2 w2/c=3 errata=4")
}

func TestDatasetsThatShareOnlyTheirPaperworkBothStay(t *testing.T) {
	r := newReader(t)
	r.options.Course = ""
	train, test := " train="+strings.Repeat("1", 100_000), " test="+strings.Repeat("2", 100_000)
	r.fetch("licence=0 readme=a"+train, "")
	r.fetch("licence=0 readme=b"+test, "mixed "+filepath.Base(r.dest))
	r.has("licence=0 readme=b" + train + test)
}

func TestWhatStaysForWantOfAReceiptIsNamed(t *testing.T) {
	for _, edition := range []string{"b=1 readme=0", "b=1 readme=new"} {
		r := newReader(t)
		r.fetch("a=1 old/c=2 readme=0", "")
		r.options.Receipts = fetch.Receipts(t.TempDir()) // another login's, or a cache that was cleaned
		r.fetch(edition, "stray a, stray old")
		r.has(edition + " a=1 old/c=2")
	}
}

func TestWhatAKillLeftUnderAPassingNameGoesUnlessItIsTheUsers(t *testing.T) {
	r := newReader(t)
	r.fetch("a=1", "")
	r.write(".driftwood-A.swap", "1")
	r.write(".driftwood-B.swap", "answers")
	r.fetch("a=2", "")
	r.has("a=2 .driftwood-B.swap=answers")
}

// interruptedInAFolder returns a reader whose copy has a part of week/film.
func interruptedInAFolder(t *testing.T) *reader {
	r := newReader(t)
	film := r.store.AddFile([]byte("ab"), []byte("a"), []byte("b"))
	film.Name = "film"
	r.store.Before(func(call coursetest.Call) error {
		for call.Key == blob.KeyOf([]byte("b")) {
			parts, _ := filepath.Glob(filepath.Join(r.dest, "week", "*.part"))
			if start, _ := os.ReadFile(strings.Join(parts, "")); len(start) > 0 {
				return client.ErrNotFound
			}
			time.Sleep(time.Millisecond)
		}
		return nil
	})
	first := r.store.AddFolder("", r.store.AddFolder("week", film))
	if _, err := fetch.Key(t.Context(), course.NewLibrary(r.store), first.Key, "", r.dest, &notices{}, r.options); err == nil {
		t.Fatal("the first fetch has finished")
	}
	return r
}

func TestThePartOfADroppedFileGoesWithItsFolder(t *testing.T) {
	r := interruptedInAFolder(t)
	r.fetch("notes=1", "")
	if left, _ := os.ReadDir(r.dest); len(left) != 1 {
		t.Errorf("the copy has %v", left)
	}
}

func TestThePartOfADroppedFileGoesWithAFolderThatBecomesAFile(t *testing.T) {
	r := interruptedInAFolder(t)
	r.fetch("week=1", "")
	r.has("week=1")
}

// The receipt has a file before its part can be made, so a kill at any moment leaves no part that it lacks.
func TestThePartOfAFileGoesThoughItsFetchEndedAsItWasOpened(t *testing.T) {
	for _, next := range []string{"notes=1", "notes=1 film=old"} {
		r := newReader(t)
		r.fetch("notes=1 film=old", "")
		part := filepath.Join(r.dest, ".driftwood-"+blob.KeyOf([]byte("film")).String()[:24]+".part")
		os.Mkdir(part, 0o777)
		if _, err := r.try("notes=1 film=new"); err == nil {
			t.Fatal("the part was opened")
		}
		os.Remove(part)
		r.write(filepath.Base(part), "n")
		if _, err := r.try(next); err != nil {
			t.Fatal(err)
		}
		r.has(next)
	}
}

func TestAFetchOfTheWholeRemovesWhatOneOfAFolderWroteButNotTheReverse(t *testing.T) {
	for _, keepsRemoved := range []bool{false, true} {
		r := newReader(t)
		r.fetch("readme=0 week/data=1 week/first=1", "")
		options := r.options
		options.KeepRemoved = keepsRemoved
		second, err := publish.Path(t.Context(), r.store, treeOf("readme=0 week/data=2 week/wrong=2").Write(t), publish.Options{})
		if err == nil {
			_, err = fetch.Key(t.Context(), course.NewLibrary(r.store), second.Root.Key, "week", filepath.Join(r.dest, "week"), new(notices), options)
		}
		if err != nil {
			t.Fatal(err)
		}
		r.has("readme=0 week/data=2 week/first=1 week/wrong=2")
		if _, err := r.try("readme=0 week/final=3"); err != nil {
			t.Fatal(err)
		}
		r.has("readme=0 week/final=3")
	}
}
