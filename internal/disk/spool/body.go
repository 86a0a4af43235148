package spool

import (
	"hash/crc32"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
)

// Body is a whole blob that has been hashed. Any number of goroutines may read it until Close.
type Body struct {
	spool *Spool
	Outline
	unhashed func() error // nil unless only its checksums have been compared. It hashes the body, once
	missing  atomic.Int64 // how much of its start has yet to come: see Arrival

	// A ReadAt may outlive its caller's use of the body: http.ServeContent leaves one behind.
	closing sync.RWMutex
	closed  bool

	lending   sync.Mutex
	borrowers int
	sharers   int // those of them that may be anybody

	pages    [][]byte
	pageSize int64
	inMemory int64 // taken from the spool's budget

	file    *file  // nil if the body is in memory
	ownFile string // its name, unless it is the store's or the cache's
	onDisk  int64  // taken from the spool's budget
}

// Size is the length in bytes.
func (b *Body) Size() int64 { return b.size }

// InMemory reports whether reading it waits for no disk.
func (b *Body) InMemory() bool { return b.file == nil }

// Sum is the SHA-256 of the bytes. For a note, that is not its key.
func (b *Body) Sum() blob.Key { return b.sum }

// Lend notes that a client holds the body until giveBack, which is for as long as it likes. It fails with ErrBusy.
func (b *Body) Lend() (giveBack func(), err error) {
	if b.file == nil {
		return func() {}, nil
	}
	b.lending.Lock()
	defer b.lending.Unlock()
	if b.borrowers == 0 && !b.spool.lent.take(1) {
		return nil, ErrBusy
	}
	b.borrowers++
	return func() {
		b.lending.Lock()
		defer b.lending.Unlock()
		if b.borrowers--; b.borrowers == 0 {
			b.spool.lent.give(1)
		}
	}, nil
}

// LendToAnybody is Lend for a client that may be another login. It fails sooner.
func (b *Body) LendToAnybody() (giveBack func(), err error) {
	if b.file == nil {
		return func() {}, nil
	}
	if !b.share() {
		return nil, ErrBusy
	}
	endLoan, err := b.Lend()
	if err != nil {
		b.unshare()
		return nil, err
	}
	return func() {
		endLoan()
		b.unshare()
	}, nil
}

func (b *Body) share() bool {
	b.lending.Lock()
	defer b.lending.Unlock()
	if b.sharers == 0 {
		if !b.spool.shared.take(1) {
			return false
		}
		if !b.spool.sharedDisk.take(b.onDisk) {
			b.spool.shared.give(1)
			return false
		}
	}
	b.sharers++
	return true
}

func (b *Body) unshare() {
	b.lending.Lock()
	defer b.lending.Unlock()
	if b.sharers--; b.sharers == 0 {
		b.spool.shared.give(1)
		b.spool.sharedDisk.give(b.onDisk)
	}
}

// Close gives the body's room back. Call it once.
func (b *Body) Close() error {
	b.closing.Lock()
	defer b.closing.Unlock()
	b.closed = true
	b.freeMemory()
	b.spool.disk.give(b.onDisk)
	if b.file != nil {
		b.spool.files.give(1)
		b.file.discard(b.ownFile)
	}
	return nil
}

// ReadAt returns ErrCorrupt in place of any byte that has changed since it was hashed.
// A body in a file is read in whole blocks, so smaller reads cost as much.
func (b *Body) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < b.missing.Load() {
		return 0, fs.ErrInvalid
	}
	b.closing.RLock()
	defer b.closing.RUnlock()
	if b.closed {
		return 0, fs.ErrClosed
	}
	var scratch *[blockSize]byte
	if b.file != nil {
		scratch = blockPool.Get()
		defer blockPool.Put(scratch)
	}
	for n < len(p) {
		at := offset + int64(n)
		if at >= b.size {
			return n, io.EOF
		}
		bytes, err := b.bytesAt(at, scratch)
		if err != nil {
			return n, err
		}
		n += copy(p[n:], bytes)
	}
	return n, nil
}

// WriteTo writes the whole body, straight from its pages.
func (b *Body) WriteTo(w io.Writer) (total int64, err error) {
	scratch := blockPool.Get()
	defer blockPool.Put(scratch)
	for total < b.size {
		bytes, err := b.bytesAt(total, scratch)
		if err != nil {
			return total, err
		}
		n, err := w.Write(bytes)
		if total += int64(n); err != nil {
			return total, err
		}
	}
	return total, nil
}

// Save is WriteTo for a file.
func (b *Body) Save(w io.Writer) (int64, error) {
	if b.InMemory() {
		return b.WriteTo(w)
	}
	buffer := disk.NewBuffer()
	defer buffer.Release()
	return io.CopyBuffer(w, io.NewSectionReader(b, 0, b.size), buffer[:])
}

// bytesAt returns those from an offset to the end of their page or block.
func (b *Body) bytesAt(offset int64, scratch *[blockSize]byte) ([]byte, error) {
	if b.file == nil {
		return b.View(offset), nil
	}
	index := offset / blockSize
	block := scratch[:min(blockSize, b.size-index*blockSize)]
	if err := b.file.read(block, index*blockSize); err != nil {
		return nil, err
	}
	if crc32.Checksum(block, castagnoli) != b.checksums[index] {
		return nil, ErrCorrupt
	}
	return block[offset%blockSize:], nil
}

// claimWhole is claimMemory for all of a body.
func (b *Body) claimWhole(size, most int64) bool {
	claimed := b.claimMemory(memoryFor(size), most)
	if claimed {
		b.pageSize = pageSizeFor(size)
	}
	return claimed
}

func (b *Body) claimMemory(bytes, most int64) bool {
	if b.inMemory+bytes > most || !b.spool.memory.take(bytes) {
		return false
	}
	b.inMemory += bytes
	return true
}

func (b *Body) freeMemory() {
	for _, page := range b.pages {
		recycle(page)
	}
	b.spool.memory.give(b.inMemory)
	b.pages, b.inMemory = nil, 0
}
