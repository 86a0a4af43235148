//go:build unix

package fetch

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// isAnothers reports whether another login owns a file in a folder such as /tmp. In any other it could replace the file anyway.
func isAnothers(file, folder os.FileInfo) bool {
	return folder.Mode()&os.ModeSticky != 0 && int(file.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()
}

func hasOtherNames(file os.FileInfo) bool { return file.Sys().(*syscall.Stat_t).Nlink > 1 }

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

func isNameError(err error) bool {
	return errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EILSEQ) || errors.Is(err, unix.ENAMETOOLONG)
}

// openLock opens the folder itself, whose lock holds against other logins too.
func openLock(root *os.Root) (*os.File, error) { return root.Open(".") }
