package spool

import (
	"hash/crc32"
	"sync"

	"driftwood/internal/blob"
)

// maxOutlined is the blocks of one generation of outlines: 8 GB of bodies, in 5 MB. Each counts for outlineCost more.
const maxOutlined, outlineCost = 1 << 17, 6

// Outline is what one pass of hashing has learnt of a body. With it the body can be checked for rot, and sent, without another.
type Outline struct {
	size      int64
	sum       blob.Key
	links     []blob.Link
	checksums []uint32
}

// NewOutline returns one to which each of the body's blocks must be added.
func NewOutline(key blob.Key, size int64) Outline {
	return Outline{size, key, make([]blob.Link, blob.Blocks(size)), make([]uint32, blob.Blocks(size))}
}

// Add notes a block.
func (o *Outline) Add(block blob.Block) {
	i := block.Offset / blockSize
	o.links[i], o.checksums[i] = block.Link, crc32.Checksum(block.Bytes, castagnoli)
}

// outlines keeps those that were made or used last, by their sums.
type outlines struct {
	mu         sync.Mutex
	young, old map[blob.Key]*Outline
	blocks     int // of the young
}

// Remember keeps a whole outline for LoadToSend. A body of one block is hashed as soon.
func (s *Spool) Remember(o Outline) {
	if len(o.links) > 1 {
		s.outlines.mu.Lock()
		defer s.outlines.mu.Unlock()
		s.outlines.add(&o)
	}
}

func (t *outlines) add(o *Outline) {
	if t.young[o.sum] != nil {
		return
	}
	if t.young == nil || t.blocks > maxOutlined {
		t.young, t.old, t.blocks = map[blob.Key]*Outline{}, t.young, 0
	}
	t.young[o.sum] = o
	t.blocks += len(o.links) + outlineCost
}

func (t *outlines) recall(key blob.Key, size int64) *Outline {
	t.mu.Lock()
	defer t.mu.Unlock()
	o := t.young[key]
	if o == nil {
		o = t.old[key]
	}
	if o == nil || o.size != size {
		return nil
	}
	t.add(o)
	return o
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
