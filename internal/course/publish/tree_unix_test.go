//go:build unix

package publish

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"driftwood/internal/course/coursetest"
)

func TestAPipeThatIsSwappedInIsNotWaitedFor(t *testing.T) {
	for _, name := range []string{"file", "folder"} {
		path := coursetest.Tree{"file": {2}, "folder": nil}.Write(t)
		plan := mustPlan(t, path, VisibleOnly)
		if err := errors.Join(os.Remove(filepath.Join(path, name)), syscall.Mkfifo(filepath.Join(path, name), 0o666)); err != nil {
			t.Fatal(err)
		}
		if _, err := plan.Publish(t.Context(), coursetest.NewStore(), Options{}); err == nil {
			t.Errorf("a pipe was published for the %s", name)
		}
	}
}

func TestAFileThatIsWrittenThroughAMapIsNotPublishedTorn(t *testing.T) {
	for _, published := range []string{".", "film"} {
		folder := coursetest.Tree{"film": coursetest.Random(1, 32<<20)}.Write(t)
		f, err := os.OpenFile(filepath.Join(folder, "film"), os.O_RDWR, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		mapped, err := syscall.Mmap(int(f.Fd()), 0, 32<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
		if err != nil {
			t.Fatal(err)
		}
		defer syscall.Munmap(mapped)
		write := func() error { mapped[0]++; mapped[len(mapped)-1]++; return nil }
		write() // only the first write to a page changes the file's dates
		checkFailsAfter(t, write, filepath.Join(folder, published))
	}
}
