package fetch

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

const openFiles = "/proc/self/fd/"

var canLink = sync.OnceValue(func() bool { return unix.Access(openFiles, unix.X_OK) == nil })

// createUnnamed makes a file that vanishes when it is closed, unless it has been linked into that folder.
func createUnnamed(root *os.Root, folder string) (*os.File, error) {
	if !canLink() {
		return nil, errors.ErrUnsupported
	}
	return root.OpenFile(folder, os.O_RDWR|unix.O_TMPFILE|unix.O_NONBLOCK, 0o666) // the last flag spares package os four calls
}

func pathOf(file *os.File) string { return openFiles + strconv.Itoa(int(file.Fd())) }

// link gives such a file a name that is free.
func link(root *os.Root, file *os.File, path string) error {
	folder, err := root.OpenFile(filepath.Dir(path), unix.O_DIRECTORY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer folder.Close()
	err = unix.Linkat(unix.AT_FDCWD, pathOf(file), int(folder.Fd()), filepath.Base(path), unix.AT_SYMLINK_FOLLOW)
	return os.NewSyscallError("linkat", err)
}
