package store

import (
	"errors"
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

// A mounter stacks volumes on a data folder.
type mounter struct {
	*testing.T
	data string
}

func (m mounter) must(err error) {
	if m.Helper(); err != nil {
		m.Fatal(err)
	}
}

func (m mounter) mount(name string) {
	point := filepath.Join(m.data, name)
	if err := unix.Mount("none", point, "tmpfs", 0, ""); err != nil { // of which there is no other view
		m.Skip("needs the right to mount: ", err)
	}
	m.Cleanup(func() { unix.Unmount(point, unix.MNT_DETACH) })
}

func (m mounter) open() *Store {
	fsys, err := vfs.OS(m.data)
	m.must(err)
	s, err := Open(fsys, nil, disk.Limits{Size: 1 << 20})
	m.must(err)
	s.LookBeneath(func(vfs.FS) bool { return true })
	return s
}

func (m mounter) put(s *Store, text string) {
	w, err := s.Create(blob.KeyOf([]byte(text)), int64(len(text)))
	m.must(err)
	_, err = w.Write([]byte(text))
	m.must(errors.Join(err, w.Commit()))
}

func TestCopiesAreFetchedFromBeneathTwoMountsInQuickSuccession(t *testing.T) {
	defer func(sees func() bool) { vfs.SeesBeneath = sees }(vfs.SeesBeneath)
	for name, c := range map[string]struct {
		second           string
		isKilled, isRoot bool
	}{
		"both at the store":                   {dir, false, false},
		"the second over the folder":          {".", false, false},
		"the second over the folder, as root": {".", false, true},
		"and then a kill":                     {".", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			vfs.SeesBeneath = func() bool { return c.isRoot }
			m := mounter{t, t.TempDir()}
			s := m.open()
			m.put(s, "before")
			m.mount(dir)
			m.put(s, "between")
			if m.mount(c.second); c.second != dir {
				old := s
				if s = m.open(); !c.isKilled {
					s.Inherit(old)
				}
			}
			s.Rescue(func(blob.Key) {})
			for _, text := range []string{"before", "between"} {
				if _, err := os.Stat(filepath.Join(m.data, fileName(blob.KeyOf([]byte(text)), int64(len(text))))); err != nil {
					t.Errorf("the copy from %s stays beneath", text)
				}
			}
		})
	}
}

func TestAStoreThatTakesNoFilesSaysSoBeforeAnyPut(t *testing.T) {
	m := mounter{t, t.TempDir()}
	if !m.open().Writable() {
		t.Error("a sound store refuses files")
	}
	m.mount(dir)
	m.must(unix.Mount("", filepath.Join(m.data, dir), "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, ""))
	if m.open().Writable() {
		t.Error("it passes for writable")
	}
}

// The old store still counts the copy, and so names the upper volume as its place.
func TestACopyIsFetchedFromTheLowerOfTwoCoveredVolumes(t *testing.T) {
	m := mounter{t, t.TempDir()}
	m.must(os.Mkdir(filepath.Join(m.data, dir), 0o700))
	m.mount(dir)
	old := m.open()
	m.put(old, "low")
	m.mount(dir)
	m.mount(".")
	s := m.open()
	s.Inherit(old)
	s.Rescue(func(blob.Key) {})
	_, err := os.Stat(filepath.Join(m.data, fileName(blob.KeyOf([]byte("low")), 3)))
	m.must(err)
}
