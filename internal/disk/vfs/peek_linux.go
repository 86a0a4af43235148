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

// A peeker reads from the kernel's cache. Its calls are raw, as all are that cannot wait (journal/decisions/cost.md).
type peeker struct {
	dir   *os.File // nil if the folder's file system might wait
	flags uintptr  // of a read
}

func newPeeker(dir *os.File) peeker {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(dir.Fd()), &stat) != nil || !slices.Contains(localKinds, uint32(stat.Type)) {
		return peeker{}
	}
	if stat.Type == unix.TMPFS_MAGIC { // it has no disk to wait for, and refuses the flag
		return peeker{dir, 0}
	}
	return peeker{dir, unix.RWF_NOWAIT}
}

func (p peeker) open(name string) (io.ReadCloser, bool) {
	path, err := unix.BytePtrFromString(name)
	if p.dir == nil || err != nil {
		return nil, false
	}
	defer runtime.KeepAlive(p.dir)
	const resolveCached = 0x20 // since Linux 5.12. An older one refuses it
	how := unix.OpenHow{
		Flags:   unix.O_RDONLY | unix.O_NONBLOCK | unix.O_NOATIME | unix.O_CLOEXEC,
		Resolve: resolveCached | unix.RESOLVE_BENEATH | unix.RESOLVE_NO_XDEV,
	}
	fd, _, errno := unix.RawSyscall6(unix.SYS_OPENAT2, p.dir.Fd(), uintptr(unsafe.Pointer(path)), uintptr(unsafe.Pointer(&how)), unix.SizeofOpenHow, 0, 0)
	return cachedFile{fd, p.flags}, errno == 0
}

type cachedFile struct{ fd, flags uintptr }

func (f cachedFile) Read(into []byte) (int, error) {
	const position = ^uintptr(0) // the file's own
	buffer := unix.Iovec{Base: unsafe.SliceData(into)}
	buffer.SetLen(len(into))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, f.fd, uintptr(unsafe.Pointer(&buffer)), 1, position, position, f.flags)
	switch {
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return int(n), nil
}

func (f cachedFile) Close() error {
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, f.fd, 0, 0) // nothing was written
	return nil
}

// isCached reports whether all of a file's pages are in memory. Unlike a read, it asks the disk for none that are not.
func (p peeker) isCached(name string, size int64) bool {
	file, ok := p.open(name)
	if !ok {
		return false
	}
	defer file.Close()
	mapped, err := unix.MmapPtr(int(file.(cachedFile).fd), 0, nil, uintptr(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return size == 0
	}
	defer func() { _ = unix.MunmapPtr(mapped, uintptr(size)) }()
	pages := make([]byte, (int(size)-1)/os.Getpagesize()+1)
	_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, uintptr(mapped), uintptr(size), uintptr(unsafe.Pointer(&pages[0])))
	return errno == 0 && !slices.ContainsFunc(pages, func(page byte) bool { return page&1 == 0 })
}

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
