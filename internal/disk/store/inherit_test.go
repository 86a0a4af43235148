package store

import (
	"io/fs"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
)

// remounted has a volume mounted at the store between the making of each file and its renaming.
type remounted struct{ vfs.FS }

func (remounted) Rename(string, string) error { return fs.ErrNotExist }

func realFolder(t *testing.T) vfs.FS {
	t.Helper()
	fsys, err := vfs.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return fsys
}

func TestARescueThatFailsLeavesTheFileThatItCopiesFrom(t *testing.T) {
	volume, data := realFolder(t), body(1, 100)
	old, s := open(t, volume, roomy), open(t, remounted{volume}, roomy)
	if err := put(old, data); err != nil {
		t.Fatal(err)
	}
	s.Inherit(old)
	s.Rescue(func(blob.Key) {})
	if err := old.Check(blob.KeyOf(data)); err != nil {
		t.Fatal(err)
	}
}

func TestFilesThatHadVanishedStayVanishedInTheNextFolder(t *testing.T) {
	old, s := open(t, vfs.NewMem(1<<30), roomy), open(t, vfs.NewMem(1<<30), roomy)
	old.SetVanished(blob.Key{1}, true)
	if s.Inherit(old); s.Empty() {
		t.Fatal("it has forgotten the file")
	}
}
