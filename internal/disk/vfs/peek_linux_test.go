package vfs

import "testing"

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
