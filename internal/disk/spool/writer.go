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
	page     []byte   // the one being filled
}

// Write takes the next bytes.
func (w *Writer) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		room, err := w.room()
		if err != nil {
			return len(p) - len(rest), err
		}
		n := copy(room, rest)
		w.page, rest = w.page[:len(w.page)+n], rest[n:]
		if w.body.size+int64(len(w.page)) > w.limit() {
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
		w.page, total = w.page[:len(w.page)+n], total+int64(n)
		switch {
		case w.body.size+int64(len(w.page)) > w.limit():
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
	recycle(w.page)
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
		recycle(w.page)
		w.body = nil
	}
}

func (w *Writer) limit() int64 {
	if w.expected == UnknownSize {
		return blob.MaxSize
	}
	return w.expected
}

// room is the unfilled part of the current page, and never empty.
func (w *Writer) room() ([]byte, error) {
	if len(w.page) == cap(w.page) {
		if err := w.seal(); err != nil {
			return nil, err
		}
	}
	if w.page == nil {
		w.page = newPage(min(w.body.pageSize, w.limit()-w.body.size))
	}
	return w.page[len(w.page):cap(w.page)], nil
}

// seal adds the current page to the body.
func (w *Writer) seal() error {
	b, page := w.body, w.page
	if len(page) == 0 {
		return nil
	}
	if b.file == nil && w.expected == UnknownSize && !b.claimMemory(blockSize, maxUnsized) {
		if err := w.spill(); err != nil {
			return err
		}
	}
	offset := b.size
	w.digest(page)
	if b.file == nil {
		b.pages, w.page = append(b.pages, page), nil
		return nil
	}
	w.page = page[:0]
	return w.toFile(page, offset)
}

// digest adds bytes to the hash and the outline.
func (w *Writer) digest(bytes []byte) {
	for b := w.body; len(bytes) > 0; {
		if b.size%blockSize == 0 {
			b.links, b.middles, b.checksums = append(b.links, w.hasher.Link()), append(b.middles, blob.Link{}), append(b.checksums, 0)
		} else if b.size%blob.StepSize == 0 {
			b.middles[len(b.middles)-1] = w.hasher.Link()
		}
		part := bytes[:min(len(bytes), int(blob.StepSize-b.size%blob.StepSize))]
		if w.known == nil {
			w.hasher.Write(part)
		}
		checksum := &b.checksums[b.size/blockSize]
		*checksum = crc32.Update(*checksum, castagnoli, part)
		b.size, bytes = b.size+int64(len(part)), bytes[len(part):]
	}
}

// spill moves the body so far out of memory.
func (w *Writer) spill() error {
	b := w.body
	if err := b.spool.createFile(b, w.limit()); err != nil {
		return err
	}
	defer b.freeMemory()
	for i, page := range b.pages {
		if err := w.toFile(page, int64(i)*b.pageSize); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) toFile(block []byte, offset int64) error {
	if w.body.ownFile == "" {
		return nil
	}
	return w.body.file.write(block, offset)
}
