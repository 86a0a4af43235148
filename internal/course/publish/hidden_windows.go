package publish

import (
	"io/fs"
	"syscall"
)

func isMarkedHidden(info fs.FileInfo) bool {
	return info.Sys().(*syscall.Win32FileAttributeData).FileAttributes&syscall.FILE_ATTRIBUTE_HIDDEN != 0
}
