package runnote

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"driftwood/internal/disk/vfs"
)

func check(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string) (*File, string) {
	t.Helper()
	f, left, err := Open(dir, "node", "anchor")
	check(t, err)
	t.Cleanup(func() { f.Close() })
	return f, string(left)
}

func TestTheNextProcessReadsTheLastNote(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "run")
	f, first := open(t, dir)
	check(t, f.Write([]byte("a longer note")), f.Write([]byte("the last")), f.Close())
	if _, left := open(t, dir); first != "" || left != "the last" {
		t.Errorf("it read %q, and then %q", first, left)
	}
}

func TestACopyOfANoteIsNone(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	f, _ := open(t, dir)
	check(t, f.Write([]byte("note")), f.Close(), os.CopyFS(other, os.DirFS(dir)))
	if _, left := open(t, other); left != "" {
		t.Error("it is believed")
	}
}

func TestANoteOfAnotherBootIsNone(t *testing.T) {
	dir := t.TempDir()
	f, _ := open(t, dir)
	f.place[0]++
	check(t, f.Write([]byte("note")), f.Close())
	if _, left := open(t, dir); left != "" {
		t.Error("it is believed")
	}
}

func TestADamagedNoteIsNone(t *testing.T) {
	dir := t.TempDir()
	f, _ := open(t, dir)
	for at, b := range f.seal([]byte("note")) {
		check(t, f.Write([]byte("note")))
		_, err := f.file.WriteAt([]byte{^b}, int64(at))
		check(t, err, f.Close())
		var left string
		f, left = open(t, dir)
		if left != "" {
			t.Fatalf("it is believed with byte %d flipped", at)
		}
	}
}

func TestARunningProcessKeepsItsNote(t *testing.T) {
	dir := t.TempDir()
	open(t, dir)
	if _, _, err := Open(dir, "node", "anchor"); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("a clone got %v", err)
	}
}

func TestAnotherAccountsFolderIsRefused(t *testing.T) {
	dir := t.TempDir()
	if os.Chown(dir, 12345, 12345) != nil {
		t.Skip("needs root")
	}
	if _, _, err := Open(dir, "node", "anchor"); err == nil {
		t.Error("it is used")
	}
}

func TestANoteThatCanBeNeitherWrittenNorErasedFails(t *testing.T) {
	f, _ := open(t, t.TempDir())
	check(t, f.Close())
	if f.Write([]byte("note")) == nil || f.Failure == nil {
		t.Error("it succeeds")
	}
}

func BenchmarkWrite(b *testing.B) {
	f, _ := open(b, b.TempDir())
	note := make([]byte, 20)
	for b.Loop() {
		if err := f.Write(note); err != nil {
			b.Fatal(err)
		}
	}
}

func TestANoteThatWasMovedAwayIsWrittenAgainAndTheOldOneIsVoid(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "run")
	f, _ := open(t, dir)
	check(t, f.Write([]byte("note")), os.Rename(dir, dir+".away"))
	f.Mend()
	check(t, f.Close())
	_, left := open(t, dir)
	if _, old := open(t, dir+".away"); left != "note" || old != "" {
		t.Errorf("it reads %q, and in the old file %q", left, old)
	}
}
