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
