package vfs

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"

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

// inodeAt names the directory that a path leads to, or is "". It does not wait for a server.
func inodeAt(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Dev_major, stat.Dev_minor, stat.Ino)
}

func readMounts() (mountTable, error) {
	text, err := os.ReadFile("/proc/thread-self/mountinfo")
	return parseMounts(string(text)), err
}

// Beneath opens what a directory's path would name without each of the mounts on its way, in the folders that accept passes.
// The kernel shows that only to a process with the right to mount, or through another mount of the covered disk.
// No other thread or process sees any change.
func (w *Watchdog) Beneath(dir string, accept func(folder FS) bool) (covered []FS) {
	o, isReal := w.FS.(osFS)
	if !isReal || o.place == "" {
		return nil
	}
	path := filepath.Join(o.place, dir)
	table, _ := readMounts() // or else none is known
	if table.disksTo(path) == 0 {
		return nil
	}
	seen := map[string]bool{"": true, inodeAt(path): true}
	look := func(place string) {
		if named := inodeAt(filepath.Join(place, dir)); !seen[named] {
			seen[named] = true
			if folder, err := OS(place); err == nil && accept(folder) {
				if part := folder.(osFS).part(dir); part != nil {
					covered = append(covered, part)
				}
			}
		}
	}
	if !SeesBeneath() {
		for _, view := range table.viewsOf(o.place) {
			look(view)
		}
		return covered
	}
	withOwnMounts(func() {
		for {
			table, _ := readMounts() // since a mount may have hidden others
			way := table.wayTo(path)
			if len(way) == 0 || way[len(way)-1].point == "/" || unix.Unmount(way[len(way)-1].point, unix.MNT_DETACH) != nil {
				return
			}
			look(o.place)
		}
	})
	return covered
}

// SeesBeneath reports whether the process has that right.
var SeesBeneath = sync.OnceValue(func() (may bool) {
	withOwnMounts(func() { may = true })
	return may
})

// withOwnMounts does work on a thread that has a private copy of the mounts, if it may have one. The thread ends with it.
func withOwnMounts(work func()) {
	var thread sync.WaitGroup
	thread.Go(func() {
		if runtime.LockOSThread(); unix.Gettid() == unix.Getpid() { // the main thread never ends, and /proc/self shows its mounts
			defer runtime.UnlockOSThread()
			withOwnMounts(work)
		} else if unix.Unshare(unix.CLONE_NEWNS) == nil && unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") == nil {
			work()
		}
	})
	thread.Wait()
}
