package runnote

import (
	"fmt"
	"os"

	"golang.org/x/sys/windows"
)

// isAnothers is false, since here the run folder is always one that the operator has chosen.
func isAnothers(os.FileInfo) bool { return false }

func identify(file *os.File) (string, error) {
	var info windows.ByHandleFileInformation
	err := windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &info)
	return fmt.Sprint(info.VolumeSerialNumber, info.FileIndexHigh, info.FileIndexLow, info.CreationTime.Nanoseconds()), err
}
