package vfs

import (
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

func newPeeker(root *os.Root) peeker {
	var stat unix.Statfs_t
	if unix.Statfs(root.Name(), &stat) != nil || !slices.Contains(localKinds, uint32(stat.Type)) {
		return peeker{}
	}
	dir, _ := root.Open(".")
	if stat.Type == unix.TMPFS_MAGIC { // it has no disk to wait for, and refuses the flag
		return peeker{dir, 0}
	}
	return peeker{dir, unix.RWF_NOWAIT}
}

func (p peeker) peek(name string, into []byte) bool {
	path, err := unix.BytePtrFromString(name)
	if p.dir == nil || err != nil {
		return false
	}
	defer runtime.KeepAlive(p.dir)
	const resolveCached = 0x20 // since Linux 5.12. An older one refuses it
	how := unix.OpenHow{
		Flags:   unix.O_RDONLY | unix.O_NONBLOCK | unix.O_NOATIME | unix.O_CLOEXEC,
		Resolve: resolveCached | unix.RESOLVE_BENEATH | unix.RESOLVE_NO_XDEV,
	}
	fd, _, errno := unix.RawSyscall6(unix.SYS_OPENAT2, p.dir.Fd(), uintptr(unsafe.Pointer(path)), uintptr(unsafe.Pointer(&how)), unix.SizeofOpenHow, 0, 0)
	if errno != 0 {
		return false
	}
	defer unix.RawSyscall(unix.SYS_CLOSE, fd, 0, 0)
	buffer := unix.Iovec{Base: unsafe.SliceData(into)}
	buffer.SetLen(len(into))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&buffer)), 1, 0, 0, p.flags)
	return errno == 0 && int(n) == len(into)
}
