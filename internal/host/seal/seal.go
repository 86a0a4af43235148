// Package seal tells a folder that has been left alone from any copy of it, however faithful.
package seal

import (
	"fmt"

	"driftwood/internal/host"
)

// Of returns a text that stays the same only while nothing is added to the folder or taken from it, and the machine does not reboot.
// No program can put back a folder's time of change. A disk's image does, but starts with a boot.
func Of(dir string) (string, error) {
	boot, err := host.Boot()
	if err != nil {
		return "", fmt.Errorf("cannot tell this boot of the machine from another: %w", err)
	}
	change, err := lastChange(dir)
	return boot + " " + change, err
}
