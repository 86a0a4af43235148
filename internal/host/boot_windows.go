package host

import (
	"strconv"

	"golang.org/x/sys/windows/registry"
)

// Boot names the machine's present boot. Here that is a count, which the restore of an image puts back.
func Boot() (string, error) {
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, `SYSTEM\CurrentControlSet\Control\Session Manager\Memory Management\PrefetchParameters`, registry.QUERY_VALUE)
	if err != nil {
		return "", err
	}
	defer key.Close()
	count, _, err := key.GetIntegerValue("BootId")
	return strconv.FormatUint(count, 10), err
}
