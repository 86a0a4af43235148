package publish

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// Others may write in a folder while it is published, so an item need no longer be what was listed.
// An os.Root follows no link that leads out of it. The functions here refuse the other links, and pipes.

var errChanged = errors.New("it changed while it was being published: publish again once nothing writes to it")

func openFolder(dir *os.Root, name string) (*os.Root, error) {
	inner, err := dir.OpenRoot(name + "/.") // which, unlike its bare name, does not wait if it has become a pipe
	if err != nil {
		return nil, changedIfGone(err)
	}
	opened, err := inner.Stat(".")
	if err != nil || !hasName(dir, name, opened) {
		inner.Close()
		return nil, cmp.Or(err, errChanged)
	}
	return inner, nil
}

func openFile(dir *os.Root, name string) (*os.File, fs.FileInfo, error) {
	f, err := dir.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, nil, changedIfGone(err)
	}
	opened, err := f.Stat()
	if err != nil || !opened.Mode().IsRegular() || !hasName(dir, name, opened) {
		f.Close()
		return nil, nil, cmp.Or(err, errChanged)
	}
	return f, opened, nil
}

func hasName(dir *os.Root, name string, opened fs.FileInfo) bool {
	named, err := dir.Lstat(name)
	return err == nil && os.SameFile(named, opened)
}

func changedIfGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return errChanged
	}
	return err
}

// at names the path of an error, if there is one.
func at(path string, err error) error {
	if err == nil || errors.As(err, &putError{}) {
		return err
	}
	return fmt.Errorf("%q: %w", path, err)
}
