package disk

import "sync"

// WriteSize is how much of a body is written at once. Linux takes aligned writes of this size for half the processor time of a block's.
const WriteSize = 256 << 10

// Buffer holds one write.
type Buffer [WriteSize]byte

var buffers = sync.Pool{New: func() any { return new(Buffer) }}

// NewBuffer returns one with anything in it.
func NewBuffer() *Buffer { return buffers.Get().(*Buffer) }

// Release hands it on to the next user.
func (b *Buffer) Release() { buffers.Put(b) }
