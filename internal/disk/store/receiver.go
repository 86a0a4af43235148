package store

import (
	"driftwood/internal/blob"
	"driftwood/internal/disk/spool"
)

// Receiver is a Writer for a body that comes as a chain.
type Receiver struct {
	*Writer
	prover  *blob.Prover
	outline spool.Outline
}

// Receive is Create for a body from another node.
func (s *Store) Receive(key blob.Key, size int64) (*Receiver, error) {
	w, err := s.Create(key, size)
	if err != nil {
		return nil, err
	}
	return &Receiver{w, blob.NewProver(key, size), spool.NewOutline(key, size)}, nil
}

// Write takes the next piece. After blob.ErrWrongPiece another may be tried.
func (r *Receiver) Write(piece []byte) (int, error) {
	block, err := r.prover.Prove(piece)
	if err != nil {
		return 0, err
	}
	r.outline.Add(block)
	n, err := r.file.WriteAt(block.Bytes, block.Offset)
	r.written += int64(n)
	return blob.LinkSize + n, r.store.noteWrite(err)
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
