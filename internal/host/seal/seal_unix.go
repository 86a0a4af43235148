//go:build unix

package seal

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func lastChange(dir string) (string, error) {
	var info unix.Stat_t
	err := unix.Stat(dir, &info)
	return fmt.Sprint(info.Ino, info.Ctim.Nano()), err
}
