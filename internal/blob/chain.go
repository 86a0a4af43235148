package blob

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
)

// A body travels as a chain: its blocks from the last to the first, each after its link, which is the state
// that SHA-256 is in when it comes to that block. The last block must lead from its link to the key, and that proves
// the block, the size and the link. The block before it must lead to that link, and so on back to the start.
//
// So each block is proven as it arrives, by the key alone and with one pass of hashing. To forge one takes
// a collision in SHA-256's compression function, on whose absence the hash itself rests.
const (
	// BlockSize is whole pages of a disk, and with its link fits the datagrams that one system call can send.
	BlockSize = 60 << 10
	// LinkSize is that of SHA-256's state.
	LinkSize = sha256.Size
	// PieceSize is a link and its block. A chain's first piece may be shorter.
	PieceSize = LinkSize + BlockSize
	// MaxChainSize is that of the largest blob.
	MaxChainSize = MaxSize + (MaxSize+BlockSize-1)/BlockSize*LinkSize
)

// Link is the state of SHA-256 at the start of a block.
type Link [LinkSize]byte

// ErrWrongPiece means that some bytes are not the next piece of a key's chain.
var ErrWrongPiece = errors.New("a block does not match its key")

// Blocks is how many a body has.
func Blocks(size int64) int { return int((size + BlockSize - 1) / BlockSize) }

// ChainSize is the length of a body's chain.
func ChainSize(size int64) int64 { return size + int64(Blocks(size))*LinkSize }

// BodySize is how much of a body there is in whole pieces of that length together.
func BodySize(chainSize int64) int64 {
	return chainSize - (chainSize+PieceSize-1)/PieceSize*LinkSize
}

// sha is a SHA-256 whose state can be read and set, as package crypto/sha256 promises.
type sha interface {
	hash.Hash
	AppendBinary([]byte) ([]byte, error)
	UnmarshalBinary([]byte) error
}

// A saved state is a mark, the link, the bytes that wait to be compressed, and the length so far. Go keeps that form readable.
const linkAt, lengthAt, stateSize = 4, linkAt + LinkSize + sha256.BlockSize, lengthAt + 8

// Link is that of the next step. It means nothing unless the bytes so far are whole steps.
func (h *Hasher) Link() Link {
	state, _ := h.sum.AppendBinary(h.state[:0]) // it never fails
	return Link(state[linkAt:])
}

// resume has the hasher go on from a block's link, as if it had seen all that lies before.
func (h *Hasher) resume(link Link, offset int64) {
	h.sum.Reset()
	state, _ := h.sum.AppendBinary(h.state[:0])
	copy(state[linkAt:], link[:])
	binary.BigEndian.PutUint64(state[lengthAt:], uint64(offset))
	_ = h.sum.UnmarshalBinary(state) // it checks only the mark and the length
	h.head, h.size = h.head[:0], offset
}

// firstLink is where SHA-256 starts.
var firstLink = NewHasher().Link()

// Block is a part of a body that has been proven.
type Block struct {
	Offset int64
	Link   Link
	Middle Link // at the start of its second step, if it has one
	Bytes  []byte
}

// Prover checks a chain piece by piece.
type Prover struct {
	key        Key
	size, left int64
	next       Link // where the next block must lead
	sum        Key
	hasher     *Hasher
}

// NewProver takes the size on trust, until the first piece.
func NewProver(key Key, size int64) *Prover {
	return &Prover{key: key, size: size, left: size, sum: key, hasher: NewHasher()}
}

// Prove returns the block in the next piece. After ErrWrongPiece, another may be tried in its place.
func (p *Prover) Prove(piece []byte) (Block, error) {
	offset := (p.left - 1) / BlockSize * BlockSize
	if p.left == 0 || int64(len(piece)) != LinkSize+p.left-offset {
		return Block{}, ErrWrongPiece
	}
	block := Block{Offset: offset, Link: Link(piece), Bytes: piece[LinkSize:]}
	if offset == 0 && block.Link != firstLink {
		return Block{}, ErrWrongPiece
	}
	p.hasher.resume(block.Link, offset)
	middle := min(len(block.Bytes), StepSize)
	_, _ = p.hasher.Write(block.Bytes[:middle]) // it never fails
	block.Middle = p.hasher.Link()
	_, _ = p.hasher.Write(block.Bytes[middle:])
	switch last := p.left == p.size; {
	case last && p.hasher.Matches(p.key):
		p.sum = p.hasher.Key()
	case last || p.hasher.Link() != p.next:
		return Block{}, ErrWrongPiece
	}
	p.left, p.next = offset, block.Link
	return block, nil
}

// Whole reports whether all of the key's body has been proven.
func (p *Prover) Whole() bool { return p.left == 0 && (p.size > 0 || p.key == KeyOf(nil)) }

// Sum is the SHA-256 of a whole body. For a note, that is not its key.
func (p *Prover) Sum() Key { return p.sum }

// Pieces is the chain of a body that is in memory.
func Pieces(body []byte) [][]byte {
	pieces, h := make([][]byte, Blocks(int64(len(body)))), NewHasher()
	for i := range pieces {
		link, block := h.Link(), body[i*BlockSize:min((i+1)*BlockSize, len(body))]
		pieces[len(pieces)-1-i] = append(link[:], block...)
		h.Write(block)
	}
	return pieces
}
