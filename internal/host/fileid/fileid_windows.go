package fileid

import (
	"fmt"
	"os"

	"golang.org/x/sys/windows"
)

// Of returns the identity of an open file.
func Of(file *os.File) (ID, error) {
	var info windows.ByHandleFileInformation
	err := windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &info)
	return ID(fmt.Sprint(info.VolumeSerialNumber, info.FileIndexHigh, info.FileIndexLow, info.CreationTime.Nanoseconds())), err
}
