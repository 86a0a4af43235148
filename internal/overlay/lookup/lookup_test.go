package lookup

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/mark/marktest"
	"driftwood/internal/overlay/chord"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/wire"
)

// rig is one router, whose next hops are peers 1, 2, 3 and so on, in order of preference.
type rig struct {
	*Router
	now      peer.Time
	owners   bool // the next hops are presumed owners, not steps on the way
	queries  []sentQuery
	answers  int     // that it has sent
	last     ring.ID // if set, the router itself comes after this peer
	dropped  []ring.ID
	received uint32
	results  []peer.Found
}

type sentQuery struct {
	query
	to     ring.ID
	at     peer.Time
	number uint32
}

func info(id ring.ID) peer.Info {
	return peer.Info{Contact: peer.Contact{ID: id, Addr: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(id))}}
}

func newRig() *rig {
	r := &rig{}
	r.Router = New(Config{Self: func() peer.Info { return info(1000) }, Routes: r, Sender: r, Peers: new(rpc.Peers), Rand: rand.New(rand.NewPCG(1, 1))})
	return r
}

func (r *rig) Placed() bool                               { return true }
func (r *rig) Neighbour(ring.ID) (peer.Info, bool)        { return peer.Info{}, false }
func (r *rig) Doubt(peer.Time, ring.ID)                   {}
func (r *rig) Relay(ring.ID, []ring.ID) (peer.Info, bool) { return peer.Info{}, false }

// nearer is the rig's peer nearest before any target.
const nearer = 500

func (r *rig) Toward(_ ring.ID, avoid, _ []ring.ID) (peer.Info, bool) {
	return info(nearer), !slices.Contains(avoid, nearer)
}

func (r *rig) Route(_ ring.ID, avoid, dead []ring.ID) chord.Hop {
	id := ring.ID(1)
	for slices.Contains(slices.Concat(dead, r.dropped), id) || !r.owners && slices.Contains(avoid, id) {
		id++
	}
	if r.last != 0 && id > r.last {
		id = r.Self().ID
	}
	return chord.Hop{To: info(id), Owner: r.owners}
}

// frameHead is the bytes of a frame before its message, and replyBit is in the first of them (rpc/frame.go).
const frameHead, replyBit = 8, 1 << 6

func (r *rig) Send(now peer.Time, to peer.Contact, frame []byte) int {
	if rpc.Kind(frame[0]) == rpc.Query {
		sent := sentQuery{to: to.ID, at: now, number: binary.BigEndian.Uint32(frame[1:])}
		sent.query.Read(wire.NewReader(frame[frameHead:]))
		r.queries = append(r.queries, sent)
	}
	if rpc.Kind(frame[0]) == rpc.Answer {
		r.answers++
	}
	return 0
}

func (r *rig) start() uint64 {
	r.Lookup(r.now, 5000, false, func(_ peer.Time, found peer.Found) { r.results = append(r.results, found) })
	return r.queries[0].id
}

func (r *rig) deliver(from ring.ID, kind rpc.Kind, number uint32, body func(*wire.Writer)) {
	w := wire.Writer{byte(kind)}
	w.U32(number)
	w.Raw([]byte{0, 1, 0})
	body(&w)
	r.Receive(r.now, peer.Identity{Contact: info(from).Contact}, w)
}

func (r *rig) receive(from ring.ID, kind rpc.Kind, body func(*wire.Writer)) {
	r.received++
	r.deliver(from, kind, r.received, body)
}

// ack has a peer say that it takes the first query over.
func (r *rig) ack(from ring.ID) {
	r.deliver(from, replyBit|rpc.Query, r.queries[0].number, rpc.Yes(true).Write)
}

// run ticks only when the router has asked to be woken.
func (r *rig) run(d time.Duration) {
	for range d / time.Millisecond {
		if r.now += time.Millisecond; r.now >= r.Deadline() {
			r.Tick(r.now)
		}
	}
}

func (r *rig) expectSentTo(t *testing.T, want ...ring.ID) {
	t.Helper()
	var got []ring.ID
	for _, q := range r.queries {
		got = append(got, q.to)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("queries went to %d, want %d", got, want)
	}
}

func TestASilentHopIsReplacedAfterOneTimeout(t *testing.T) {
	r := newRig()
	r.start()
	r.ack(7) // from a peer that was never asked
	r.run(r.Peers.Timeout(0))
	r.expectSentTo(t, 1, 2)
}

func TestAQueryDoesNotGoBackToAPresumedOwnerThatPassedItOn(t *testing.T) {
	marktest.Need(t, "a query's presumed owner has just passed it on")
	r := newRig()
	r.owners = true
	q := query{question: question{target: 5000}, id: 1, origin: info(7).Contact}
	r.receive(1, rpc.Query, q.Write)
	r.expectSentTo(t, nearer)
}

func TestAMemberThatSwallowsALookupIsGoneRound(t *testing.T) {
	r := newRig()
	id := r.start()
	r.ack(1)
	r.run(attemptTime)
	r.expectSentTo(t, 1, 2)
	a := answer{id, peer.Found{OK: true, Owner: info(9), Hops: 3}}
	r.receive(9, rpc.Answer, a.Write)
	r.receive(9, rpc.Answer, a.Write)
	r.run(2 * Patience)
	if len(r.results) != 1 || !r.results[0].OK || r.results[0].Owner != info(9) {
		t.Errorf("results: %+v", r.results)
	}
}

func TestALookupThatNobodyAnswersFailsOnceAndLeavesNothing(t *testing.T) {
	r := newRig()
	forged := answer{r.start() + 1, peer.Found{OK: true, Owner: info(9)}}
	r.receive(9, rpc.Answer, forged.Write)
	r.run(Patience)
	failed := len(r.results) == 1 && !r.results[0].OK
	if r.run(2 * Patience); !failed || len(r.results) != 1 || len(r.started)+r.holding > 0 || r.Deadline() != peer.Never {
		t.Errorf("results %+v, with %d left, and an alarm at %v", r.results, len(r.started), r.Deadline())
	}
}

func TestAPresumedOwnerIsPassedOverOnlyAfterFourTries(t *testing.T) {
	r := newRig()
	r.owners = true
	q := query{id: 1, origin: info(50).Contact}
	r.receive(50, rpc.Query, q.Write)
	r.receive(51, rpc.Query, q.Write) // a copy, after a lost acknowledgement
	r.run(4 * r.Peers.Timeout(0))
	r.expectSentTo(t, 1, 1, 1, 1, 2)
	if last := r.queries[4]; !slices.Equal(last.dead, []ring.ID{1}) || last.at < 250*time.Millisecond {
		t.Errorf("the next owner got %+v", last)
	}
}

func TestAnOwnerThatPausesForHalfASecondIsNotPassedOver(t *testing.T) {
	r := newRig()
	r.owners, r.last = true, 1
	for range 20 {
		r.Peers.NoteRoundTrip(r.now, peer.Identity{}, 20*time.Millisecond)
	}
	id := r.start()
	r.run(500 * time.Millisecond)
	r.receive(1, rpc.Answer, answer{id, peer.Found{OK: true, Owner: info(1)}}.Write)
	if len(r.results) != 1 || r.results[0].Owner.ID != 1 {
		t.Errorf("results: %+v", r.results)
	}
}

func TestTheNextNodeClaimsAKeyOnlyOnceItHasDroppedTheOwner(t *testing.T) {
	for _, c := range []struct {
		window  bool
		dropped []ring.ID
		answers int
	}{{false, nil, 0}, {false, []ring.ID{1}, 1}, {true, nil, 1}} {
		r := newRig()
		r.owners, r.last, r.dropped = true, 1, c.dropped
		r.Window = func(ring.ID) []peer.Info { return nil }
		r.receive(50, rpc.Query, query{question: question{window: c.window, dead: []ring.ID{1}}, id: 9, origin: info(50).Contact}.Write)
		if r.answers != c.answers {
			t.Errorf("%+v: it sent %d answers", c, r.answers)
		}
	}
}

func TestAFloodOfQueriesIsBoundedInAllAndForEachPeer(t *testing.T) {
	for peers, want := range map[uint64]int{1: maxOpenEach, 100: maxOpen} {
		r := newRig()
		for id := range uint64(2 * maxOpen) {
			q := query{id: id + 1, origin: info(50).Contact}
			r.receive(ring.ID(50+id%peers), rpc.Query, q.Write)
		}
		if r.holding != want {
			t.Errorf("%d queries of %d peers are held, want %d", r.holding, peers, want)
		}
	}
}

// Acknowledgements come too late, so every retry is a copy, which its receiver retries in turn.
func TestCopiesOfAQueryDieWithTheirLookup(t *testing.T) {
	const age = Patience - 250*time.Millisecond
	first := newRig()
	q := query{id: 1, origin: info(50).Contact, age: age}
	first.receive(50, rpc.Query, q.Write)
	first.run(2 * Patience)
	first.expectSentTo(t, 1, 2, 3) // one for each timeout that it had left

	second := newRig()
	second.receive(50, rpc.Query, first.queries[2].Write)
	second.run(2 * Patience)
	second.expectSentTo(t, 1)
}

func TestAQueryThatHasNotPaidForItsAnswerIsDropped(t *testing.T) {
	r := newRig()
	r.receive(50, rpc.Query, func(w *wire.Writer) {
		(&query{id: 1, origin: info(60).Contact}).Write(w)
		*w = (*w)[:len(*w)-1]
	})
	r.expectSentTo(t)
}

func TestAReaderThatListsItselfAsAKeeperIsPassedOver(t *testing.T) {
	r := newRig()
	r.owners = true
	r.Lookup(r.now, 5000, true, func(_ peer.Time, found peer.Found) { r.results = append(r.results, found) })
	lie := answer{r.queries[0].id, peer.Found{OK: true, Owner: info(1), Window: []peer.Info{info(1)}}}
	r.receive(1, rpc.Answer, lie.Write)
	if r.expectSentTo(t, 1, 2); len(r.results) > 0 {
		t.Errorf("results: %+v", r.results)
	}
}

func TestAWindowThatIsAskedForAgainComesFromAnotherReader(t *testing.T) {
	r := newRig()
	r.owners = true
	for range 3 {
		r.Lookup(r.now, 5000, true, func(peer.Time, peer.Found) {})
		q := r.queries[len(r.queries)-1]
		r.receive(q.to, rpc.Answer, (&answer{q.id, peer.Found{OK: true, Owner: info(q.to), Window: []peer.Info{info(99)}}}).Write)
	}
	r.Lookup(r.now, 5000, false, func(peer.Time, peer.Found) {}) // this one wants the true owner
	r.expectSentTo(t, 1, 2, 3, 1)
}

func TestRetriesAreBoundedWhenNobodyAcknowledges(t *testing.T) {
	const lookups = 200
	r := newRig()
	for id := range uint64(lookups) {
		r.receive(50, rpc.Query, (&query{id: id + 1, origin: info(50).Contact}).Write)
	}
	r.run(2 * Patience)
	// Each is sent twice, and the budget for extra work buys sixty more calls.
	if most := 2*lookups + 2*60; len(r.queries) > most {
		t.Errorf("%d queries were sent for %d lookups, want at most %d", len(r.queries), lookups, most)
	}
}

func TestLookupsForOthersLeaveTheNodesOwnBudgetAlone(t *testing.T) {
	r := newRig()
	r.owners = true // and none of them answers
	for i := range 100 {
		r.receive(1, rpc.Query, query{question: question{target: 5000}, id: uint64(1 + i), origin: info(1).Contact}.Write)
		r.receive(1, rpc.LookUp, question{target: 5000}.Write)
	}
	r.run(Patience)
	if len(r.queries) < 200 || !r.Peers.Afford(r.now, peer.WindowSize) {
		t.Errorf("after %d queries for a reader it cannot afford a quorum read", len(r.queries))
	}
}

func TestHundredsOfPeersCannotKeepANodeFromPassingLookupsOn(t *testing.T) {
	r := newRig()
	for rogue := range ring.ID(400) {
		for r.hold(1 + rogue) {
		}
	}
	if !r.hold(500) {
		t.Errorf("with %d lookups of theirs it takes none of another's", r.holding)
	}
}
