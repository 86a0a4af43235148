package orders

import (
	"math/bits"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

const (
	kindAsk  = 1
	kindPage = 2

	pageHeader = 1 + 4 + 1 + 3 + 4 + 3 + 1
	// pageRoom holds the largest order, or ten revocations.
	pageRoom      = peer.MaxMessage - pageHeader
	maxPageOrders = pageRoom / len(member.Signature{})
)

// ask says what the asker has, and so asks for the rest.
type ask struct {
	nonce  uint32
	from   int // it has been sent the answerer's orders before this one
	ladder ladder
}

func (a ask) encode() []byte {
	w := wire.Writer{kindAsk}
	w.U32(a.nonce)
	w.Uvarint(uint64(a.from))
	w.Uvarint(uint64(a.ladder.length))
	for _, digest := range a.ladder.rungs {
		w.U32(digest)
	}
	return w
}

func readAsk(r *wire.Reader) (a ask) {
	a.nonce, a.from, a.ladder.length = r.U32(), readIndex(r), readIndex(r)
	for range bits.Len(uint(a.ladder.length)) {
		a.ladder.rungs = append(a.ladder.rungs, r.U32())
	}
	return a
}

// page answers an ask. Between nodes that agree it has no orders.
type page struct {
	nonce    uint32
	informed bool   // the answerer is not itself catching up
	length   int    // of the answerer's book
	digest   uint32 // of all of it
	next     int    // where the next page starts
	orders   []member.Order
}

// fitting counts how many of the first orders one page holds.
func fitting(orders []member.Order) int {
	var w wire.Writer
	for i, o := range orders {
		if o.Write(&w); len(w) > pageRoom {
			return i
		}
	}
	return len(orders)
}

func (p page) encode() []byte {
	w := wire.Writer{kindPage}
	w.U32(p.nonce)
	w.Flags(p.informed)
	w.Uvarint(uint64(p.length))
	w.U32(p.digest)
	w.Uvarint(uint64(p.next))
	w.Uvarint(uint64(len(p.orders)))
	for _, o := range p.orders {
		o.Write(&w)
	}
	return w
}

func readPage(r *wire.Reader) (p page) {
	p.nonce = r.U32()
	r.Flags(&p.informed)
	p.length, p.digest, p.next = readIndex(r), r.U32(), readIndex(r)
	for range r.Count(maxPageOrders) {
		p.orders = append(p.orders, member.ReadOrder(r))
	}
	return p
}

func readIndex(r *wire.Reader) int {
	i := r.Uvarint()
	if i > MaxOrders {
		r.Fail()
		return 0
	}
	return int(i)
}
