package runnote

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func folderInMemory(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "driftwood-test-")
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// swapLastByte is one process's life.
func swapLastByte(t *testing.T, dir string, keep bool, next byte) (found byte) {
	t.Helper()
	const size = 100_000
	m, err := OpenMemory(dir, "node", size, keep)
	check(t, err)
	time.Sleep(20 * time.Millisecond) // a file's times move by ticks
	m.bytes[size/2] = next            // to a page that it has not read
	found, m.bytes[size-1] = m.bytes[size-1], next
	check(t, m.Close())
	return found
}

func TestTheNextProcessFindsTheMemoryIfItWantsIt(t *testing.T) {
	dir := folderInMemory(t)
	for i, want := range []byte{0, 1, 2, 0, 4} {
		if found := swapLastByte(t, dir, i != 3, byte(i+1)); found != want {
			t.Errorf("process %d found %d", i, found)
		}
	}
}

func TestMemoryThatIsCopiedOrPutBackIsZeros(t *testing.T) {
	dir, other := folderInMemory(t), folderInMemory(t)
	path := filepath.Join(dir, "node.sessions")
	m, err := OpenMemory(dir, "node", 100_000, true)
	check(t, err)
	m.bytes[len(m.bytes)-1] = 1
	older, err := os.ReadFile(path)
	m.bytes[len(m.bytes)-1] = 2
	time.Sleep(20 * time.Millisecond)
	check(t, err, m.Close(), os.WriteFile(path, older, 0), os.WriteFile(filepath.Join(other, "node.sessions"), older, 0o600))
	if putBack, copied := swapLastByte(t, dir, true, 3), swapLastByte(t, other, true, 3); putBack != 0 || copied != 0 {
		t.Errorf("found %d and %d", putBack, copied)
	}
}

func TestOnlyAFolderInMemoryGetsSecrets(t *testing.T) {
	if _, err := OpenMemory("/proc", "node", 1, true); !errors.Is(err, errors.ErrUnsupported) {
		t.Error(err)
	}
}

func TestMemoryThatIsCutShortEndsNoProcessAndIsZerosForTheNext(t *testing.T) {
	const size = 100_000
	for _, left := range []int64{0, size / 2} {
		dir := folderInMemory(t)
		m, err := OpenMemory(dir, "node", size, true)
		check(t, err)
		m.Write([]byte{1}, 0)
		check(t, os.Truncate(filepath.Join(dir, "node.sessions"), left))
		m.Write([]byte{2}, size-1)
		check(t, m.Close())

		m, err = OpenMemory(dir, "node", size, true)
		check(t, err)
		first, last := []byte{9}, []byte{9}
		m.Read(first, 0)
		check(t, os.Truncate(filepath.Join(dir, "node.sessions"), left))
		if m.Read(last, size-1); first[0] != 0 || last[0] != 0 {
			t.Errorf("with %d bytes left it found %d and %d", left, first, last)
		}
		check(t, m.Close())
	}
}
