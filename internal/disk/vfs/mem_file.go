package vfs

import (
	"bytes"
	cryptorand "crypto/rand"
	"io"
	"math/rand/v2"
	"syscall"

	"driftwood/internal/host/fileid"
)

type inode struct {
	isDir   bool
	id      fileid.ID // given when first asked for
	data    content   // as running programs see it
	durable content   // as of the last sync
	dirty   []change  // what the next sync will make durable
}

// change writes data at offset, or if there is none sets the file's length to offset.
type change struct {
	offset int64
	data   []byte
}

// content is a file's bytes. They lie in pages, so that a large file is not copied again and again as it grows.
type content struct {
	size  int64
	pages [][]byte
}

const pageSize = 16 << 10

func (f *content) apply(c change) {
	if end := c.offset + int64(len(c.data)); end > f.size || c.data == nil {
		f.resize(end)
	}
	for len(c.data) > 0 {
		n := copy(f.from(c.offset), c.data)
		c = change{c.offset + int64(n), c.data[n:]}
	}
}

func (f *content) resize(size int64) {
	for f.size > size {
		last := len(f.pages) - 1
		kept := max(0, size-int64(last)*pageSize)
		f.pages[last], f.size = f.pages[last][:kept], int64(last)*pageSize+kept
		if kept == 0 {
			f.pages = f.pages[:last]
		}
	}
	for f.size < size {
		if f.size%pageSize == 0 {
			f.pages = append(f.pages, nil)
		}
		last, more := len(f.pages)-1, min(size-f.size, pageSize-f.size%pageSize)
		f.pages[last], f.size = append(f.pages[last], make([]byte, more)...), f.size+more
	}
}

// from returns the bytes from offset to the end of their page.
func (f *content) from(offset int64) []byte { return f.pages[offset/pageSize][offset%pageSize:] }

func (f *content) readAt(p []byte, offset int64) (n int, err error) {
	if offset < 0 {
		return 0, syscall.EINVAL
	}
	for n < len(p) && offset+int64(n) < f.size {
		n += copy(p[n:], f.from(offset+int64(n)))
	}
	if n < len(p) || offset >= f.size {
		err = io.EOF
	}
	return n, err
}

func (f *content) clone() content {
	pages := make([][]byte, len(f.pages))
	for i, page := range f.pages {
		pages[i] = bytes.Clone(page)
	}
	return content{f.size, pages}
}

// afterCrash keeps the unsynced changes up to a random point, which may be in the middle of one.
func (n *inode) afterCrash(random *rand.Rand) *inode {
	data := n.durable.clone()
	if random != nil {
		kept := n.dirty[:random.IntN(len(n.dirty)+1)]
		for i, c := range kept {
			if i == len(kept)-1 && len(c.data) > 0 {
				c.data = c.data[:1+random.IntN(len(c.data))]
			}
			data.apply(c)
		}
	}
	return &inode{isDir: n.isDir, data: data, durable: data.clone()}
}

type memFile struct {
	disk *Mem
	name string
	*inode
}

func (f *memFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.disk.do(OpRead, f.name, func() (err error) {
		n, err = f.data.readAt(p, offset)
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
		if c.offset+int64(len(c.data))-f.data.size > f.disk.free() {
			return syscall.ENOSPC
		}
		f.data.apply(c)
		f.dirty = append(f.dirty, c)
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
			f.durable.apply(c)
		}
		return nil
	})
}

func (f *memFile) Size() (size int64, err error) {
	err = f.disk.do("size", f.name, func() error {
		size = f.data.size
		return nil
	})
	return size, err
}

func (f *memFile) Identity() (fileid.ID, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.id == "" {
		f.id = fileid.ID(cryptorand.Text())
	}
	return f.id, nil
}

func (f *memFile) Close() error { return f.disk.do("close", f.name, func() error { return nil }) }
