package volume

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Of is not ok unless Sync is known to do for a file what its own sync would. Under FUSE, for one, it does not.
func Of(file *os.File) (_ ID, ok bool) {
	var stat unix.Statfs_t
	err := call(file, func(fd int) error { return unix.Fstatfs(fd, &stat) })
	return stat.Fsid.Val, err == nil && slices.Contains([]uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC}, uint32(stat.Type))
}

// Sync writes out all that has been written to a file's volume. Each file that matters must then pass CheckWritten.
func Sync(file *os.File) error { return call(file, unix.Syncfs) }

// CheckWritten returns the failure of a file's own writes, which Sync may not.
func CheckWritten(file *os.File) error {
	return call(file, func(fd int) error { return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) })
}

// call lets the file be closed meanwhile.
func call(file *os.File, use func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = use(int(fd)) }); closed != nil {
		return closed
	}
	return err
}
