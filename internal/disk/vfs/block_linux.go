package vfs

import "golang.org/x/sys/unix"

// blockSize is the unit of the counts of blocks. Bsize is only the best size of a write, and on a shared folder far larger.
func blockSize(stat unix.Statfs_t) int64 { return int64(stat.Frsize) }
