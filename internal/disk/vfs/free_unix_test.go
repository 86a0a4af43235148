//go:build unix

package vfs

import (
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
