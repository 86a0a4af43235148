package fileid

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Of returns the identity of an open file.
func Of(file *os.File) (ID, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	return ID(fmt.Sprint(stat.Dev, stat.Ino, stat.Btim.Nano())), err
}
