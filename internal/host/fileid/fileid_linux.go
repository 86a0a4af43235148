package fileid

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Of returns the identity of an open file. The inode alone would not do, since a copy may inherit it once the file is deleted.
// Where a file system records no births, the file's handle stands in, which has the inode's generation.
func Of(file *os.File) (ID, error) {
	defer runtime.KeepAlive(file)
	fd := int(file.Fd())
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return "", err
	}
	inode := fmt.Sprint(stat.Dev, stat.Ino)
	var more unix.Statx_t
	if unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &more) == nil && more.Mask&unix.STATX_BTIME != 0 {
		return ID(fmt.Sprint(inode, " born ", more.Btime.Sec, more.Btime.Nsec)), nil
	}
	if handle, _, err := unix.NameToHandleAt(fd, "", unix.AT_EMPTY_PATH); err == nil {
		return ID(fmt.Sprintf("%s handle %x", inode, handle.Bytes())), nil
	}
	return ID(fmt.Sprint(inode, changedAt, stat.Ctim.Nano())), nil
}
