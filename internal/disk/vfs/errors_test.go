package vfs

import (
	"io/fs"
	"syscall"
	"testing"
)

func TestAFullDiskIsKnownByEachSystemsOwnNumber(t *testing.T) {
	full := &fs.PathError{Op: "write", Err: syscall.Errno(112)} // which elsewhere means something else
	for system, want := range map[string]bool{"windows": true, "linux": false} {
		if isOn(system, full, []syscall.Errno{syscall.EDQUOT, syscall.ENOSPC}) != want || isOn(system, full, []syscall.Errno{syscall.EIO}) {
			t.Error("it is misread on", system)
		}
	}
}
