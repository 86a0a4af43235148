//go:build unix

package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func syncDir(root *os.Root, dir string) error {
	file, err := root.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func freeBytes(root *os.Root, dir string) (int64, error) {
	file, err := root.Open(dir)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var stat unix.Statfs_t
	err = unix.Fstatfs(int(file.Fd()), &stat)
	return int64(stat.Bavail) * blockSize(stat), err
}
