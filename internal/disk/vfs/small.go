package vfs

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
)

// maxSmall is ample for a few signed notes.
const maxSmall = 64 << 10

// SmallFiles is a directory at the top of a folder, whose files are read and replaced whole.
type SmallFiles struct {
	FS  FS
	Dir string
}

// Read returns a file's bytes.
func (s SmallFiles) Read(name string) ([]byte, error) {
	return ReadFile(s.FS, path.Join(s.Dir, name), maxSmall)
}

// Write is WriteFile, and makes the directory if need be.
func (s SmallFiles) Write(name string, data []byte) error {
	write := func() error { return WriteFile(s.FS, path.Join(s.Dir, name), data) }
	if err := write(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return cmp.Or(s.FS.Mkdir(s.Dir), s.FS.SyncDir("."), write())
}

// List visits the names in no order.
func (s SmallFiles) List(visit func(name string)) error { return s.FS.List(s.Dir, visit) }
