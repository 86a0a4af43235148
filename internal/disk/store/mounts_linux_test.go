package store

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
)

func TestACopyThatASecondVolumeCoversIsFetchedWithoutTheRightToMount(t *testing.T) {
	defer func(sees func() bool) { vfs.SeesBeneath = sees }(vfs.SeesBeneath)
	vfs.SeesBeneath = func() bool { return false }
	data, key := t.TempDir(), blob.KeyOf(nil)
	point := filepath.Join(data, dir)
	mount := func() {
		if err := unix.Mount(t.TempDir(), point, "", unix.MS_BIND, ""); err != nil {
			t.Skip("needs the right to mount: ", err)
		}
		t.Cleanup(func() { unix.Unmount(point, unix.MNT_DETACH) })
	}
	os.Mkdir(point, 0o700)
	mount()
	os.WriteFile(filepath.Join(data, fileName(key, 0)), nil, 0o600)
	fsys, _ := vfs.OS(data)
	s, err := Open(fsys, nil, disk.Limits{Size: 1 << 20})
	if err != nil || s.Check(key) != nil {
		t.Fatal("it has no copy: ", err)
	}
	if mount(); s.Check(key) == nil || !s.IsAway(key) {
		t.Error("the copy is not away")
	}
	s.Rescue(func(blob.Key) {})
	if _, err := os.Stat(filepath.Join(data, fileName(key, 0))); err != nil {
		t.Error(err)
	}
}
