package spool

import (
	"driftwood/internal/disk/vfs"
)

// file holds a large body. A client may be waiting for each of its blocks, so none waits for a disk that hangs.
// An operation that is given up still runs, and so has a block of its own.
type file struct {
	raw      vfs.File
	watchdog *vfs.Watchdog
}

func (f *file) read(block []byte, offset int64) error {
	own := blockPool.Get()[:len(block)]
	err := f.watchdog.Do(func() error {
		if n, _ := f.raw.ReadAt(own, offset); n < len(own) {
			return ErrCorrupt
		}
		return nil
	})
	if err == nil {
		copy(block, own)
		recycle(own)
	}
	return err
}

func (f *file) write(block []byte, offset int64) error {
	own := append(blockPool.Get()[:0], block...)
	return f.watchdog.Do(func() error {
		defer recycle(own)
		_, err := f.raw.WriteAt(own, offset)
		return err
	})
}

// discard closes the file, and removes it if it has a name of the spool's. What that leaves goes at the next start.
func (f *file) discard(name string) {
	f.watchdog.Tidy(func() {
		if _ = f.raw.Close(); name != "" {
			_ = f.watchdog.Remove(name)
		}
	})
}
