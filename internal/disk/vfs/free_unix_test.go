//go:build unix

package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// Or else a volume that fails would look full, and no write would show what is wrong with it.
func TestADirectoryThatCannotBeMeasuredHasTheRoomOfItsFolder(t *testing.T) {
	dir := t.TempDir()
	folder, err := OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink("store", filepath.Join(dir, "store")); err != nil {
		t.Fatal(err)
	}
	if _, err := folder.Free("store"); err != nil {
		t.Error(err)
	}
}

func TestNothingIsDurableInAFolderThatItsPathNoLongerNames(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	folder, err := OS(dir)
	if err := errors.Join(err, os.Rename(dir, dir+".away")); err != nil {
		t.Fatal(err)
	}
	if _, err := folder.Free("."); err != nil {
		t.Error("the room is not that of the folder which is written to:", err)
	}
	if err := errors.Join(os.Mkdir(dir, 0o700), WriteFile(folder, "file", nil)); !errors.Is(err, ErrMoved) || IsCovered(folder) {
		t.Errorf("got %v", err)
	}
}
