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
func (p peeker) open(name string, size int64, how haste) (io.ReadCloser, bool) {
	path, err := unix.BytePtrFromString(name)
	if p.dir == nil || err != nil {
		return nil, false
	}
	defer runtime.KeepAlive(p.dir)
	const resolveCached = 0x20 // since Linux 5.12. An older one refuses it
	terms := unix.OpenHow{
		Flags:   unix.O_RDONLY | unix.O_NONBLOCK | unix.O_NOATIME | unix.O_CLOEXEC,
		Resolve: resolveCached | unix.RESOLVE_BENEATH | unix.RESOLVE_NO_XDEV,
	}
	fd, errno := how.call(unix.SYS_OPENAT2, p.dir.Fd(), uintptr(unsafe.Pointer(path)), uintptr(unsafe.Pointer(&terms)), unix.SizeofOpenHow, 0, 0)
	if errno != 0 {
		return nil, false
	}
	file := &cachedFile{how: how, fd: fd, left: size}
	if p.diskless { // which refuses the flag
		return file, true
	}
	if file.flags = unix.RWF_NOWAIT; size > 0 && !file.isResident() {
		_ = file.Close()
		return nil, false
	}
	return file, true
}

// call makes a system call.
//
//go:uintptrescapes
func (how haste) call(number, a, b, c, d, e, f uintptr) (result uintptr, errno unix.Errno) {
	if how == underLock {
		result, _, errno = unix.RawSyscall6(number, a, b, c, d, e, f)
	} else {
		result, _, errno = unix.Syscall6(number, a, b, c, d, e, f)
	}
	return result, errno
}

// A cachedFile ends at the size that it was opened with.
type cachedFile struct {
	how       haste
	fd, flags uintptr
	left      int64
}

func (f *cachedFile) Read(into []byte) (int, error) {
	if f.left == 0 {
		return 0, io.EOF
	}
	const position = ^uintptr(0) // the file's own
	buffer := unix.Iovec{Base: unsafe.SliceData(into)}
	buffer.SetLen(int(min(int64(len(into)), f.left)))
	n, errno := f.how.call(unix.SYS_PREADV2, f.fd, uintptr(unsafe.Pointer(&buffer)), 1, position, position, f.flags)
	switch {
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	f.left -= int64(n)
	return int(n), nil
}

func (f *cachedFile) Close() error {
	_, _ = f.how.call(unix.SYS_CLOSE, f.fd, 0, 0, 0, 0, 0) // nothing was written
	return nil
}

// isResident reports whether all of a file that has not been read yet is in memory.
func (f *cachedFile) isResident() bool {
	whole, stat := unix.CachestatRange{Len: uint64(f.left)}, unix.Cachestat_t{}
	if _, errno := f.how.call(unix.SYS_CACHESTAT, f.fd, uintptr(unsafe.Pointer(&whole)), uintptr(unsafe.Pointer(&stat)), 0, 0, 0); errno != 0 {
		return isResidentByMapping(int(f.fd), f.left) // as before Linux 6.5
	}
	return stat.Cache >= uint64(pagesOf(f.left))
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
