package fetch

import (
	"os"

	"golang.org/x/sys/unix"

	"driftwood/internal/course"
)

// beginWriteback has the disk take a part while the next ones arrive. Linux would leave gigabytes for the last sync.
func beginWriteback(file *os.File, part course.Span) {
	_ = unix.SyncFileRange(int(file.Fd()), part.Offset, part.Size, unix.SYNC_FILE_RANGE_WRITE) // that sync reports any failure
}
