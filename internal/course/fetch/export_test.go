package fetch

import (
	"errors"
	"os"
	"testing"
)

// WithoutLocks plays a disk that cannot lock a folder, until the test ends.
func WithoutLocks(t *testing.T) {
	usual := lockFolder
	lockFolder = func(*os.File) error { return errors.ErrUnsupported }
	t.Cleanup(func() { lockFolder = usual })
}

// DropLastDots has fetches take this system for Windows, as far as their notices go, until undo is called.
func DropLastDots() (undo func()) {
	was := dropsLastDots
	dropsLastDots = true
	return func() { dropsLastDots = was }
}
