package fetch_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"driftwood/internal/course/coursetest"
	"driftwood/internal/host/sticktest"
)

func TestNamesThatADiskCannotHoldStopNothingElse(t *testing.T) {
	r := newReader(t)
	r.dest = sticktest.Mount(t)
	for range 2 {
		r.fetch("Makefile=1 makefile=2 W/a=3 w/a=4 a:b=5 why?/in/a=6 z=7", "name_clash makefile, name_clash w, unfit_name a:b, unfit_name why?")
		r.has("Makefile=1 W/a=3 z=7")
	}
}

func TestAChangeOfCaseDoesNotRemoveTheFile(t *testing.T) {
	r := newReader(t)
	r.dest = sticktest.Mount(t)
	r.fetch("Notes=1 Week/a=2 Week/b=3 sheet=4", "")
	r.fetch("notes=1 week/a=2 sheet=5", "removed b")
	r.has("Notes=1 Week/a=2 sheet=5")
	r.fetch("sheet=5", "removed a, removed notes")
	r.has("sheet=5")
}

func TestADiskThatHeedsCaseGetsBothNames(t *testing.T) {
	r := newReader(t)
	for range 2 {
		r.fetch("Makefile=1 makefile=2 Notes=3", "")
	}
	r.fetch("Makefile=1 makefile=2 notes=3", "removed Notes")
	r.has("Makefile=1 makefile=2 notes=3")
}

func TestZerosTakeNoRoom(t *testing.T) {
	store, folder := coursetest.NewStore(), t.TempDir()
	part := slices.Concat(make([]byte, 1<<20+1), []byte("data"), make([]byte, 1<<20-5))
	whole := slices.Concat(part, part)
	if _, err := fetchKey(t, store, store.AddFile(whole, part, part).Key, "", filepath.Join(folder, "image")); err != nil {
		t.Fatal(err)
	}
	coursetest.Tree{"image": whole}.Check(t, folder)
	info, _ := os.Stat(filepath.Join(folder, "image"))
	if used := info.Sys().(*syscall.Stat_t).Blocks * 512; used > 1<<20 {
		t.Errorf("it takes %d bytes", used)
	}
}
