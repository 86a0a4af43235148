package vfs

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// mkdirApart asks ext4 to give a new part of the folder inodes of its own, as it does a home directory. Without a journal,
// ext4 steps over every lately deleted inode nearby for each new file, and the cache or another program may delete thousands.
// It is only advice: after any failure the directory is made in the usual way.
func mkdirApart(root *os.Root, dir string) {
	if _, err := root.Lstat(dir); !errors.Is(err, fs.ErrNotExist) || strings.Contains(dir, "/") {
		return
	}
	folder, err := root.Open(".")
	if err != nil {
		return
	}
	defer folder.Close()
	const topDirectory = 0x20000 // chattr +T
	flags, err := unix.IoctlGetUint32(int(folder.Fd()), unix.FS_IOC_GETFLAGS)
	if err == nil {
		err = unix.IoctlSetPointerInt(int(folder.Fd()), unix.FS_IOC_SETFLAGS, int(flags|topDirectory))
	}
	lot := rand.Text() + TempSuffix // the place follows from the name, and a wiped node's would be taken again
	if err == nil {
		err = root.Mkdir(lot, 0o700)
	}
	if err == nil {
		_, _ = root.Rename(lot, dir), root.Remove(lot)
	}
}
