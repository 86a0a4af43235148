//go:build unix

package main

import (
	"os"
	"syscall"
)

// copyOwner does as much as this user may: any member can keep the group, and only root the owner.
func copyOwner(from os.FileInfo, to *os.File) {
	owner := from.Sys().(*syscall.Stat_t)
	_ = to.Chown(-1, int(owner.Gid))
	_ = to.Chown(int(owner.Uid), -1)
}
