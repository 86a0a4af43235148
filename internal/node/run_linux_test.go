package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// freeze makes a file immutable, or its folder read-only for those who may not do that.
func freeze(t *testing.T, path string) (thaw func()) {
	const immutable = 0x10 // FS_IMMUTABLE_FL
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	set := func(flags int, mode fs.FileMode) error {
		if os.Geteuid() == 0 {
			return unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, flags)
		}
		return errors.Join(file.Chmod(mode), os.Chmod(filepath.Dir(path), mode))
	}
	thaw = func() { _ = set(0, 0o700) }
	t.Cleanup(func() { thaw(); file.Close() })
	if err := set(immutable, 0o500); err != nil {
		t.Skip("this file system cannot freeze a file: ", err)
	}
	return thaw
}

// With that note, a backup from before this process would start as the same run, and deny what was put meanwhile.
func TestNoSyncCountsWhileAnEarlierNoteCannotBeErased(t *testing.T) {
	config := newFleet(t).config()
	config.RunDir = t.TempDir()
	earlier := openRunFolder(config, config.Disk, "")
	if err := errors.Join(earlier.Write([]byte("note")), earlier.close()); err != nil {
		t.Fatal(err)
	}
	thaw := freeze(t, filepath.Join(config.RunDir, fmt.Sprint(config.Credential.ID, ".note")))

	note := openRunFolder(config, config.Disk, "")
	if note.Write(nil) == nil {
		t.Fatal("a sync counts beside the old note")
	}
	thaw()
	if err := note.Write(nil); err != nil {
		t.Fatal(err)
	}
	next := openRunFolder(config, config.Disk, "")
	defer next.close()
	if next.left != nil {
		t.Error("the next process finds the old note")
	}
}
