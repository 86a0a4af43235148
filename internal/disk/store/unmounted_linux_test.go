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

func TestWhatLayBeneathAVolumeTakesNoCopyUntilThatIsBack(t *testing.T) {
	for name, c := range map[string]struct {
		early, late []string // the volumes that are mounted before and after the start. The last one goes
		want        error
	}{
		"mounted late":            {nil, []string{"disk"}, vfs.ErrUnmounted},
		"over another mount":      {[]string{"other", "disk"}, nil, vfs.ErrUnmounted},
		"late over another mount": {[]string{"other"}, []string{"disk"}, vfs.ErrUnmounted},
		"mounted twice":           {[]string{"disk", "disk"}, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			must := func(errs ...error) {
				t.Helper()
				if err := errors.Join(errs...); err != nil {
					t.Fatal(err)
				}
			}
			data, volumes := t.TempDir(), t.TempDir()
			point := filepath.Join(data, dir)
			mount := func(names ...string) {
				for _, name := range names {
					volume := filepath.Join(volumes, name)
					must(os.MkdirAll(volume, 0o700), os.MkdirAll(point, 0o700))
					if err := unix.Mount(volume, point, "", unix.MS_BIND, ""); err != nil {
						t.Skip("needs the right to mount: ", err)
					}
					t.Cleanup(func() { _ = unix.Unmount(point, unix.MNT_DETACH) })
					must(unix.Mount("", point, "", unix.MS_PRIVATE, ""))
				}
			}
			mount(c.early...)
			fsys, err := vfs.OS(data)
			must(err)
			s, err := Open(fsys, nil, disk.Limits{Size: 1 << 20})
			must(err)
			create := func() error {
				s.Rescue(func(blob.Key) {})
				w, err := s.Create(blob.Key{}, 1)
				if err == nil {
					w.Abort()
				}
				return err
			}
			mount(c.late...)
			must(create(), unix.Unmount(point, unix.MNT_DETACH))
			if err := create(); err != c.want {
				t.Errorf("without the volume, a copy meets %v", err)
			}
			mount("disk")
			must(create())
		})
	}
}
