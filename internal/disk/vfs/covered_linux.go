package vfs

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"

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

// mountAt names the mount that a path leads to by its number and, since numbers are used again, its device.
// Kernels before 5.8 do not tell, and then it is "".
func mountAt(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &stat) != nil || stat.Mask&unix.STATX_MNT_ID == 0 {
		return ""
	}
	return fmt.Sprintf("%d %d:%d", stat.Mnt_id, stat.Dev_major, stat.Dev_minor)
}

// mountsBeneath lists the mounts that the one at a path hides there, but for other views of the same folder.
func mountsBeneath(path string) (beneath []string) {
	type entry struct{ device, folder, point string }
	mounts := map[string]entry{}
	table, _ := os.ReadFile("/proc/self/mountinfo") // or else none is known
	for line := range strings.Lines(string(table)) {
		if f := strings.Split(line, " "); len(f) > 4 {
			mounts[f[0]+" "+f[2]] = entry{f[2], f[3], f[4]}
		}
	}
	top := mounts[mountAt(path)]
	for name, m := range mounts {
		if m.point == top.point && m != top {
			beneath = append(beneath, name)
		}
	}
	return beneath
}

func isFUSE(path string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(path, &stat) == nil && stat.Type == unix.FUSE_SUPER_MAGIC
}
