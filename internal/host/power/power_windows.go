package power

import (
	"context"
	"unsafe"

	"golang.org/x/sys/windows"
)

var getSystemPowerStatus = windows.NewLazySystemDLL("kernel32.dll").NewProc("GetSystemPowerStatus")

func read(context.Context) State {
	var status struct { // SYSTEM_POWER_STATUS
		acLine byte
		_      [3]byte
		_      [2]uint32
	}
	ok, _, _ := getSystemPowerStatus.Call(uintptr(unsafe.Pointer(&status)))
	return State{OnBattery: ok != 0 && status.acLine == 0}
}
