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
	"driftwood/internal/traffic"
	"driftwood/internal/wire"
)

// Parts is what fetching works with.
type Parts struct {
	*env.Env
	Inventory *inventory.Inventory
	Index     *keyindex.Index
	Directory *directory.Directory
}

// Fetcher is one node's side of all fetches, its own and others'.
type Fetcher struct {
	Parts
	// Lent, if set, is told of each node that has been offered a body on its pass.
	Lent func(now peer.Time, key blob.Key, to ring.ID)
	// Crossing, if set, is told of each offer to or from another campus, unless its body is small or is for that one's repair.
	Crossing func(now peer.Time, isRepair bool)
	// IsAway, if the host sets it, reports whether a copy that the inventory lacks is only out of reach for now.
	IsAway func(blob.Key) bool
	// Forwards, if the host sets it, reports whether a body is fetched in the order in which it is read, and not as a chain.
	Forwards func(blob.Key) bool
	// Carried, if the host sets it, counts the bytes of all bodies that have reached this node, proven or not.
	Carried func() int64

	peak        peak
	secret      []byte
	line        line
	strikes     map[ring.ID]strike
	intake      int64
	narrowUntil peer.Time // see narrowFor
	fastUntil   peer.Time // see MayWaitForUplink
	reach       int64     // the most that its gets can hope for together, in bytes a second
}

// New begins to serve.
func New(parts Parts) *Fetcher {
	n := &Fetcher{Parts: parts, strikes: map[ring.ID]strike{}, reach: 2 * goodRate}
	n.secret = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.Rand.Uint64()), n.Rand.Uint64())
	for _, kind := range []rpc.Kind{rpc.Ask, rpc.Borrow} {
		rpc.Handle(n.Calls, kind, func(now peer.Time, from peer.Identity, q ask, respond rpc.Respond) {
			n.Answer(now, from, q.Question, func(now peer.Time, a Answer) {
				if a.Has && !q.forRepair {
					n.Peers.Processor.Serve(now, traffic.Body(a.Offer.Size))
					n.noteOffer(now, from.Campus, a.Offer, false)
				}
				respond(now, a)
			})
		})
	}
	rpc.Handle(n.Calls, rpc.Suspect, n.serveSuspect)
	return n
}

func (n *Fetcher) noteOffer(now peer.Time, campus peer.Campus, offer env.Offer, isRepair bool) {
	if n.Crossing != nil && campus != n.Self.Campus && offer.Size > blob.PieceSize {
		n.Crossing(now, isRepair)
	}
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

// PassFor makes this node's pass for a blob that it puts.
func (n *Fetcher) PassFor(key blob.Key) Pass { return n.pass(key, "put") }

// CampusPass makes the one for a blob that it reads. It opens nothing to a member of another campus.
func (n *Fetcher) CampusPass(key blob.Key) Pass { return n.pass(key, "campus") }

func (n *Fetcher) pass(key blob.Key, use string) Pass {
	mac := hmac.New(sha256.New, n.secret)
	mac.Write(append(key[:], use...))
	return Pass(binary.BigEndian.Uint64(mac.Sum(nil)) | 1)
}

// Offer is env.Bodies.Enclose for a blob that is not taken down. A node that may have missed the order
// first tries to find out, and offers nothing if it cannot.
func (n *Fetcher) Offer(now peer.Time, key blob.Key, to peer.Identity, most int64, done func(peer.Time, env.Offer, bool)) {
	const patience, poll = 2 * time.Second, 25 * time.Millisecond
	limit := now + patience
	var look func(peer.Time)
	look = func(now peer.Time) {
		informed := n.InformedOf == nil || n.InformedOf(now, key)
		switch {
		case n.Inventory.Banned(key), !informed && now >= limit:
			done(now, env.Offer{}, false)
		case informed:
			n.Bodies.Enclose(now, key, to, most, done)
		default:
			n.Alarms.Set(now+poll, look)
		}
	}
	look(now)
}

// Answer gives what this node has to say to one that wants a body: an offer, or else who holds it.
func (n *Fetcher) Answer(now peer.Time, from peer.Identity, q Question, done func(peer.Time, Answer)) {
	if !n.Inventory.Has(q.Key) && (q.pass == 0 || q.pass != n.PassFor(q.Key)) {
		done(now, n.complete(now, q.Key, Answer{}))
		return
	}
	most := int64(env.MaxEnclosed)
	if q.hasRoom {
		most = env.MaxWelcomed
	}
	n.Offer(now, q.Key, from, most, func(now peer.Time, offer env.Offer, ok bool) {
		if ok && q.pass != 0 && n.Lent != nil {
			n.Lent(now, q.Key, from.ID)
		}
		done(now, n.complete(now, q.Key, Answer{Has: ok, Offer: offer}))
	})
}

// complete names the holders, unless the answer offers a durable copy that a get can use.
func (n *Fetcher) complete(now peer.Time, key blob.Key, a Answer) Answer {
	if n.Inventory.Banned(key) {
		return Answer{}
	}
	stored := n.Inventory.Has(key)
	a.Durable, a.Withheld = stored && a.Has, !a.Has && (stored || n.IsAway != nil && n.IsAway(key))
	if a.Durable && !a.Offer.Swamped {
		return a
	}
	if location, known := n.Index.Locate(key); known {
		a.Others = n.Holders(now, keyindex.Record{Location: location})
	}
	return a
}

// Holders turns a record into referrals, with the addresses that this node knows.
func (n *Fetcher) Holders(now peer.Time, record keyindex.Record) (list []Referral) {
	for _, id := range record.Holders() {
		addr, gone := n.Directory.AddressForReader(now, id)
		_, inView := n.Directory.InView(id)
		list = append(list, Referral{Contact: peer.Contact{ID: id, Addr: addr}, Gone: gone, GivenUp: n.Index.IsGivenUp(id) && !inView})
	}
	return list
}

// Question asks for a body.
type Question struct {
	Key  blob.Key
	pass Pass // the callee's

	hasRoom bool // as in Fetch. Only an ask says so
}

func (m Question) Write(w *wire.Writer) {
	w.Raw(m.Key[:])
	w.Uvarint(uint64(m.pass))
}

func (m *Question) Read(r *wire.Reader) {
	r.Fill(m.Key[:])
	m.pass = Pass(r.Uvarint())
}

// An ask is a Question by itself.
type ask struct {
	Question
	forRepair bool // no client waits. It is an optional last field
}

func (m ask) Write(w *wire.Writer) {
	if m.Question.Write(w); m.forRepair || m.hasRoom {
		w.Flags(m.forRepair, m.hasRoom)
	}
}

func (m *ask) Read(r *wire.Reader) {
	if m.Question.Read(r); r.More() {
		r.Flags(&m.forRepair, &m.hasRoom)
	}
}

// Answer is the reply to a Question.
type Answer struct {
	Has, Durable bool
	Withheld     bool // it has a copy, and cannot offer that just now
	ForCourses   bool // only courses want its copy, and they may be retired. It says so only to one who counts copies
	Retired      bool // nobody wants its copy any more. That too is only for one who counts
	Offer        env.Offer
	Others       Referrals // who holds it, if this node does not
}

func (m Answer) Write(w *wire.Writer) {
	w.Flags(m.Has, m.Durable, m.Withheld, m.ForCourses, m.Retired)
	if m.Has {
		m.Offer.Write(w)
	}
	m.Others.Write(w)
}

func (m *Answer) Read(r *wire.Reader) {
	r.Flags(&m.Has, &m.Durable, &m.Withheld, &m.ForCourses, &m.Retired)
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
	Pass    Pass
	Gone    bool // it has probably left that address
	GivenUp bool // it was revoked, or was written off and has not been seen since
}

// Referrals is a list of them in a message.
type Referrals []Referral

// MaxListed is four copies made on each of three sides of a cut.
const MaxListed = 12

func (m Referrals) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	for _, to := range m {
		w.U64(uint64(to.ID))
		w.Addr(to.Addr)
		w.Uvarint(uint64(to.Pass))
		w.Flags(to.Gone, to.GivenUp)
	}
}

func (m *Referrals) Read(r *wire.Reader) {
	for range r.Count(MaxListed) {
		to := Referral{Contact: peer.Contact{ID: ring.ID(r.U64()), Addr: r.Addr()}, Pass: Pass(r.Uvarint())}
		if r.Flags(&to.Gone, &to.GivenUp); to.ID != 0 {
			*m = append(*m, to)
		}
	}
}
