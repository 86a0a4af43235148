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
	m.Bytes[size/2] = next            // to a page that it has not read
	found, m.Bytes[size-1] = m.Bytes[size-1], next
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
	m.Bytes[len(m.Bytes)-1] = 1
	older, err := os.ReadFile(path)
	m.Bytes[len(m.Bytes)-1] = 2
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
