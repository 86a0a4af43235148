package blob

import (
	"crypto/sha256"
	"io"
)

// The key proves a chain only from its end. Whoever has been told a body's Proof can instead fetch its Links, which follow
// the chain as one more piece, and then check any step of the body by itself: it must lead from its own link to the next.
//
// A Proof is somebody's word. Steps that match it are the key's only if that is true. So one that does not match
// convicts no source, and one that does is never passed on under the key.

// StepSize is half a block, which takes a quarter of a second at 1 Mbit/s.
const StepSize = BlockSize / 2

// Steps is how many a body has.
func Steps(size int64) int { return int((size + StepSize - 1) / StepSize) }

// Links has the state of SHA-256 at the start of each of a body's steps.
type Links []Link

// Proof is the SHA-256 of a body's Links. The zero Proof is none.
type Proof [sha256.Size]byte

// Bytes is the piece in which they travel.
func (l Links) Bytes() []byte {
	piece := make([]byte, 0, len(l)*LinkSize)
	for _, link := range l {
		piece = append(piece, link[:]...)
	}
	return piece
}

// Proof is that of their body.
func (l Links) Proof() Proof { return sha256.Sum256(l.Bytes()) }

// LinksOf returns a body's key and its links, in one pass of hashing.
func LinksOf(body []byte) (Key, Links) {
	h, links := NewHasher(), make(Links, Steps(int64(len(body))))
	for i := range links {
		links[i] = h.Link()
		_, _ = h.Write(body[i*StepSize : min((i+1)*StepSize, len(body))]) // it never fails
	}
	return h.Key(), links
}

// Digest returns a body's key and its proof.
func Digest(body []byte) (Key, Proof) {
	key, links := LinksOf(body)
	return key, links.Proof()
}

// Cut is some bytes of the piece at a place in a chain. The links have the place after the last.
type Cut struct{ Place, From, To int }

// Claim is what a manifest says of a body.
type Claim struct {
	Key   Key
	Size  int64
	Proof Proof
}

// LinksCut says where the links are.
func (c Claim) LinksCut() Cut { return Cut{Blocks(c.Size), 0, Steps(c.Size) * LinkSize} }

// CutOf says where a step is.
func (c Claim) CutOf(step int) Cut {
	from := LinkSize + step%2*StepSize
	return Cut{Blocks(c.Size) - 1 - step/2, from, from + int(min(c.Size-int64(step)*StepSize, StepSize))}
}

// StepsAt returns the first step of the block at a place in the chain, and the step after its last.
func (c Claim) StepsAt(place int) (first, end int) {
	first = 2 * (Blocks(c.Size) - 1 - place)
	return first, min(first+2, Steps(c.Size))
}

// ParseLinks reports false unless a piece is the links that were claimed.
func (c Claim) ParseLinks(piece []byte) (Links, bool) {
	if len(piece) != c.LinksCut().To || sha256.Sum256(piece) != c.Proof {
		return nil, false
	}
	links := make(Links, Steps(c.Size))
	for i := range links {
		links[i] = Link(piece[i*LinkSize:])
	}
	return links, true
}

// Matches reports whether some bytes are a step, given the links from ParseLinks.
func (c Claim) Matches(links Links, step int, bytes []byte) bool {
	if cut := c.CutOf(step); len(bytes) != cut.To-cut.From {
		return false
	}
	h := NewHasher()
	h.resume(links[step], int64(step)*StepSize)
	_, _ = h.Write(bytes) // it never fails
	if step == len(links)-1 {
		return h.Key() == c.Key
	}
	return h.Link() == links[step+1]
}

// Range is the bytes of a body from one offset up to another.
type Range struct {
	Claim
	From, To int64
}

// Excerpt reads those of a body's steps that have matched a Claim.
type Excerpt interface {
	io.ReaderAt
	io.Closer
}
