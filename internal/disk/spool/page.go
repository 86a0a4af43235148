package spool

import (
	"driftwood/internal/disk"
	"driftwood/internal/pool"
)

// A body in memory lies in pages, which are read and written without another copy. They are blocks,
// or from leastLarge bytes up as large as the system takes most cheaply. Its last page may be smaller.
const leastLarge = 2 * disk.WriteSize

var blockPool pool.Of[[blockSize]byte]

func pageSizeFor(size int64) int64 {
	if size >= leastLarge {
		return disk.WriteSize
	}
	return blockSize
}

// memoryFor is what a body of known size takes.
func memoryFor(size int64) int64 {
	last := size % pageSizeFor(size)
	return size - last + pageFor(last)
}

// Memory is what the body takes, or would take, in memory.
func (b *Body) Memory() int64 { return memoryFor(b.size) }

// pageFor is the size of the least page that holds so many bytes.
func pageFor(bytes int64) int64 {
	switch {
	case bytes < blockSize/4:
		return bytes
	case bytes <= blockSize:
		return blockSize
	}
	return disk.WriteSize
}

// newPage is empty. A small one has a spare byte, in which an overrun shows.
func newPage(bytes int64) []byte {
	switch pageFor(bytes) {
	case blockSize:
		return blockPool.Get()[:0]
	case disk.WriteSize:
		return disk.NewBuffer()[:0]
	}
	return make([]byte, 0, bytes+1)
}

func recycle(page []byte) {
	switch page = page[:cap(page)]; len(page) {
	case blockSize:
		blockPool.Put((*[blockSize]byte)(page))
	case disk.WriteSize:
		(*disk.Buffer)(page).Release()
	}
}

// View returns the bytes from an offset to the end of their page, which are valid until Close and must not be changed.
// It returns none if they are not in memory.
func (b *Body) View(offset int64) []byte {
	if b.file != nil || offset < b.missing.Load() || offset >= b.size {
		return nil
	}
	return b.pages[offset/b.pageSize][offset%b.pageSize:]
}

// place copies bytes into the pages of a body that is arriving.
func (b *Body) place(bytes []byte, offset int64) {
	for len(bytes) > 0 {
		i := offset / b.pageSize
		if b.pages[i] == nil {
			length := min(b.pageSize, b.size-i*b.pageSize)
			b.pages[i] = newPage(length)[:length]
		}
		n := copy(b.pages[i][offset%b.pageSize:], bytes)
		bytes, offset = bytes[n:], offset+int64(n)
	}
}
