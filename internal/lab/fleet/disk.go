package fleet

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"driftwood/internal/lab/record"
)

// sharedMemory is where Linux has a folder that is never written to a disk.
const sharedMemory = "/dev/shm"

// runFolders are in memory where the system allows, as a real machine's are.
func (f *Fleet) runFolders() string {
	dir, err := filepath.Abs(f.Dir)
	if _, absent := os.Stat(sharedMemory); err != nil || absent != nil {
		return filepath.Join(f.Dir, "run")
	}
	return filepath.Join(sharedMemory, fmt.Sprintf("driftwood-lab-%.8x", sha256.Sum256([]byte(dir))))
}

func (f *Fleet) runFolder(n *Node) string { return filepath.Join(f.runFolders(), fmt.Sprint(n.Index)) }

// PowerOff makes a buried node's next start a reboot.
func (f *Fleet) PowerOff(n *Node) error { return os.RemoveAll(f.runFolder(n)) }

// Wipe empties a buried node's disk.
func (f *Fleet) Wipe(n *Node) error {
	f.note(record.Wiped, n)
	return errors.Join(f.PowerOff(n), os.RemoveAll(f.path(n, "data")))
}

// Snapshot copies a frozen node's disk, for RollBack.
func (f *Fleet) Snapshot(n *Node) error {
	if err := os.RemoveAll(f.path(n, "old")); err != nil {
		return err
	}
	return os.CopyFS(f.path(n, "old"), os.DirFS(f.path(n, "data")))
}

// RollBack gives a buried node the disk of its last Snapshot.
func (f *Fleet) RollBack(n *Node) error {
	if err := f.Wipe(n); err != nil {
		return err
	}
	return os.Rename(f.path(n, "old"), f.path(n, "data"))
}

// Copies yields the keys of n's durable copies, each with a function that tells its age. It goes by the names
// of the files, which docs/reference/settings.md gives as store/KEY.SIZE.
func (f *Fleet) Copies(n *Node) iter.Seq2[string, func() time.Duration] {
	return func(yield func(string, func() time.Duration) bool) {
		files, _ := os.ReadDir(filepath.Join(f.path(n, "data"), "store")) // a blob with no known copy is taken to be in reach
		for _, file := range files {
			key, _, _ := strings.Cut(file.Name(), ".")
			age := func() time.Duration {
				if info, err := file.Info(); err == nil {
					return time.Since(info.ModTime())
				}
				return 0
			}
			if !yield(key, age) {
				return
			}
		}
	}
}

// Corrupt flips a bit in half of the files on n's disk, whatever they are for:
// a failing drive knows nothing of the layout.
func (f *Fleet) Corrupt(n *Node, r *rand.Rand) error {
	f.note(record.Wiped, n)
	return filepath.WalkDir(f.path(n, "data"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && r.IntN(2) == 0 {
			err = flipBit(path, r)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // the node runs on, and has just removed it
		}
		return err
	})
}

func flipBit(path string, r *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	at, b := r.Int64N(info.Size()), []byte{0}
	if _, err := file.ReadAt(b, at); err != nil {
		return err
	}
	b[0] ^= 1 << r.IntN(8)
	_, err = file.WriteAt(b, at)
	return err
}

func syncFile(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
