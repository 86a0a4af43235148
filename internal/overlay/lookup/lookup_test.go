package lookup

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/topology"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// rig is one router, whose next hops are peers 1, 2, 3 and so on, in order of preference.
type rig struct {
	*Router
	now     peer.Time
	owners  bool // the next hops are presumed owners, not steps on the way
	queries []sentQuery
	results []peer.Found
}

type sentQuery struct {
	query
	to ring.ID
	at peer.Time
}

func info(id ring.ID) peer.Info {
	return peer.Info{Contact: peer.Contact{ID: id, Addr: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(id))}}
}

func newRig() *rig {
	r := &rig{}
	r.Router = New(&gossip.Port{Self: info(1000), Standing: gossip.Member, Rand: rand.New(rand.NewPCG(1, 1)), Sender: r}, r, nil)
	return r
}

func (r *rig) Placed() bool                               { return true }
func (r *rig) Doubt(peer.Time, ring.ID)                   {}
func (r *rig) Relay(ring.ID, []ring.ID) (peer.Info, bool) { return peer.Info{}, false }

func (r *rig) Route(_ ring.ID, avoid, dead []ring.ID) topology.Hop {
	id := ring.ID(1)
	for slices.Contains(dead, id) || !r.owners && slices.Contains(avoid, id) {
		id++
	}
	return topology.Hop{To: info(id), Owner: r.owners}
}

func (r *rig) Send(now peer.Time, to peer.Contact, message []byte) int {
	var m gossip.Message
	if new(gossip.Port).Open(now, peer.Identity{Contact: r.port.Self.Contact, MayStore: true}, message, &m) && m.Kind == gossip.Query {
		q, _ := readQuery(&m.Body)
		r.queries = append(r.queries, sentQuery{q, to.ID, now})
	}
	return 0
}

func (r *rig) start() uint64 {
	r.Lookup(r.now, 5000, false, func(_ peer.Time, found peer.Found) { r.results = append(r.results, found) })
	return r.queries[0].id
}

func (r *rig) receive(from ring.ID, kind gossip.Kind, body func(*wire.Writer)) {
	var w wire.Writer
	body(&w)
	r.Receive(r.now, &gossip.Message{Header: gossip.Header{Kind: kind}, From: info(from), ReplyTo: info(from).Contact, Body: *wire.NewReader(w)})
}

func (r *rig) ack(from ring.ID, id uint64) {
	r.receive(from, gossip.QueryAck, func(w *wire.Writer) { w.U64(id) })
}

// run ticks only when the router has asked to be woken.
func (r *rig) run(d time.Duration) {
	for range d / time.Millisecond {
		if r.now += time.Millisecond; r.now >= r.port.Alarm {
			r.port.Alarm = peer.Never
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
	id := r.start()
	r.ack(7, id) // from a peer that was never asked
	r.run(r.port.RTT.Timeout(0))
	r.expectSentTo(t, 1, 2)
}

func TestAMemberThatSwallowsALookupIsGoneRound(t *testing.T) {
	r := newRig()
	id := r.start()
	r.ack(1, id)
	r.run(attemptTime)
	r.expectSentTo(t, 1, 2)
	a := answer{id, peer.Found{Owner: info(9), Hops: 3}}
	r.receive(9, gossip.Answer, a.write)
	r.receive(9, gossip.Answer, a.write)
	r.run(2 * Patience)
	if len(r.results) != 1 || !r.results[0].OK || r.results[0].Owner != info(9) {
		t.Errorf("results: %+v", r.results)
	}
}

func TestALookupThatNobodyAnswersFailsOnceAndLeavesNothing(t *testing.T) {
	r := newRig()
	forged := answer{r.start() + 1, peer.Found{Owner: info(9)}}
	r.receive(9, gossip.Answer, forged.write)
	r.run(Patience)
	if len(r.results) != 1 || r.results[0].OK || len(r.started)+len(r.forwarding) > 0 {
		t.Errorf("results %+v, with %d and %d left", r.results, len(r.started), len(r.forwarding))
	}
}

func TestAPresumedOwnerIsPassedOverOnlyAfterThreeTries(t *testing.T) {
	r := newRig()
	r.owners = true
	q := query{id: 1, origin: info(50).Contact}
	r.receive(50, gossip.Query, q.write)
	r.receive(51, gossip.Query, q.write) // a copy, after a lost acknowledgement
	r.run(4 * r.port.RTT.Timeout(0))
	r.expectSentTo(t, 1, 1, 1, 2)
	if last := r.queries[3]; !slices.Equal(last.dead, []ring.ID{1}) || last.at < ownerTime {
		t.Errorf("the next owner got %+v", last)
	}
}

func TestAFloodOfQueriesIsBoundedInAllAndForEachPeer(t *testing.T) {
	for peers, want := range map[uint64]int{1: maxOpenEach, 100: maxOpen} {
		r := newRig()
		for id := range uint64(2 * maxOpen) {
			q := query{id: id + 1, origin: info(50).Contact}
			r.receive(ring.ID(50+id%peers), gossip.Query, q.write)
		}
		if len(r.forwarding) != want {
			t.Errorf("%d queries of %d peers are held, want %d", len(r.forwarding), peers, want)
		}
	}
}

// Acknowledgements come too late, so every retry is a copy, which its receiver retries in turn.
func TestCopiesOfAQueryDieWithTheirLookup(t *testing.T) {
	const age = Patience - 250*time.Millisecond
	first := newRig()
	q := query{id: 1, origin: info(50).Contact, age: age}
	first.receive(50, gossip.Query, q.write)
	first.run(2 * Patience)
	first.expectSentTo(t, 1, 2, 3) // one for each timeout that it had left

	second := newRig()
	second.receive(50, gossip.Query, first.queries[2].write)
	second.run(2 * Patience)
	second.expectSentTo(t, 1)
}

func TestAQueryThatHasNotPaidForItsAnswerIsDropped(t *testing.T) {
	r := newRig()
	r.receive(50, gossip.Query, func(w *wire.Writer) {
		(&query{id: 1, origin: info(60).Contact}).write(w)
		*w = (*w)[:len(*w)-1]
	})
	r.expectSentTo(t)
}

func TestAReaderThatListsItselfAsAKeeperIsPassedOver(t *testing.T) {
	r := newRig()
	r.owners = true
	r.Lookup(r.now, 5000, true, func(_ peer.Time, found peer.Found) { r.results = append(r.results, found) })
	lie := answer{r.queries[0].id, peer.Found{Owner: info(1), Window: []peer.Info{info(1)}}}
	r.receive(1, gossip.Answer, lie.write)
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
		r.receive(q.to, gossip.Answer, (&answer{q.id, peer.Found{Owner: info(q.to), Window: []peer.Info{info(99)}}}).write)
	}
	r.Lookup(r.now, 5000, false, func(peer.Time, peer.Found) {}) // this one wants the true owner
	r.expectSentTo(t, 1, 2, 3, 1)
}

func TestRetriesAreBoundedWhenNobodyAcknowledges(t *testing.T) {
	const lookups = 200
	r := newRig()
	for id := range uint64(lookups) {
		r.receive(50, gossip.Query, (&query{id: id + 1, origin: info(50).Contact}).write)
	}
	r.run(2 * Patience)
	if most := lookups + retryBurst + int(Patience/retryGap); len(r.queries) > most {
		t.Errorf("%d queries were sent for %d lookups, want at most %d", len(r.queries), lookups, most)
	}
}
