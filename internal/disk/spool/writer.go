package spool

import (
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"driftwood/internal/blob"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Writer takes in a body and hashes it. End it with Finish, FinishAs or Abort.
type Writer struct {
	body     *Body
	hasher   *blob.Hasher
	expected int64
	known    *Outline // if set, it stands in for the hash
	block    []byte   // the one being filled
}

// Write takes the next bytes.
func (w *Writer) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		room, err := w.room()
		if err != nil {
			return len(p) - len(rest), err
		}
		n := copy(room, rest)
		w.block, rest = w.block[:len(w.block)+n], rest[n:]
		if w.body.size+int64(len(w.block)) > w.limit() {
			return len(p) - len(rest), ErrTooLarge
		}
	}
	return len(p), nil
}

// ReadFrom reads straight into the body's blocks.
func (w *Writer) ReadFrom(r io.Reader) (total int64, err error) {
	for {
		room, err := w.room()
		if err != nil {
			return total, err
		}
		n, err := r.Read(room)
		w.block, total = w.block[:len(w.block)+n], total+int64(n)
		switch {
		case w.body.size+int64(len(w.block)) > w.limit():
			return total, ErrTooLarge
		case err == io.EOF:
			return total, nil
		case err != nil:
			return total, err
		}
	}
}

// Finish returns the body under the SHA-256 of its bytes.
func (w *Writer) Finish() (*Body, error) {
	err := w.seal()
	if err == nil && w.expected != UnknownSize && w.body.size != w.expected {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		w.Abort()
		return nil, err
	}
	body := w.body
	body.sum, w.body = w.hasher.Key(), nil
	recycle(w.block)
	if w.known == nil {
		body.spool.Remember(body.Outline)
	}
	return body, nil
}

// FinishAs returns the body if it may be stored under key, else ErrCorrupt.
func (w *Writer) FinishAs(key blob.Key) (*Body, error) {
	body, err := w.Finish()
	if err == nil && !w.matches(body, key) {
		body.Close()
		return nil, ErrCorrupt
	}
	if err == io.ErrUnexpectedEOF {
		return nil, ErrCorrupt
	}
	return body, err
}

func (w *Writer) matches(b *Body, key blob.Key) bool {
	if w.known == nil {
		return w.hasher.Matches(key)
	}
	same := slices.Equal(b.checksums, w.known.checksums)
	b.Outline, b.unhashed = *w.known, sync.OnceValue(b.hash)
	return same
}

// Abort gives the room back. After Finish it does nothing.
func (w *Writer) Abort() {
	if w.body != nil {
		w.body.Close()
		recycle(w.block)
		w.body = nil
	}
}

func (w *Writer) limit() int64 {
	if w.expected == UnknownSize {
		return blob.MaxSize
	}
	return w.expected
}

// room is the unfilled part of the current block, and never empty.
func (w *Writer) room() ([]byte, error) {
	if len(w.block) == blockSize {
		if err := w.seal(); err != nil {
			return nil, err
		}
	}
	if w.block == nil {
		w.block = newBlock(w.limit() - w.body.size)
	}
	return w.block[len(w.block):cap(w.block)], nil
}

// seal hashes the current block and adds it to the body.
func (w *Writer) seal() error {
	b, block := w.body, w.block
	if len(block) == 0 {
		return nil
	}
	if b.file == nil && w.expected == UnknownSize && !b.claimMemory(blockSize, maxInMemory) {
		if err := w.spill(); err != nil {
			return err
		}
	}
	if w.known == nil {
		b.links = append(b.links, w.hasher.Link())
		w.hasher.Write(block)
	}
	b.checksums = append(b.checksums, crc32.Checksum(block, castagnoli))
	b.size += int64(len(block))
	if b.file == nil {
		b.blocks, w.block = append(b.blocks, block), nil
		return nil
	}
	w.block = block[:0]
	return w.toFile(len(b.checksums)-1, block)
}

// spill moves the body so far out of memory.
func (w *Writer) spill() error {
	b := w.body
	if err := b.spool.createFile(b, w.limit()); err != nil {
		return err
	}
	defer b.freeMemory()
	for i, block := range b.blocks {
		if err := w.toFile(i, block); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) toFile(index int, block []byte) error {
	if w.body.ownFile == "" {
		return nil
	}
	return w.body.file.write(block, int64(index)*blockSize)
}

// newBlock is empty. If few bytes are left it is small, with a spare byte in which an overrun shows.
func newBlock(left int64) []byte {
	if left < blockSize/4 {
		return make([]byte, 0, left+1)
	}
	return blockPool.Get().(*[blockSize]byte)[:0]
}

func recycle(block []byte) {
	if cap(block) == blockSize {
		blockPool.Put((*[blockSize]byte)(block[:blockSize]))
	}
}
