package runnote

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func identify(file *os.File) (string, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	return fmt.Sprint(stat.Dev, stat.Ino, stat.Btim.Nano()), err
}
