// Package snapshot hears from Linux that its virtual machine has been resumed from a snapshot, or cloned.
// Memory and disks have then gone back together, and only the hypervisor's notice to the kernel tells.
package snapshot

import "path/filepath"

// A Sign names one resumption within a boot. It is empty for none.
type Sign string

// A Watch listens for resumptions.
type Watch interface {
	// Wait returns the next sign, or else an error once the watch is closed.
	Wait() (Sign, error)
	// Close ends a Wait.
	Close() error
}

// Open watches the kernel whose dev, proc and sys are in root, and also returns the latest sign so far.
// The log is exact, but takes the driver and a right that most accounts lack. The count of notices takes neither.
func Open(root string) (Watch, Sign, error) {
	if !exists(root, "sys/bus/*/drivers/vmgenid") && countsResumptions(root) {
		return openNotices(root)
	}
	w, sign, err := openLog(filepath.Join(root, "dev/kmsg"))
	if err != nil && countsResumptions(root) {
		return openNotices(root)
	}
	return w, sign, err
}

func exists(root, pattern string) bool { return len(glob(root, pattern)) > 0 }

func glob(root, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(root, pattern)) // which fails only for a malformed pattern
	return paths
}
