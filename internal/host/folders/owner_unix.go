//go:build unix

package folders

import (
	"os"
	"syscall"
)

// IsAnothers reports whether this process is root's, and a folder belongs to another account.
// That account could not use the files that root would make there.
func IsAnothers(dir string) bool {
	info, err := os.Stat(dir)
	return err == nil && os.Geteuid() == 0 && info.Sys().(*syscall.Stat_t).Uid != 0
}

// BelongsTo reports whether a folder exists, and is that user's.
func BelongsTo(dir string, uid int) bool {
	info, err := os.Stat(dir)
	return err == nil && int(info.Sys().(*syscall.Stat_t).Uid) == uid
}
