package fetch

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"driftwood/internal/course"
)

// beginWriteback has the disk take a part while the next ones arrive. Linux would leave gigabytes for the last sync.
// It also frees the memory of a part that the disk has long had, for the next to use.
func beginWriteback(file *os.File, part course.Span) {
	_ = unix.SyncFileRange(int(file.Fd()), part.Offset, part.Size, unix.SYNC_FILE_RANGE_WRITE) // that sync reports any failure
	const behind, overlap = 64 << 20, 4 << 20
	if part.Offset >= behind {
		_ = unix.Fadvise(int(file.Fd()), part.Offset-behind, part.Size+overlap, unix.FADV_DONTNEED) // it is only advice
	}
}

// diskOf is not ok unless syncDisk is known to do for a file what its own sync would. Under FUSE, for one, it does not.
func diskOf(file *os.File) (_ diskID, ok bool) {
	var disk unix.Statfs_t
	err := unix.Fstatfs(int(file.Fd()), &disk)
	return disk.Fsid.Val, err == nil && slices.Contains([]uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC}, uint32(disk.Type))
}

// syncDisk is a variable so that a test can see when it is called.
var syncDisk = func(file *os.File) error { return unix.Syncfs(int(file.Fd())) }

// checkWritten returns the failure of a file's own writes, which syncDisk may not.
func checkWritten(file *os.File) error {
	return unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}
