package campus

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/wire"
)

// A part is what the callee of a want is asked to be.
type part uint8

const (
	asHome   part = iota // give me a source
	asDeputy             // get it for me: the home has sent me
	asLender             // lend what you have, or are getting: here is your pass. A lab machine needs none for a whole body
	asHolder             // as asHome, and be it if you have a durable copy. No reader of such a hall crosses, so a key may have several

	parts
)

// seats reports whether the callee lists the asker in a hall.
func (p part) seats() bool { return p == asHome || p == asHolder }

const (
	// maxSlots is a link of 10 Gbit/s.
	maxSlots = 200
	// maxBlamed bounds each of a want's lists.
	maxBlamed = 16
	// maxSpares is how many more lenders a referral may name.
	maxSpares = 3
	// maxHeld makes a have fit one datagram.
	maxHeld = 20
)

// lender is what a node says of its link.
type lender struct {
	wired bool
	slots int
}

func (m lender) Write(w *wire.Writer) { w.Flags(m.wired); w.U8(uint8(m.slots)) }
func (m *lender) Read(r *wire.Reader) { r.Flags(&m.wired); m.slots = max(1, int(r.U8())) }

// believed keeps a member that may only read from drawing a hall's readers to itself.
func (m lender) believed(from peer.Identity) lender {
	if !from.MayStore {
		return lender{slots: laptopSlots}
	}
	return m
}

// want asks a machine of the campus for a body.
type want struct {
	key  blob.Key
	part part
	pass fetch.Pass // a lender's own. To a home it is the asker's, or zero if that must not be named
	lender
	proven      int64     // the bytes that the asker has
	served      bool      // it has a source, and says that it is still reading
	crawling    bool      // that source is slow
	behind      bool      // it will be late, and has a holder's offer in hand
	private     bool      // it asks only members that may store
	triedHolder bool      // so the home need not send it to one
	helping     bool      // it reads for others, so nobody is to be enlisted for it
	late        []ring.ID // homes and lenders that have not answered it
	bad         []ring.ID // and those that are of no use to it
}

func (m want) Write(w *wire.Writer) {
	w.Raw(m.key[:])
	w.U8(uint8(m.part))
	w.U64(uint64(m.pass))
	m.lender.Write(w)
	w.Uvarint(uint64(m.proven))
	w.Flags(m.served, m.crawling, m.private, m.triedHolder, m.helping, m.behind)
	writeIDs(w, m.late)
	writeIDs(w, m.bad)
}

func (m *want) Read(r *wire.Reader) {
	r.Fill(m.key[:])
	m.part, m.pass = part(r.U8()), fetch.Pass(r.U64())
	m.lender.Read(r)
	m.proven = fetch.ReadSize(r)
	r.Flags(&m.served, &m.crawling, &m.private, &m.triedHolder, &m.helping, &m.behind)
	m.late, m.bad = readIDs(r), readIDs(r)
}

func writeIDs(w *wire.Writer, ids []ring.ID) {
	ids = ids[:min(len(ids), maxBlamed)]
	w.Uvarint(uint64(len(ids)))
	for _, id := range ids {
		w.U64(uint64(id))
	}
}

func readIDs(r *wire.Reader) (ids []ring.ID) {
	for range r.Count(maxBlamed) {
		ids = append(ids, ring.ID(r.U64()))
	}
	return ids
}

// A verdict is the gist of an answer.
type verdict uint8

const (
	declined  verdict = iota // not from me
	offered                  // take it from me
	referred                 // take it from this lender, or deputy if there is no pass
	elsewhere                // this is a better home
	stay                     // with the source that you have
	cross                    // get it from the ring yourself
	denied                   // the same, but its likely holders do not know it
	missed                   // the same, though this node has tried in vain

	// These answer only a reader that is behind.
	raceAlone  // see whether the holders do better
	raceForAll // the same, for the other readers too
	leave      // they have done so for another

	verdicts
)

// answer is the reply to a want.
type answer struct {
	verdict verdict
	offer   env.Offer
	afar    bool            // the offered body comes from another campus, on the asker's account
	next    fetch.Referral  // whom to ask
	spares  fetch.Referrals // more laptops that have all of it
	doubted bool            // they may have left, and the home is finding out
	swept   bool            // the one that is to cross need ask only the holders
	inLine  bool            // the body is waiting its turn at the campus's uplink
}

// keepsSeat reports whether a home that has given this answer waits to hear how the get ends.
func (m answer) keepsSeat() bool {
	return m.verdict == offered && !isEnclosed(m.offer) || m.verdict == referred || m.verdict == stay || m.verdict == cross || m.verdict >= raceAlone
}

func (m answer) Write(w *wire.Writer) {
	w.U8(uint8(m.verdict))
	switch m.verdict {
	case cross:
		w.Flags(m.swept)
	case stay, raceAlone, raceForAll:
		w.Flags(m.inLine)
	case offered:
		w.Flags(m.afar)
		m.offer.Write(w)
	case referred, elsewhere:
		w.U64(uint64(m.next.ID))
		w.Addr(m.next.Addr)
		w.U64(uint64(m.next.Pass))
		m.spares.Write(w)
		w.Flags(m.doubted)
	}
}

func (m *answer) Read(r *wire.Reader) {
	m.verdict = verdict(r.U8())
	if m.verdict >= verdicts {
		r.Fail()
	}
	switch m.verdict {
	case cross:
		if r.More() {
			r.Flags(&m.swept)
		}
	case stay, raceAlone, raceForAll:
		if r.More() {
			r.Flags(&m.inLine)
		}
	case offered:
		r.Flags(&m.afar)
		m.offer.Read(r)
	case referred, elsewhere:
		m.next.ID, m.next.Addr, m.next.Pass = ring.ID(r.U64()), r.Addr(), fetch.Pass(r.U64())
		m.spares.Read(r)
		r.Flags(&m.doubted)
		lacksAddr := func(to fetch.Referral) bool { return !to.Addr.IsValid() }
		if m.next.ID == 0 || lacksAddr(m.next) || len(m.spares) > maxSpares || slices.ContainsFunc(m.spares, lacksAddr) {
			r.Fail()
		}
	}
}

// have tells a home of bodies that the sender can lend, or has given up on.
type have struct {
	lender
	reading  bool // it is still getting them from the ring, and keeps its seats
	isUpkeep bool // no client has caused it
	outrun   bool // the holders have done better than its source
	bodies   []held
}

type held struct {
	key  blob.Key
	pass fetch.Pass // zero if it has nothing to lend
}

func (m have) Write(w *wire.Writer) {
	m.lender.Write(w)
	w.Flags(m.reading, m.isUpkeep, m.outrun)
	w.Uvarint(uint64(len(m.bodies)))
	for _, body := range m.bodies {
		w.Raw(body.key[:])
		w.U64(uint64(body.pass))
	}
}

func (m *have) Read(r *wire.Reader) {
	m.lender.Read(r)
	r.Flags(&m.reading, &m.isUpkeep, &m.outrun)
	m.bodies = make([]held, r.Count(maxHeld))
	for i := range m.bodies {
		r.Fill(m.bodies[i].key[:])
		m.bodies[i].pass = fetch.Pass(r.U64())
	}
}
