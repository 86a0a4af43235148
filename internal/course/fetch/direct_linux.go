package fetch

import (
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"driftwood/internal/course/manifest"
	"driftwood/internal/pool"
)

// leastDirect is the size from which a file bypasses the page cache. A smaller one is likely to be opened at once.
const leastDirect = 64 << 20

// Go puts so large a value at the start of a page, as direct writes need.
var directBuffers pool.Of[[manifest.MaxPartSize]byte]

// directWriter writes whole pages straight to the disk, and the rest of a part through the page cache.
// To find memory for gigabytes takes the kernel longer than the disk takes to write them, and it does so for one write at a time.
// The file needs its sync like any other. One goroutine at a time may write.
type directWriter struct {
	file    *os.File
	refused bool // a direct write has failed, so no more are tried
}

// writerFor returns the fastest way to fill a file of that size.
func writerFor(file *os.File, size int64) io.WriterAt {
	var disk unix.Statfs_t
	if size < leastDirect || unix.Fstatfs(int(file.Fd()), &disk) != nil ||
		!slices.Contains([]uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC}, uint32(disk.Type)) {
		return file
	}
	return &directWriter{file: file}
}

func (w *directWriter) WriteAt(p []byte, offset int64) (int, error) {
	page := os.Getpagesize()
	head := min(len(p), (page-int(offset%int64(page)))%page)
	whole := min(len(p)-head, manifest.MaxPartSize) / page * page
	if w.refused || whole == 0 {
		return w.file.WriteAt(p, offset)
	}
	if w.refused = w.writePages(p[head:head+whole], offset+int64(head)) != nil; w.refused {
		return w.file.WriteAt(p, offset) // which fails too, if the disk is at fault
	}
	if _, err := w.file.WriteAt(p[:head], offset); err != nil {
		return 0, err
	}
	n, err := w.file.WriteAt(p[head+whole:], offset+int64(head+whole))
	return head + whole + n, err
}

func (w *directWriter) writePages(p []byte, offset int64) error {
	direct, err := os.OpenFile(pathOf(w.file), os.O_WRONLY|unix.O_DIRECT|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer direct.Close()
	buffer := directBuffers.Get()
	defer directBuffers.Put(buffer)
	_, err = direct.WriteAt(buffer[:copy(buffer[:], p)], offset)
	return err
}
