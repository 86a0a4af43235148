package host

import (
	"crypto/rand"
	"errors"
	"unsafe"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

// Windows numbers its boots, but the restore of an image puts that count back. So a boot is named by a random word in a
// volatile key of the registry, which is never written to a disk. The key also goes when its user logs off, which costs only a reboot.

// Boot names the machine's present boot.
func Boot() (string, error) {
	key, err := openVolatile(`Software\Driftwood-boot`)
	if err != nil {
		return "", err
	}
	defer key.Close()
	name, _, err := key.GetStringValue("name")
	if errors.Is(err, registry.ErrNotExist) { // of two processes that race here, one's next start counts as a reboot
		name = rand.Text()
		err = key.SetStringValue("name", name)
	}
	return name, err
}

// openVolatile makes the key if need be. It refuses one that somebody has made to last, as by importing an export.
func openVolatile(path string) (registry.Key, error) {
	const volatile, lasting = 1, 0
	key, err := createKey(registry.CURRENT_USER, path, volatile)
	if err != nil {
		return 0, err
	}
	child, err := createKey(key, "lasting", lasting)
	if errors.Is(err, windows.ERROR_CHILD_MUST_BE_VOLATILE) {
		return key, nil
	} else if err == nil {
		err = errors.Join(errors.New(`the registry key HKEY_CURRENT_USER\`+path+" would outlast a reboot: delete it"), child.Close(), registry.DeleteKey(key, "lasting"))
	}
	return 0, errors.Join(err, key.Close())
}

// regCreateKeyEx takes the options that package registry leaves out.
var regCreateKeyEx = windows.NewLazySystemDLL("advapi32.dll").NewProc("RegCreateKeyExW")

func createKey(parent registry.Key, path string, options uintptr) (key registry.Key, _ error) {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return 0, err
	}
	status, _, _ := regCreateKeyEx.Call(uintptr(parent), uintptr(unsafe.Pointer(name)), 0, 0, options, registry.ALL_ACCESS, 0, uintptr(unsafe.Pointer(&key)), 0)
	if status != 0 {
		return 0, windows.Errno(status)
	}
	return key, nil
}
