package runnote

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identify adds the file's birth to its number, which a copy may inherit once the file is deleted.
func identify(file *os.File) (string, error) {
	var stat unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat)
	return fmt.Sprint(stat.Dev_major, stat.Dev_minor, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec), err
}
