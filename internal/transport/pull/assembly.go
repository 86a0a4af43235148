package pull

import (
	"math/bits"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/pool"
)

// pieceChunks is how many datagrams a piece takes. They fit one batch, and the bits of one word.
const pieceChunks = (blob.PieceSize + ChunkSize - 1) / ChunkSize

// A layout cuts a chain into pieces, of which the first may be short, and each piece into chunks, of which the last may be.
// Chunks are numbered through the whole chain, and on through its links, which follow as one more short piece.
type layout struct {
	size           int64
	pieces, chunks int
	shortBy        int // the chunks that the first piece lacks
}

func newLayout(size int64) layout {
	l := layout{size: size, pieces: int((size + blob.PieceSize - 1) / blob.PieceSize)}
	if size > 0 {
		l.shortBy = pieceChunks - l.chunksOf(0)
		l.chunks = l.firstChunk(l.pieces)
	}
	return l
}

func (l layout) pieceOf(chunk int) int    { return (chunk + l.shortBy) / pieceChunks }
func (l layout) firstChunk(piece int) int { return max(piece*pieceChunks-l.shortBy, 0) }
func (l layout) chunksOf(piece int) int   { return (l.lengthOf(piece) + ChunkSize - 1) / ChunkSize }
func (l layout) offsetOf(piece int) int64 { return max(l.size-int64(l.pieces-piece)*blob.PieceSize, 0) }

func (l layout) lengthOf(piece int) int {
	if piece == l.pieces {
		return min(blob.Steps(max(blob.BodySize(l.size), 0))*blob.LinkSize, blob.PieceSize)
	}
	return int(l.offsetOf(piece+1) - l.offsetOf(piece))
}

// chunksIn counts those of a source that has so many pieces.
func (l layout) chunksIn(pieces int) int {
	if pieces == l.pieces {
		return l.chunks + l.chunksOf(pieces)
	}
	return l.firstChunk(pieces)
}

// Piece is one whose chunks have all arrived, from one source.
type Piece struct {
	Cut   blob.Cut // which its bytes are
	skip  int      // the bytes before that in its first chunk
	from  *stream
	size  int
	bytes [blob.PieceSize]byte
}

var piecePool pool.Of[Piece]

// Bytes is valid until Release.
func (p *Piece) Bytes() []byte { return p.bytes[p.skip:][:p.Cut.To-p.Cut.From] }

// Release hands the memory back. It may run beside the reader's methods.
func (p *Piece) Release() {
	p.from, p.size = nil, 0
	piecePool.Put(p)
}

// discard is Release for a piece that is of no use after all. It may be nil.
func (p *Piece) discard() {
	if p != nil {
		p.from.bytes -= int64(p.size)
		p.Release()
	}
}

// A claim is a piece that one source is to send. Two sources' chunks are never mixed, so a wrong piece has one culprit.
type claim struct {
	stream           *stream
	piece            int    // its slot
	first, chunks    int    // its first chunk, and their number
	stripe           int    // how many each check covers, or zero for none
	unasked, missing uint64 // a bit for each chunk. Both are zero once the claim has ended
	lost             uint64 // those that have been lost before
	askedAt          peer.Time
	arrived          *Piece // nil until a chunk has
}

// nextRun takes up to most of the chunks that are still to be asked for.
func (c *claim) nextRun(most int) run {
	first := bits.TrailingZeros64(c.unasked)
	count := min(bits.TrailingZeros64(^(c.unasked >> first)), most)
	if c.stripe > 0 {
		count = min(count, c.stripe-first%c.stripe)
	}
	c.unasked &^= (1<<count - 1) << first
	return run{chunk: c.first + first, count: count}
}

func (c *claim) bit(chunk int) uint64 { return 1 << (chunk - c.first) }

// A slot is where a piece is awaited, and then waits for the caller.
type slot struct {
	claims []*claim
	whole  *Piece
}

// An assembly puts pieces in order. It holds only those that are begun and not yet taken.
type assembly struct {
	layout    // of the slots
	chain     layout
	order     []blob.Cut // what each slot is for, or nil if that is the chain's pieces in turn
	backwards int        // the first place that has not been had, or been brought forward

	slots   []slot
	taken   int   // by the caller
	missing int   // pieces that are not whole
	fresh   int   // the first that was never claimed
	orphans []int // earlier ones that need a new claim, in order
}

func newAssembly(size int64, had int) assembly {
	l := newLayout(size)
	return assembly{layout: l, chain: l, slots: make([]slot, l.pieces), taken: had, fresh: had, missing: l.pieces - had}
}

// claim has a source undertake to send a piece.
func (a *assembly) claim(s *stream, piece int) {
	cut := a.cut(piece)
	all := uint64(1)<<((cut.To-1)/ChunkSize-cut.From/ChunkSize+1) - 1
	c := &claim{stream: s, piece: piece, first: a.chain.firstChunk(cut.Place) + cut.From/ChunkSize, chunks: bits.Len64(all), unasked: all, missing: all}
	a.slots[piece].claims = append(a.slots[piece].claims, c)
	s.claims, s.pending = append(s.claims, c), append(s.pending, c)
	a.fresh, a.orphans = max(a.fresh, piece+1), without(a.orphans, piece)
}

func (a *assembly) claimOf(s *stream, piece int) *claim {
	for _, c := range a.slots[piece].claims {
		if c.stream == s {
			return c
		}
	}
	return nil
}

// release ends a claim.
func (a *assembly) release(c *claim) {
	c.arrived.discard()
	c.arrived, c.unasked, c.missing = nil, 0, 0
	c.stream.claims, c.stream.pending = without(c.stream.claims, c), without(c.stream.pending, c)
	a.slots[c.piece].claims = without(a.slots[c.piece].claims, c)
	a.noteIfOrphan(c.piece)
}

func (a *assembly) noteIfOrphan(piece int) {
	if slot := a.slots[piece]; slot.whole == nil && len(slot.claims) == 0 {
		at, _ := slices.BinarySearch(a.orphans, piece)
		a.orphans = slices.Insert(a.orphans, at, piece)
	}
}

// releaseAll ends a source's claims.
func (a *assembly) releaseAll(s *stream) {
	for len(s.claims) > 0 {
		a.release(s.claims[0])
	}
}

// distrust throws away the whole pieces from a source that the caller has yet to take.
func (a *assembly) distrust(s *stream) {
	for piece := a.taken; piece < a.fresh; piece++ {
		if slot := &a.slots[piece]; slot.whole != nil && slot.whole.from == s {
			slot.whole.discard()
			slot.whole = nil
			a.missing++
			a.noteIfOrphan(piece)
		}
	}
}

// fits reports whether a chunk has the right length.
func (a *assembly) fits(d data) bool {
	place := a.chain.pieceOf(d.chunk)
	left := a.chain.lengthOf(place) - (d.chunk-a.chain.firstChunk(place))*ChunkSize
	return place <= a.chain.pieces && left > 0 && len(d.bytes) == min(ChunkSize, left)
}

// put takes a chunk that fits, and reports whether it was wanted of that source.
func (a *assembly) put(s *stream, d data) (wanted bool) {
	if a.order == nil {
		piece := a.pieceOf(d.chunk)
		return piece < a.pieces && a.fill(a.claimOf(s, piece), d)
	}
	for i := len(s.claims) - 1; i >= 0; i-- { // two cuts may share a chunk, and a claim that is filled leaves the list
		wanted = d.chunk >= s.claims[i].first && a.fill(s.claims[i], d) || wanted
	}
	return wanted
}

// fill reports whether a claim, which may be nil, has lacked a chunk.
func (a *assembly) fill(c *claim, d data) bool {
	if c == nil || c.missing&c.bit(d.chunk) == 0 {
		return false
	}
	s := c.stream
	if c.arrived == nil {
		c.arrived = piecePool.Get()
		c.arrived.from, c.arrived.Cut, c.arrived.skip = s, a.cut(c.piece), a.cut(c.piece).From%ChunkSize
	}
	c.arrived.size += copy(c.arrived.bytes[(d.chunk-c.first)*ChunkSize:], d.bytes)
	s.bytes += int64(len(d.bytes))
	c.missing &^= c.bit(d.chunk)
	c.unasked &= c.missing
	if c.missing == 0 {
		slot := &a.slots[c.piece]
		slot.whole, c.arrived = c.arrived, nil
		a.missing--
		for len(slot.claims) > 0 {
			a.release(slot.claims[0])
		}
	}
	return true
}

// Ready reports whether the next piece is whole.
func (a *assembly) Ready() bool { return a.taken < a.pieces && a.slots[a.taken].whole != nil }

// backedUp reports whether the caller is slower than the sources, so that more pieces would only wait for it.
func (a *assembly) backedUp() bool {
	last := a.taken + mostUntaken
	return last < a.fresh && a.Ready() && a.slots[last].whole != nil
}

// Take returns the chain's next piece, or nil if that is not whole yet.
func (a *assembly) Take() *Piece {
	if !a.Ready() {
		return nil
	}
	piece := a.slots[a.taken].whole
	a.slots[a.taken].whole = nil
	a.taken++
	return piece
}

func without[T comparable](list []T, item T) []T {
	if i := slices.Index(list, item); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}
