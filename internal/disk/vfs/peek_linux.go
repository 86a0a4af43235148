package vfs

import (
	"io"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// localKinds are file systems that open a cached file without asking anybody. NFS and FUSE ask their servers.
var localKinds = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC}

// A peeker reads from the kernel's cache, and asks nothing of the disk.
// Its calls are not raw: should one wait after all, it must not stop the collector, and with that the process.
type peeker struct {
	dir      *os.File // nil if the folder's file system might wait
	diskless bool
}

func newPeeker(dir *os.File) peeker {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(dir.Fd()), &stat) != nil || !slices.Contains(localKinds, uint32(stat.Type)) {
		return peeker{}
	}
	return peeker{dir, stat.Type == unix.TMPFS_MAGIC}
}

// open fails unless all of the file's pages are in memory. Even with RWF_NOWAIT, a read of one that is not
// starts a read-ahead, and that sleeps for as long as the disk's queue is full.
func (p peeker) open(name string, size int64) (io.ReadCloser, bool) {
	if p.dir == nil {
		return nil, false
	}
	defer runtime.KeepAlive(p.dir)
	const resolveCached = 0x20 // since Linux 5.12. An older one refuses it
	fd, err := unix.Openat2(int(p.dir.Fd()), name, &unix.OpenHow{
		Flags:   unix.O_RDONLY | unix.O_NONBLOCK | unix.O_NOATIME | unix.O_CLOEXEC,
		Resolve: resolveCached | unix.RESOLVE_BENEATH | unix.RESOLVE_NO_XDEV,
	})
	switch {
	case err != nil:
		return nil, false
	case p.diskless: // which refuses the flag
		return &cachedFile{fd: fd, size: size}, true
	case size > 0 && !isResident(fd, size):
		_ = unix.Close(fd)
		return nil, false
	}
	return &cachedFile{fd: fd, size: size, flags: unix.RWF_NOWAIT}, true
}

// A cachedFile ends at the size that it was opened with.
type cachedFile struct {
	fd, flags    int
	offset, size int64
}

func (f *cachedFile) Read(into []byte) (int, error) {
	if f.offset == f.size {
		return 0, io.EOF
	}
	n, err := unix.Preadv2(f.fd, [][]byte{into[:min(int64(len(into)), f.size-f.offset)]}, f.offset, f.flags)
	switch {
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	f.offset += int64(n)
	return n, nil
}

func (f *cachedFile) Close() error { return unix.Close(f.fd) }

// isResident reports whether the first size bytes of a file are in memory.
func isResident(fd int, size int64) bool {
	var stat unix.Cachestat_t
	if unix.Cachestat(uint(fd), &unix.CachestatRange{Len: uint64(size)}, &stat, 0) != nil { // as it does before Linux 6.5
		return isResidentByMapping(fd, size)
	}
	return stat.Cache >= uint64(pagesOf(size))
}

func isResidentByMapping(fd int, size int64) bool {
	mapped, err := unix.MmapPtr(fd, 0, nil, uintptr(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer func() { _ = unix.MunmapPtr(mapped, uintptr(size)) }()
	pages := make([]byte, pagesOf(size))
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(mapped), uintptr(size), uintptr(unsafe.Pointer(&pages[0])))
	return errno == 0 && !slices.ContainsFunc(pages, func(page byte) bool { return page&1 == 0 })
}

func pagesOf(size int64) int { return (int(size)-1)/os.Getpagesize() + 1 }

// askAhead has the disk begin on a stretch of a file, and leaves the file's time of access alone. Both are only advice.
func askAhead(file *os.File, from, to int64) {
	const step = 128 << 10 // the kernel cuts longer advice down to the disk's read-ahead or its largest request
	raw, err := file.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_NOATIME)
		for at := from; at < to; at += step {
			_ = unix.Fadvise(int(fd), at, min(step, to-at), unix.FADV_WILLNEED)
		}
	})
}
