package fetch

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/wire"
)

// Parts is what fetching works with.
type Parts struct {
	*env.Env
	Inventory *inventory.Inventory
	Index     *keyindex.Index
	Directory *directory.Directory
	// Private keeps this node from offering what it has read to anybody, and from asking other readers.
	Private bool
}

// Fetcher is one node's side of all fetches, its own and others'.
type Fetcher struct {
	Parts
	// Lent, if set, is told of each node that has been offered a body on its pass.
	Lent func(now peer.Time, key blob.Key, to ring.ID)

	secret  []byte
	strikes map[ring.ID]strike
	readers readers
}

// New begins to serve.
func New(parts Parts) *Fetcher {
	n := &Fetcher{Parts: parts, strikes: map[ring.ID]strike{}, readers: readers{}}
	n.secret = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.Rand.Uint64()), n.Rand.Uint64())
	for _, kind := range []rpc.Kind{rpc.Ask, rpc.Borrow} {
		rpc.Handle(n.Calls, kind, func(now peer.Time, from peer.Identity, q Question, respond rpc.Respond) {
			n.Answer(now, from, q, func(now peer.Time, a Answer) { respond(now, a) })
		})
	}
	rpc.Handle(n.Calls, rpc.Suspect, n.serveSuspect)
	return n
}

func (n *Fetcher) serveSuspect(now peer.Time, from peer.Identity, m rpc.Key, respond rpc.Respond) {
	respond(now, rpc.Raw{}) // at once, or the wait would tell what is in the cache
	if key := blob.Key(m); n.Budget.Grant(now, from.ID, budget.Suspicions, 1) {
		held := n.Inventory.Has(key)
		n.Inventory.CheckForPeer(now, key, func(now peer.Time, _ bool) {
			if held && !n.Inventory.Has(key) { // it was right
				n.Budget.Charge(now, from.ID, budget.Suspicions, -1)
			}
		})
	}
}

// Pass lets its bearer fetch one blob from a node that has no durable copy: from a reader's cache, or from
// its publisher. Without one, nobody can probe what a node has read. Zero is none.
type Pass uint64

// PassFor makes this node's pass for a blob.
func (n *Fetcher) PassFor(key blob.Key) Pass {
	mac := hmac.New(sha256.New, n.secret)
	mac.Write(key[:])
	return Pass(binary.BigEndian.Uint64(mac.Sum(nil)) | 1)
}

// Answer gives what this node has to say to one that wants a body: an offer, or else who holds it.
// A node that may have missed the blob's takedown first tries to find out, and offers nothing if it cannot.
func (n *Fetcher) Answer(now peer.Time, from peer.Identity, q Question, done func(peer.Time, Answer)) {
	const patience, poll = 2 * time.Second, 25 * time.Millisecond
	offers := n.Inventory.Has(q.Key) || q.pass != 0 && q.pass == n.PassFor(q.Key)
	if !offers || n.InformedOf == nil || n.InformedOf(now, q.Key) {
		done(now, n.answer(now, from, q, offers))
		return
	}
	limit := now + patience
	var look func(peer.Time)
	look = func(now peer.Time) {
		if informed := n.InformedOf(now, q.Key); informed || now >= limit {
			done(now, n.answer(now, from, q, informed))
		} else {
			n.Alarms.Set(now+poll, look)
		}
	}
	look(now)
}

func (n *Fetcher) answer(now peer.Time, from peer.Identity, q Question, offers bool) (a Answer) {
	if n.Inventory.Banned(q.Key) {
		return a
	}
	if offers {
		a.Offer, a.Has = n.Bodies.Offer(q.Key, from)
	}
	if a.Has && q.pass != 0 && n.Lent != nil {
		n.Lent(now, q.Key, from.ID)
	}
	if a.Durable = a.Has && n.Inventory.Has(q.Key); !a.Durable {
		if location, known := n.Index.Locate(q.Key); known {
			a.Others = n.Holders(now, keyindex.Record{Location: location})
		}
		return a
	}
	if others := n.readers.suggest(now, q.Key, from, n.PassFor(q.Key)); len(others) > 0 && n.Budget.Grant(now, from.ID, budget.Referrals, 1) {
		a.Others = others
	}
	if q.share != 0 {
		n.readers.note(now, q.Key, from, q.share)
	}
	return a
}

// Holders turns a record into referrals, with the addresses that this node knows.
func (n *Fetcher) Holders(now peer.Time, record keyindex.Record) (list []Referral) {
	for _, id := range record.Holders() {
		addr, gone := n.Directory.Address(now, id)
		list = append(list, Referral{Contact: peer.Contact{ID: id, Addr: addr}, Gone: gone})
	}
	return list
}

// Question asks for a body.
type Question struct {
	Key   blob.Key
	pass  Pass // the callee's
	share Pass // the asker's, if it will cache the body and may be named to other readers
}

func (m Question) Write(w *wire.Writer) {
	w.Raw(m.Key[:])
	w.Uvarint(uint64(m.pass))
	w.Uvarint(uint64(m.share))
}

func (m *Question) Read(r *wire.Reader) {
	r.Fill(m.Key[:])
	m.pass, m.share = Pass(r.Uvarint()), Pass(r.Uvarint())
}

// Answer is the reply to a Question.
type Answer struct {
	Has, Durable bool
	Offer        env.Offer
	Others       Referrals // who read it lately, or who holds it if this node does not
}

func (m Answer) Write(w *wire.Writer) {
	w.Flags(m.Has, m.Durable)
	if m.Has {
		m.Offer.Write(w)
	}
	m.Others.Write(w)
}

func (m *Answer) Read(r *wire.Reader) {
	r.Flags(&m.Has, &m.Durable)
	if m.Has {
		m.Offer.Read(r)
	}
	m.Others.Read(r)
	if m.Others = m.Others[:min(len(m.Others), maxNamed)]; m.Durable && !m.Has {
		r.Fail()
	}
}

// maxNamed keeps any one node from using up a fetch's referrals.
const maxNamed = 4

// ReadSize takes a blob's size.
func ReadSize(r *wire.Reader) int64 {
	size := r.Uvarint()
	if size > blob.MaxSize {
		r.Fail()
		return 0
	}
	return int64(size)
}

// Referral is a node that may have a body. Its address may be missing.
type Referral struct {
	peer.Contact
	Pass Pass
	Gone bool // it has probably left that address
}

// Referrals is a list of them in a message.
type Referrals []Referral

func (m Referrals) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	for _, to := range m {
		w.U64(uint64(to.ID))
		w.Addr(to.Addr)
		w.Uvarint(uint64(to.Pass))
		w.Flags(to.Gone)
	}
}

func (m *Referrals) Read(r *wire.Reader) {
	for range r.Count(inventory.MaxOthers + 1) {
		to := Referral{Contact: peer.Contact{ID: ring.ID(r.U64()), Addr: r.Addr()}, Pass: Pass(r.Uvarint())}
		if r.Flags(&to.Gone); to.ID != 0 {
			*m = append(*m, to)
		}
	}
}
