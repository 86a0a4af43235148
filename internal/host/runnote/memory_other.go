//go:build !linux

package runnote

import "errors"

// IsInMemory knows of no such folder here.
func IsInMemory(string) bool { return false }

// OpenMemory finds no folder here that is known to stay off the disk.
func OpenMemory(dir, node string, size int, keep bool) (*Memory, error) {
	return nil, errors.ErrUnsupported
}
