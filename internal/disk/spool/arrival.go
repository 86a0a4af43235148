package spool

import (
	"io"

	"driftwood/internal/blob"
)

// Arrival fills a Body from its chain. The pieces that are proven can be read meanwhile, with ReadChainAt.
// One goroutine at a time may write. The Body must be closed, whole or not.
type Arrival struct {
	*Body
	prover *blob.Prover
}

// Expect makes room for a body that will come as a chain.
func (s *Spool) Expect(key blob.Key, size int64) (*Arrival, error) {
	w, err := s.Create(size)
	if err != nil {
		return nil, err
	}
	b := w.body
	b.Outline = NewOutline(key, size)
	b.missing.Store(size)
	if b.file == nil {
		b.pages = make([][]byte, (size+b.pageSize-1)/b.pageSize)
	}
	return &Arrival{b, blob.NewProver(key, size)}, nil
}

// Write takes the next piece. After blob.ErrWrongPiece another may be tried, but after any other error the body is lost.
func (a *Arrival) Write(piece []byte) (int, error) {
	block, err := a.prover.Prove(piece)
	if err != nil {
		return 0, err
	}
	a.Add(block)
	a.sum = a.prover.Sum()
	if a.file == nil {
		a.place(block.Bytes, block.Offset)
	} else {
		err = a.file.write(block.Bytes, block.Offset)
	}
	if err != nil {
		return 0, err
	}
	a.missing.Store(block.Offset)
	if a.Whole() {
		a.spool.Remember(a.Outline)
	}
	return len(piece), nil
}

// Whole reports whether the Body is the key's, and can be read like any other.
func (a *Arrival) Whole() bool { return a.prover.Whole() && a.missing.Load() == 0 }

// Proven is how many of the bytes are there.
func (b *Body) Proven() int64 { return b.size - b.missing.Load() }

// ReadChainAt is ReadAt for the body's chain.
func (b *Body) ReadChainAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) && err == nil {
		left := blob.ChainSize(b.size) - offset - int64(n)
		index := (left - 1) / blob.PieceSize
		if offset < 0 || left <= 0 || index*blockSize < b.missing.Load() {
			return n, io.EOF
		}
		end := min(b.size, (index+1)*blockSize)
		from := end - (left - index*blob.PieceSize) // as if the link lay just before its block
		if ofLink := index*blockSize - from; ofLink > 0 {
			n += copy(p[n:], b.links[index][blob.LinkSize-ofLink:])
			continue
		}
		var read int
		read, err = b.ReadAt(p[n:min(len(p), n+int(end-from))], from)
		n += read
	}
	return n, err
}
