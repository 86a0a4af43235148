package lookup

import (
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// maxDead bounds the presumed owners that one lookup may pass over.
const maxDead = 12

// ageUnit fits Patience into a byte.
const ageUnit = 10 * time.Millisecond

// Whoever sends a query can name anybody as its origin, and no hop can tell that from a forwarded one. So a
// query is padded, as QUIC's first packet is, until it pays for three answers to a stranger.
const (
	plainQuerySize, windowQuerySize = 256, 712
	// queryOverhead is the least that the layers below add: IP, UDP, the link, the mux and the gossip's header.
	queryOverhead = 20 + 8 + 25 + 1 + 6
)

// query is a lookup on its way to the owner.
type query struct {
	id      uint64 // random, so that only those on its path can answer it
	attempt uint8
	hops    uint8
	target  ring.ID
	window  bool // the answer should list the keepers from the target on
	relay   bool // the sender cannot be dialled, so the receiver must look up on its behalf

	origin       peer.Contact
	originCampus peer.Campus
	dead         []ring.ID // presumed owners that have been passed over

	// age is about how long ago the lookup began. Clocks differ, so each hop adds its own share.
	age time.Duration
}

func (q *query) write(w *wire.Writer) {
	start := len(*w)
	w.U64(q.id)
	w.U8(q.attempt)
	w.U8(q.hops)
	w.U64(uint64(q.target))
	w.Flags(q.window, q.relay)
	w.U64(uint64(q.origin.ID))
	w.Addr(q.origin.Addr)
	w.U16(uint16(q.originCampus))
	gossip.WriteIDs(w, q.dead)
	w.U8(uint8(q.age / ageUnit))
	*w = append(*w, make([]byte, max(0, start+q.leastSize()-len(*w)))...)
}

func (q *query) leastSize() int {
	if q.window {
		return windowQuerySize
	}
	return plainQuerySize
}

// credit is the IP bytes that the query has paid for, in answers.
func (q *query) credit() int { return peer.Amplification * (q.leastSize() + queryOverhead) }

func readQuery(r *wire.Reader) (q query, ok bool) {
	body := r.Rest()
	r = wire.NewReader(body)
	q.id, q.attempt, q.hops, q.target = r.U64(), r.U8(), r.U8(), ring.ID(r.U64())
	r.Flags(&q.window, &q.relay)
	q.origin = peer.Contact{ID: ring.ID(r.U64()), Addr: r.Addr()}
	q.originCampus = peer.Campus(r.U16())
	q.dead = gossip.ReadIDs(r, maxDead)
	q.age = time.Duration(r.U8()) * ageUnit
	return q, r.OK() && len(body) >= q.leastSize() && q.origin.ID != 0 && q.hops <= maxHops
}

// identity is the same for two copies of a query that would be handled alike.
func (q *query) identity() uint64 { return q.id ^ uint64(q.attempt)<<8 ^ uint64(len(q.dead)) }

// answer goes straight to a query's origin. With 24 keepers on IPv6 it has 785 bytes.
type answer struct {
	id uint64
	peer.Found
}

func (a *answer) write(w *wire.Writer) {
	w.U64(a.id)
	w.U8(uint8(a.Hops))
	a.Owner.Write(w)
	w.Uvarint(uint64(len(a.Window)))
	for _, keeper := range a.Window {
		keeper.Write(w)
	}
}

func readAnswer(r *wire.Reader) (a answer, ok bool) {
	a.id, a.OK, a.Hops, a.Owner = r.U64(), true, int(r.U8()), peer.ReadInfo(r)
	for range r.Count(peer.WindowSize) {
		a.Window = append(a.Window, peer.ReadInfo(r))
	}
	return a, r.OK()
}
