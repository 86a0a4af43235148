//go:build unix

package fetch

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// lock holds a file until it is closed, or its process dies.
func lock(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return errLocked
	}
	return err
}

// isPlanted reports whether somebody else could write to a file. The folder's owner could replace it anyway.
func isPlanted(file, folder os.FileInfo) bool {
	f := file.Sys().(*syscall.Stat_t)
	return f.Nlink > 1 || int(f.Uid) != os.Geteuid() && f.Uid != folder.Sys().(*syscall.Stat_t).Uid
}

func syncFolder(root *os.Root, path string) error {
	folder, err := root.Open(path)
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := syncFile(folder); !errors.Is(err, unix.EINVAL) && !errors.Is(err, errors.ErrUnsupported) { // as on some shares
		return err
	}
	return nil
}
