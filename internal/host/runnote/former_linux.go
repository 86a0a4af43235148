package runnote

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// formerIdentity is a file's identity as the releases without anchors spelled it.
func formerIdentity(file *os.File) (string, bool) {
	var stat unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat)
	return fmt.Sprint(stat.Dev_major, stat.Dev_minor, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec), err == nil
}
