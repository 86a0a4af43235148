package pull

import "sync"

// blockChunks makes a block 75 KB: a good size to hash and write at once, and a bit of a word for each chunk.
const blockChunks = 64

// Block is a stretch of a body whose chunks have all arrived.
type Block struct {
	size  int
	bytes [blockChunks * ChunkSize]byte
}

var blocks = sync.Pool{New: func() any { return new(Block) }}

// Bytes is valid until Release.
func (b *Block) Bytes() []byte { return b.bytes[:b.size] }

// Release hands the memory back. It may run beside the reader's methods.
func (b *Block) Release() { blocks.Put(b) }

// An assembly puts chunks in order. It holds only blocks that are begun and not yet taken.
type assembly struct {
	size            int64
	chunks, missing int
	present         []uint64 // a word for each block
	blocks          []*Block
	taken           int // blocks
}

func newAssembly(size int64) assembly {
	chunks := chunksIn(size)
	n := (chunks + blockChunks - 1) / blockChunks
	return assembly{size: size, chunks: chunks, missing: chunks, present: make([]uint64, n), blocks: make([]*Block, n)}
}

func (a *assembly) has(chunk int) bool {
	return a.present[chunk/blockChunks]&(1<<(chunk%blockChunks)) != 0
}

// put reports whether the chunk was new and of the right length.
func (a *assembly) put(chunk int, bytes []byte) bool {
	if a.has(chunk) || int64(len(bytes)) != min(ChunkSize, a.size-int64(chunk)*ChunkSize) {
		return false
	}
	i := chunk / blockChunks
	if a.blocks[i] == nil {
		a.blocks[i] = blocks.Get().(*Block)
		a.blocks[i].size = 0
	}
	a.blocks[i].size += copy(a.blocks[i].bytes[chunk%blockChunks*ChunkSize:], bytes)
	a.present[i] |= 1 << (chunk % blockChunks)
	a.missing--
	return true
}

// ready reports whether the next block is whole.
func (a *assembly) ready() bool {
	const full = blockChunks * ChunkSize
	return a.taken < len(a.blocks) && a.blocks[a.taken] != nil &&
		int64(a.blocks[a.taken].size) == min(full, a.size-int64(a.taken)*full)
}

// Take returns the body's next block, or nil if that is not whole yet.
func (a *assembly) Take() *Block {
	if !a.ready() {
		return nil
	}
	block := a.blocks[a.taken]
	a.blocks[a.taken] = nil
	a.taken++
	return block
}
