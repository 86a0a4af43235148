package spool

import (
	"hash/crc32"
	"sync"

	"driftwood/internal/blob"
	"driftwood/internal/lru"
)

// maxOutlined is the blocks of all outlines: 16 GB of bodies, in 18 MB. Each counts for outlineCost more.
const maxOutlined, outlineCost = 1 << 18, 8

// Outline is what one pass of hashing has learnt of a body. With it the body can be checked for rot, and sent, without another.
type Outline struct {
	size      int64
	sum       blob.Key
	links     []blob.Link
	middles   []blob.Link
	checksums []uint32
}

// NewOutline returns one to which each of the body's blocks must be added.
func NewOutline(key blob.Key, size int64) Outline {
	return Outline{size, key, make([]blob.Link, blob.Blocks(size)), make([]blob.Link, blob.Blocks(size)), make([]uint32, blob.Blocks(size))}
}

// Add notes a block.
func (o *Outline) Add(block blob.Block) {
	i := block.Offset / blockSize
	o.links[i], o.middles[i], o.checksums[i] = block.Link, block.Middle, crc32.Checksum(block.Bytes, castagnoli)
}

// outlines keeps those that were made or used last, by their sums.
type outlines struct {
	mu     sync.Mutex
	recent lru.Cache[blob.Key, *Outline]
}

// Remember keeps a whole outline for LoadToSend. A body of one block is hashed as soon.
func (s *Spool) Remember(o Outline) {
	if len(o.links) > 1 {
		s.outlines.mu.Lock()
		defer s.outlines.mu.Unlock()
		s.outlines.recent.PutWeighted(o.sum, &o, len(o.links)+outlineCost, maxOutlined)
	}
}

func (t *outlines) recall(key blob.Key, size int64) *Outline {
	t.mu.Lock()
	defer t.mu.Unlock()
	if o, known := t.recent.Get(key); known && o.size == size {
		return o
	}
	return nil
}

// Hash must pass before a client sees a body from LoadToSend. For any other it does nothing.
func (b *Body) Hash() error {
	if b.unhashed == nil {
		return nil
	}
	return b.unhashed()
}

func (b *Body) hash() error {
	h := blob.NewHasher()
	if _, err := b.WriteTo(h); err != nil || h.Key() == b.sum {
		return err
	}
	return ErrCorrupt
}
