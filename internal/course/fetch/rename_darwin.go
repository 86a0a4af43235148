package fetch

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const exchanging, notReplacing = unix.RENAME_SWAP, unix.RENAME_EXCL

// renameAs renames within one folder, in one of those ways.
func renameAs(how uint32, root *os.Root, from, to string) error {
	folder, err := root.OpenFile(filepath.Dir(to), unix.O_DIRECTORY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer folder.Close()
	return unix.RenameatxNp(int(folder.Fd()), filepath.Base(from), int(folder.Fd()), filepath.Base(to), how)
}
