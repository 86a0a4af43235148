package lookup

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// maxDead bounds the presumed owners that one lookup may pass over.
const maxDead = 12

// A question is what a lookup is to find.
type question struct {
	target ring.ID
	window bool      // the answer should list the keepers from the target on
	search bool      // the target is a member's id, and a neighbour of that member may answer for it
	upkeep bool      // no client waits for it
	ipv6   bool      // the owner should give that address of its own
	dead   []ring.ID // presumed owners that have been passed over
}

func (q question) Write(w *wire.Writer) {
	w.U64(uint64(q.target))
	w.Flags(q.window, q.search, q.upkeep, q.ipv6)
	w.Uvarint(uint64(len(q.dead)))
	for _, id := range q.dead {
		w.U64(uint64(id))
	}
}

func (q *question) Read(r *wire.Reader) {
	q.target = ring.ID(r.U64())
	r.Flags(&q.window, &q.search, &q.upkeep, &q.ipv6)
	for range r.Count(maxDead) {
		q.dead = append(q.dead, ring.ID(r.U64()))
	}
}

func (q *question) passOver(id ring.ID) bool {
	if len(q.dead) == maxDead || slices.Contains(q.dead, id) {
		return false
	}
	q.dead = append(slices.Clip(q.dead), id)
	return true
}

// A query is a question on its way to the owner.
type query struct {
	question
	id      uint64 // random, so that only those on its path can answer it
	attempt uint8
	hops    uint8

	origin       peer.Contact
	originCampus peer.Campus
	// age is about how long ago the lookup began. Clocks differ, so each hop adds its own share.
	age time.Duration
}

// ageUnit fits Patience into a byte.
const ageUnit = 10 * time.Millisecond

// Whoever sends a query can name anybody as its origin, and no hop can tell that from a forwarded one. So a query is
// padded, as QUIC's first packet is, until the two tries of its answer are under peer.Amplification times its size.
func (q query) leastSize() int {
	if q.window {
		return 712
	}
	return 256
}

func (q query) Write(w *wire.Writer) {
	start := len(*w)
	q.question.Write(w)
	w.U64(q.id)
	w.U8(q.attempt)
	w.U8(q.hops)
	w.U64(uint64(q.origin.ID))
	w.Addr(q.origin.Addr)
	w.U16(uint16(q.originCampus))
	w.U8(uint8(q.age / ageUnit))
	*w = append(*w, make([]byte, max(0, start+q.leastSize()-len(*w)))...)
}

func (q *query) Read(padded *wire.Reader) {
	body := padded.Rest()
	r := wire.NewReader(body)
	q.question.Read(r)
	q.id, q.attempt, q.hops = r.U64(), r.U8(), r.U8()
	q.origin = peer.Contact{ID: ring.ID(r.U64()), Addr: r.Addr()}
	q.originCampus, q.age = peer.Campus(r.U16()), time.Duration(r.U8())*ageUnit
	if !r.OK() || len(body) < q.leastSize() || q.origin.ID == 0 || q.hops > maxHops {
		padded.Fail()
	}
}

// identity is the same for two copies of a query that would be handled alike.
func (q query) identity() uint64 { return q.id ^ uint64(q.attempt)<<8 ^ uint64(len(q.dead)) }

// An answer goes straight to a query's origin. With 24 keepers on IPv6 it has 786 bytes.
type answer struct {
	id uint64
	peer.Found
}

func (a answer) Write(w *wire.Writer) {
	w.U64(a.id)
	w.Flags(a.OK, a.Hearsay)
	w.U8(uint8(a.Hops))
	a.Owner.Write(w)
	w.Uvarint(uint64(len(a.Window)))
	for _, keeper := range a.Window {
		keeper.Write(w)
	}
}

func (a *answer) Read(r *wire.Reader) {
	a.id = r.U64()
	r.Flags(&a.OK, &a.Hearsay)
	a.Hops, a.Owner = int(r.U8()), peer.ReadInfo(r)
	for range r.Count(peer.WindowSize) {
		a.Window = append(a.Window, peer.ReadInfo(r))
	}
}
