package vfs

import (
	"fmt"
	"os"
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
