package orders

import (
	"bytes"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const (
	kindAsk   = 1
	kindPage  = 2
	kindQuery = 3
	// These four are about lists. Each is a key, but for the sheet itself.
	kindWant     = 4
	kindSheet    = 5
	kindIsWhole  = 6
	kindWhole    = 7
	kindLater    = 8  // "I have that sheet, and no room for it"
	kindProof    = 9  // a sheet, in answer to a query
	kindShortAsk = 10 // an ask that leaves out the orders about members
	kindAbout    = 11 // a memberQuery
	kindNotice   = 12 // an order that shuts its receiver out

	pageHeader = 1 + 4 + 1 + 1 + 1 + 3 + 1
	// pageRoom holds the largest order, or ten revocations.
	pageRoom      = peer.MaxMessage - pageHeader
	maxPageOrders = pageRoom / len(member.Signature{})
	// maxMarks fill a query.
	maxMarks = 100
	// maxMemberMarks fill what the members leave of a memberQuery.
	maxMemberMarks = 8
	// maxHas is as many keys as the three bytes of a page's header count.
	maxHas = 1<<21 - 1
)

// ask says what the asker has, and so asks for the rest.
type ask struct {
	nonce   uint32
	follows bool // it goes on with an exchange, and so is no reason to ask in turn
	tight   bool // the asker has no room for a full page
	ladder  ladder
	isShort bool // see shortcut.go
}

func (a ask) encode() []byte {
	w := wire.Writer{kindAsk}
	if a.isShort {
		w[0] = kindShortAsk
	}
	w.U32(a.nonce)
	w.Flags(a.follows, a.tight)
	w.Uvarint(uint64(len(a.ladder)))
	for i, r := range a.ladder {
		if i == 0 {
			r.high.write(&w)
		}
		r.low.write(&w)
		if w.Uvarint(uint64(r.count)); r.count > 0 {
			w.Raw(r.digest[:])
		}
	}
	return w
}

func readAsk(r *wire.Reader) (a ask) {
	a.nonce = r.U32()
	r.Flags(&a.follows, &a.tight)
	rungs, high := r.Count(maxRungs), readPlace(r)
	for range rungs {
		next := rung{span: span{readPlace(r), high}}
		count := r.Uvarint()
		if count > maxHas || next.low.compare(high) >= 0 {
			r.Fail()
		} else if next.count = int(count); count > 0 {
			r.Fill(next.digest[:])
		}
		a.ladder, high = append(a.ladder, next), next.low
	}
	return a
}

func (p place) write(w *wire.Writer) { w.Bytes(bytes.TrimRight(p[:], "\x00")) }

func readPlace(r *wire.Reader) (p place) {
	copy(p[:], r.Raw(r.Count(len(p))))
	return p
}

// query asks for the takedowns of the keys with one tag.
type query struct {
	nonce  uint32
	tag    tag
	has    []mark // of those that the asker has
	sheets int    // on which it has such keys
}

func (q query) encode() []byte {
	w := wire.Writer{kindQuery}
	w.U32(q.nonce)
	w.Raw(q.tag[:])
	w.Uvarint(uint64(q.sheets))
	writeMarks(&w, q.has)
	return w
}

func readQuery(r *wire.Reader) (q query) {
	q.nonce = r.U32()
	r.Fill(q.tag[:])
	q.sheets = int(min(r.Uvarint(), maxHas))
	q.has = readMarks(r)
	return q
}

// memberQuery asks for the orders about some members.
type memberQuery struct {
	nonce   uint32
	members []ring.ID
	has     []mark
}

func (q memberQuery) encode() []byte {
	w := wire.Writer{kindAbout}
	w.U32(q.nonce)
	w.Uvarint(uint64(len(q.members)))
	for _, id := range q.members {
		w.U64(uint64(id))
	}
	writeMarks(&w, q.has)
	return w
}

func readMemberQuery(r *wire.Reader) (q memberQuery) {
	q.nonce = r.U32()
	for range r.Count(member.MaxNamed) {
		q.members = append(q.members, ring.ID(r.U64()))
	}
	q.has = readMarks(r)
	return q
}

func writeMarks(w *wire.Writer, marks []mark) {
	w.Uvarint(uint64(len(marks)))
	for _, m := range marks {
		w.Raw(m[:])
	}
}

func readMarks(r *wire.Reader) []mark {
	marks := make([]mark, r.Count(maxMarks))
	for i := range marks {
		r.Fill(marks[i][:])
	}
	return marks
}

// page answers an ask or a query. Between nodes that agree it has no orders.
type page struct {
	nonce    uint32
	informed bool // the answerer is not itself catching up
	lacking  bool // it knows of orders that it has yet to fetch
	more     bool // it has left orders out
	crowded  bool // it has many orders about members or knows that it lacks them, and answers short asks
	has      int  // keys taken down, in the answerer's book
	agreed   int  // how many of the first rungs it has just the same
	// rung is the first in which it has an order that the asker lacks, or else the number of rungs.
	// If the asker has none there, these are the highest of them.
	rung   int
	orders []member.Order
	lead   lead // one of the answerer's, or zero. A page with orders has none. For a memberQuery it is the answerer's source.
}

// highest returns as many of the last orders as one page holds, and no more than most.
func highest(orders []member.Order, most int) []member.Order {
	var w wire.Writer
	first := len(orders)
	for ; first > max(0, len(orders)-most); first-- {
		if orders[first-1].Founder != 0 {
			lead{}.write(&w) // the room that it takes
		}
		if orders[first-1].Write(&w); len(w) > pageRoom {
			break
		}
	}
	return orders[first:]
}

func (p page) encode() []byte {
	w := wire.Writer{kindPage}
	w.U32(p.nonce)
	w.Flags(p.informed, p.lacking, p.more, p.crowded)
	w.U8(uint8(p.agreed))
	w.U8(uint8(p.rung))
	w.Uvarint(uint64(len(p.orders)))
	named := p.lead.has > 0 && len(p.orders) == 0
	for _, o := range p.orders {
		if o.Write(&w); o.Founder != 0 { // it takes the place of the lead
			p.lead, named = lead{Contact: peer.Contact{ID: o.Founder}}, true
		}
	}
	if p.has > 0 || named { // most networks have no takedowns
		w.Uvarint(uint64(min(p.has, maxHas)))
	}
	if named {
		p.lead.write(&w)
	}
	return w
}

func (l lead) write(w *wire.Writer) {
	w.U64(uint64(l.ID))
	w.Addr(l.Addr)
	w.Uvarint(uint64(l.has))
}

func readPage(r *wire.Reader) (p page) {
	p.nonce = r.U32()
	r.Flags(&p.informed, &p.lacking, &p.more, &p.crowded)
	p.agreed, p.rung = int(r.U8()), int(r.U8())
	for range r.Count(maxPageOrders) {
		p.orders = append(p.orders, member.ReadOrder(r))
	}
	if r.More() {
		p.has = int(min(r.Uvarint(), maxHas))
	}
	if r.More() {
		p.lead = lead{Contact: peer.Contact{ID: ring.ID(r.U64()), Addr: r.Addr()}, has: int(min(r.Uvarint(), maxHas))}
	}
	for i, o := range p.orders {
		if o.Kind == member.Found {
			p.orders[i].Founder, p.lead = p.lead.ID, lead{}
		}
	}
	return p
}

func encodeKey(kind byte, key blob.Key) []byte { return append([]byte{kind}, key[:]...) }

func readKey(r *wire.Reader) (key blob.Key) {
	r.Fill(key[:])
	return key
}
