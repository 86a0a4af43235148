package fetch

import (
	"os"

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
