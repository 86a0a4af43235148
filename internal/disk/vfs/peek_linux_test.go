package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPeekGivesAllTheBytesOrFails(t *testing.T) {
	folder, err := OS(t.TempDir())
	if err == nil {
		err = WriteFile(folder, "note", []byte("hello"))
	}
	if err != nil {
		t.Fatal(err)
	}
	w := Watch(folder)
	if bytes, ok := w.Peek("note", 5); !ok {
		t.Skip("this kernel or file system cannot promise not to wait")
	} else if string(bytes) != "hello" {
		t.Errorf("it read %q", bytes)
	}
	for name, size := range map[string]int64{"note": 6, "none": 5, "../note": 5} {
		if _, ok := w.Peek(name, size); ok {
			t.Errorf("it read %d bytes of %s", size, name)
		}
	}
}

// A read of a page that is not in memory asks the disk for it even with RWF_NOWAIT, and sleeps if the disk's queue is full.
func TestAFileThatIsNotAllInMemoryIsNotOpenedForAPeek(t *testing.T) {
	dir, size := t.TempDir(), int64(8*os.Getpagesize())
	folder, err := OS(dir)
	if err == nil {
		err = WriteFile(folder, "note", make([]byte, size))
	}
	if err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(filepath.Join(dir, "note"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	fd := int(file.Fd())
	if err := unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED); err != nil || isResidentByMapping(fd, size) {
		t.Skip("this file system keeps its files in memory", err)
	}
	if cached, ok := Watch(folder).OpenCached("note", size); ok {
		t.Error("it was opened", cached.Close())
	}
}

func TestOnlySoManyFilesAreReadFromMemoryAtOnce(t *testing.T) {
	folder, err := OS(t.TempDir())
	if err == nil {
		err = WriteFile(folder, "empty", nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	w := Watch(folder)
	if !w.IsCached("empty", 0) {
		t.Skip("this kernel or file system cannot promise not to wait")
	}
	open := 0
	for range 2 * maxThreads {
		if file, ok := w.OpenCached("empty", 0); ok {
			defer file.Close()
			open++
		}
	}
	if open > threadsOfAKind() || int(w.glances.Load()) != open {
		t.Errorf("%d are open, and it counts %d", open, w.glances.Load())
	}
}
