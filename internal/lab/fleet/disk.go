package fleet

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"driftwood/internal/lab/record"
)

// Wipe empties a buried node's disk.
func (f *Fleet) Wipe(n *Node) error {
	f.note(record.Wiped, n)
	return os.RemoveAll(f.path(n, "data"))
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

// Corrupt flips a bit in half of the files on n's disk, whatever they are for:
// the lab knows nothing of the layout, and neither does a failing drive.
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
