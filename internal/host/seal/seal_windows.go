package seal

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

func lastChange(dir string) (string, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer folder.Close()
	var info struct{ created, _, _, changed, _ int64 } // FILE_BASIC_INFO
	err = windows.GetFileInformationByHandleEx(windows.Handle(folder.Fd()), windows.FileBasicInfo, (*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)))
	return fmt.Sprint(info.created, info.changed), err
}
