package disk

import "driftwood/internal/pool"

// WriteSize is how much of a body is written at once. Linux takes aligned writes of this size for half the processor time of a block's.
const WriteSize = 256 << 10

// Buffer holds one write.
type Buffer [WriteSize]byte

var buffers pool.Of[Buffer]

// NewBuffer returns one with anything in it.
func NewBuffer() *Buffer { return buffers.Get() }

// Release hands it on to the next user.
func (b *Buffer) Release() { buffers.Put(b) }
