package vfs

import "testing"

// A volume that has turned read-only refuses to open a file for writing, even if nothing is then written.
func TestAFileIsReadWithoutTheRightToWriteIt(t *testing.T) {
	fsys, err := OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if err := WriteFile(fsys, "copy", []byte("bytes")); err != nil {
		t.Fatal(err)
	}
	file, err := fsys.Open("copy")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteAt([]byte("B"), 0); err == nil {
		t.Error("it was opened for writing")
	}
}
