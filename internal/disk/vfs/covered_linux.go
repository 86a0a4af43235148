package vfs

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

// whereIs returns the path at which the kernel has an open folder, even if something is mounted over it, or else "". It asks no disk.
func whereIs(dir *os.File) string {
	defer runtime.KeepAlive(dir)
	path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", dir.Fd()))
	return path
}

// mayBeVolume reports whether something may be mounted at a name in a folder.
func mayBeVolume(dir *os.File, name string) bool {
	defer runtime.KeepAlive(dir)
	fd, err := unix.Openat2(int(dir.Fd()), name, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV})
	return err != nil || unix.Close(fd) != nil
}

// isMountPoint also compares devices, since kernels before 5.8 do not say so themselves.
func isMountPoint(path string) (bool, error) {
	var own, parent unix.Statx_t
	if err := cmp.Or(unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &own), unix.Statx(unix.AT_FDCWD, filepath.Dir(path), unix.AT_STATX_DONT_SYNC, 0, &parent)); err != nil {
		return false, err
	}
	return own.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || own.Dev_major != parent.Dev_major || own.Dev_minor != parent.Dev_minor, nil
}
