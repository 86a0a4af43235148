package fileid

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Of returns the identity of an open file. The inode alone would not do, since a copy may inherit it once the file is deleted.
// Where a file system records no births, the time of the last change stands in: there a changed file is taken for a copy.
func Of(file *os.File) (ID, error) {
	var stat unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &stat)
	birth := stat.Btime
	if stat.Mask&unix.STATX_BTIME == 0 {
		birth = stat.Ctime
	}
	return ID(fmt.Sprint(stat.Dev_major, stat.Dev_minor, stat.Ino, birth.Sec, birth.Nsec)), err
}
