// Package sticktest gives tests a USB stick.
package sticktest

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// Mount returns a folder on exFAT, which ignores case, refuses some names and keeps no marks.
func Mount(t *testing.T) string {
	image, folder := filepath.Join(t.TempDir(), "image"), t.TempDir()
	const script = `truncate -s 16M "$1" && mkfs.exfat "$1" && loop=$(losetup -f --show "$1") || exit
		trap 'losetup -d $loop' EXIT
		mount.exfat-fuse $loop "$2"`
	if out, err := exec.Command("sh", "-c", script, "sh", image, folder).CombinedOutput(); err != nil {
		t.Skipf("it takes root, exfatprogs and exfat-fuse: %s", out)
	}
	t.Cleanup(func() { exec.Command("umount", "--lazy", folder).Run() })
	return folder
}
