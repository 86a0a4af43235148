package store

import (
	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
)

// Receiver is a Writer for a body that comes as a chain.
type Receiver struct {
	*Writer
	prover  *blob.Prover
	outline spool.Outline
	buffer  *disk.Buffer // has the bytes from the last block's start to the next border
}

// Receive is Create for a body from another node.
func (s *Store) Receive(key blob.Key, size int64) (*Receiver, error) {
	w, err := s.Create(key, size)
	if err != nil {
		return nil, err
	}
	return &Receiver{Writer: w, prover: blob.NewProver(key, size), outline: spool.NewOutline(key, size), buffer: disk.NewBuffer()}, nil
}

// Write takes the next piece. After blob.ErrWrongPiece another may be tried.
func (r *Receiver) Write(piece []byte) (int, error) {
	block, err := r.prover.Prove(piece)
	if err != nil {
		return 0, err
	}
	r.outline.Add(block)
	for rest := block.Bytes; len(rest) > 0 && err == nil; {
		rest, err = r.gather(block.Offset, rest)
	}
	return len(piece), r.store.noteWrite(err)
}

// gather takes the end of some bytes, back to the last border among them, and returns the rest.
func (r *Receiver) gather(offset int64, bytes []byte) ([]byte, error) {
	border := (offset + int64(len(bytes)) - 1) / disk.WriteSize * disk.WriteSize
	if border < offset {
		copy(r.buffer[offset-border:], bytes)
		return nil, nil
	}
	copy(r.buffer[:], bytes[border-offset:])
	n, err := r.file.WriteAt(r.buffer[:min(disk.WriteSize, r.size-border)], border)
	r.written += int64(n)
	if border == 0 {
		r.buffer.Release()
	}
	return bytes[:border-offset], err
}

// Commit returns nil only if all the pieces were proven and written, and file and directory are both synced.
func (r *Receiver) Commit() error {
	if r.written != r.size || !r.prover.Whole() {
		r.Abort()
		return spool.ErrCorrupt
	}
	r.store.spool.Remember(r.outline)
	return r.publish()
}
