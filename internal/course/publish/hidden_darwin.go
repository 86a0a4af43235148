package publish

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

func isMarkedHidden(info fs.FileInfo) bool {
	return info.Sys().(*syscall.Stat_t).Flags&unix.UF_HIDDEN != 0
}
