package vfs

import (
	"errors"
	"runtime"
	"slices"
	"syscall"
)

// onWindows has the numbers by which Windows says the same. Go defines the POSIX names there too, but no call returns them.
var onWindows = map[syscall.Errno][]syscall.Errno{
	syscall.EIO:     {23, 30, 483, 1117}, // ERROR_CRC, ERROR_READ_FAULT, ERROR_DEVICE_HARDWARE_ERROR, ERROR_IO_DEVICE
	syscall.EBADMSG: {1392, 1393},        // ERROR_FILE_CORRUPT, ERROR_DISK_CORRUPT
	syscall.ENOSPC:  {39, 112},           // ERROR_HANDLE_DISK_FULL, ERROR_DISK_FULL
	syscall.EDQUOT:  {1295},              // ERROR_DISK_QUOTA_EXCEEDED
	syscall.EROFS:   {19},                // ERROR_WRITE_PROTECT
	syscall.EMFILE:  {4},                 // ERROR_TOO_MANY_OPEN_FILES
	syscall.ENOMEM:  {8, 14, 1450},       // ERROR_NOT_ENOUGH_MEMORY, ERROR_OUTOFMEMORY, ERROR_NO_SYSTEM_RESOURCES
}

// Is reports whether an error is of one of these kinds, whatever this system calls them.
func Is(err error, kinds ...syscall.Errno) bool { return isOn(runtime.GOOS, err, kinds) }

func isOn(system string, err error, kinds []syscall.Errno) bool {
	is := func(number syscall.Errno) bool { return errors.Is(err, number) }
	return slices.ContainsFunc(kinds, func(kind syscall.Errno) bool {
		return is(kind) || system == "windows" && slices.ContainsFunc(onWindows[kind], is)
	})
}
