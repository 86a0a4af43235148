package vfs

import (
	"bytes"
	"math/rand/v2"
	"syscall"
)

type inode struct {
	isDir   bool
	data    []byte   // as running programs see it
	durable []byte   // as of the last sync
	dirty   []change // what the next sync will make durable
}

// change writes data at offset, or if there is none sets the file's length to offset.
type change struct {
	offset int64
	data   []byte
}

func (c change) applyTo(file []byte) []byte {
	end := int(c.offset) + len(c.data)
	file = append(file, make([]byte, max(0, end-len(file)))...)
	if c.data == nil {
		return file[:end]
	}
	copy(file[c.offset:], c.data)
	return file
}

// afterCrash keeps the unsynced changes up to a random point, which may be in the middle of one.
func (n *inode) afterCrash(random *rand.Rand) *inode {
	data := bytes.Clone(n.durable)
	if random != nil {
		kept := n.dirty[:random.IntN(len(n.dirty)+1)]
		for i, c := range kept {
			if i == len(kept)-1 && len(c.data) > 0 {
				c.data = c.data[:1+random.IntN(len(c.data))]
			}
			data = c.applyTo(data)
		}
	}
	return &inode{isDir: n.isDir, data: data, durable: bytes.Clone(data)}
}

type memFile struct {
	disk *Mem
	name string
	*inode
}

func (f *memFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.disk.do(OpRead, f.name, func() (err error) {
		n, err = bytes.NewReader(f.data).ReadAt(p, offset)
		return err
	})
	return n, err
}

func (f *memFile) WriteAt(p []byte, offset int64) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	if err := f.change(OpWrite, change{offset, bytes.Clone(p)}); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *memFile) Truncate(size int64) error { return f.change("truncate", change{offset: size}) }

func (f *memFile) change(op Op, c change) error {
	return f.disk.do(op, f.name, func() error {
		if c.offset+int64(len(c.data)-len(f.data)) > f.disk.free() {
			return syscall.ENOSPC
		}
		f.data, f.dirty = c.applyTo(f.data), append(f.dirty, c)
		return nil
	})
}

// Sync forgets the dirty writes even when it fails, as Linux does: trying again proves nothing.
func (f *memFile) Sync() error {
	f.disk.mu.Lock()
	dirty := f.dirty
	f.dirty = nil
	f.disk.mu.Unlock()
	return f.disk.do(OpSync, f.name, func() error {
		for _, c := range dirty {
			f.durable = c.applyTo(f.durable)
		}
		return nil
	})
}

func (f *memFile) Size() (size int64, err error) {
	err = f.disk.do("size", f.name, func() error {
		size = int64(len(f.data))
		return nil
	})
	return size, err
}

func (f *memFile) Close() error { return f.disk.do("close", f.name, func() error { return nil }) }
