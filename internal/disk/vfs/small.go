package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
)

// maxSmall is ample for a few signed notes.
const maxSmall = 64 << 10

// SmallFiles is a directory at the top of a folder, whose files are read and replaced whole.
// No call waits for a disk that hangs. The error is then os.ErrDeadlineExceeded, and a write may still take effect.
type SmallFiles struct {
	FS  FS
	Dir string
}

// Read returns a file's bytes.
func (s SmallFiles) Read(name string) ([]byte, error) {
	w := Watch(s.FS)
	data, err := Await(w, func() ([]byte, error) { return ReadFile(w, path.Join(s.Dir, name), maxSmall) }, nil)
	return data, asTimeout(err)
}

// Write is WriteFile, and makes the directory if need be. It keeps data.
func (s SmallFiles) Write(name string, data []byte) error {
	w, name := Watch(s.FS), path.Join(s.Dir, name)
	return asTimeout(w.Save(name, func() error {
		if err := WriteFile(w, name, data); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return cmp.Or(w.Mkdir(s.Dir), w.SyncDir("."), WriteFile(w, name, data))
	}))
}

// List visits the names in no order.
func (s SmallFiles) List(visit func(name string)) error {
	w := Watch(s.FS)
	names, err := Await(w, func() (names []string, err error) {
		err = w.List(s.Dir, func(name string) { names = append(names, name) })
		return names, err
	}, nil)
	for _, name := range names {
		visit(name)
	}
	return asTimeout(err)
}

func asTimeout(err error) error {
	if errors.Is(err, ErrHung) {
		return fmt.Errorf("%w: %w", ErrHung, os.ErrDeadlineExceeded)
	}
	return err
}
