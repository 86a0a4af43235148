package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
)

const onlyCopy = "somebody's only copy\n"

func plant(t *testing.T, dir string, names ...string) (check func()) {
	for _, name := range names {
		os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700)
		os.WriteFile(filepath.Join(dir, name), []byte(onlyCopy), 0o600)
	}
	return func() {
		for _, name := range names {
			if text, err := os.ReadFile(filepath.Join(dir, name)); string(text) != onlyCopy {
				t.Errorf("%s is now %q: %v", name, text, err)
			}
		}
	}
}

func TestAFolderWithSomebodyElsesFilesIsRefusedUntouched(t *testing.T) {
	f := newFleet(t)
	for _, name := range []string{"cache/survey.csv", "spool/17", "store/1.tmp", "journal", "orders", "memory.json", "network", "format", "format.tmp"} {
		config := f.config()
		config.Disk, config.DataDir = nil, t.TempDir()
		check := plant(t, config.DataDir, name)
		if n, err := Start(config); err == nil {
			t.Errorf("it starts beside %s", name)
			n.Close()
		} else if !errors.Is(err, disk.ErrForeign) {
			t.Error(err)
		}
		if folder, _ := vfs.OS(config.DataDir); Prepare(folder, member.Order{}) == nil {
			t.Errorf("the one founding is spent on a folder with %s", name)
		}
		check()
	}
}

func TestANodeClearsAwayOnlyItsOwnFilesAndOutlivesItsFormatFile(t *testing.T) {
	f := newFleet(t)
	config := f.config()
	config.Disk, config.DataDir = nil, t.TempDir()
	defer plant(t, config.DataDir, "lost+found/1", "credential")()
	folder, _ := vfs.OS(config.DataDir)
	f.prepare(folder)
	f.start(config).Close()
	defer plant(t, config.DataDir, "cache/survey.csv", "spool/print-job-17", "store/thesis.tmp")()
	os.Remove(filepath.Join(config.DataDir, "format"))
	f.start(config).Close()
}

func TestAFolderThatWasEmptiedUnderItsNodeIsStillItsOwn(t *testing.T) {
	f := newFleet(t)
	config := f.config()
	config.Disk, config.DataDir = nil, t.TempDir()
	folder, _ := vfs.OS(config.DataDir)
	f.prepare(folder)
	n := f.start(config)
	folder.List(".", func(name string) { os.RemoveAll(filepath.Join(config.DataDir, name)) })
	plant(t, config.DataDir, memoryFile) // as the node may write at any time
	n.Close()
	if claim, err := disk.Claim(folder); err != nil {
		t.Error(err)
	} else {
		claim.Close()
	}
}

func TestAFreshVolumeAtTheStoreIsTakenAndALinkIsNamed(t *testing.T) {
	f := newFleet(t)
	config := f.config()
	config.Disk, config.DataDir = nil, t.TempDir()
	store := filepath.Join(config.DataDir, "store")
	f.must(os.MkdirAll(filepath.Join(store, "lost+found"), 0o700))
	f.must(f.start(config).Close(), os.RemoveAll(store), os.Symlink(t.TempDir(), store))
	if _, err := Start(config); !errors.Is(err, vfs.ErrLink) {
		t.Errorf("got %v", err)
	}
}
