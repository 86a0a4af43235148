//go:build unix

package runnote

import (
	"os"
	"syscall"
)

func isAnothers(info os.FileInfo) bool {
	owner := int(info.Sys().(*syscall.Stat_t).Uid)
	return owner != os.Geteuid() && owner != 0
}
