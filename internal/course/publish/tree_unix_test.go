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
		path := coursetest.Tree{".first": {1}, "file": {2}, "folder": nil}.Write(t)
		swap := func(string) {
			if err := errors.Join(os.Remove(filepath.Join(path, name)), syscall.Mkfifo(filepath.Join(path, name), 0o666)); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := Path(t.Context(), coursetest.NewStore(), path, Options{Hidden: swap}); err == nil {
			t.Errorf("a pipe was published for the %s", name)
		}
	}
}
