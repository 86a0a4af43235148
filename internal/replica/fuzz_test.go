package replica

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// bench surrounds one node with three keepers, which answer every call with the same bytes.
type bench struct {
	Overlay // Self is not used
	node    *Node
	now     peer.Time
	keepers []peer.Info
	others  []*call.Endpoint
	alarms  call.Alarms
	records [][]byte
}

func newBench(reply []byte) *bench {
	b := new(bench)
	for i := range 4 {
		contact := peer.Contact{ID: ring.ID(i)<<62 + 1, Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+i))}
		self := peer.Identity{Contact: contact, MayPublish: true, MayStore: true}
		b.keepers = append(b.keepers, peer.Info{Contact: contact, Role: peer.Role{Keeper: true}})
		if i == 0 {
			b.node = New(Config{Overlay: b, Sender: post{b, self}, Bodies: b, Journal: b, Rand: rand.New(rand.NewPCG(1, 2)), Wall: fake.Wall, Self: self})
			continue
		}
		b.others = append(b.others, call.NewEndpoint(self, post{b, self}, &b.alarms, 0,
			func(now peer.Time, _ peer.Identity, _ call.Kind, _ []byte, respond call.Respond) { respond(now, reply) }))
	}
	return b
}

type post struct {
	*bench
	from peer.Identity
}

func (p post) Send(_ peer.Time, to peer.Contact, message []byte) int {
	p.from.Cost = len(message)
	p.later(func(now peer.Time) {
		if i := int(to.ID >> 62); i == 0 {
			p.node.Receive(now, p.from, message)
		} else {
			p.others[i-1].Receive(now, p.from, message)
		}
	})
	return len(message)
}

func (b *bench) later(do func(peer.Time)) { b.alarms.Set(b.now+20*time.Millisecond, do) }

func (b *bench) run(d time.Duration) {
	for end := b.now + d; b.now < end; b.now = min(b.alarms.Next(), b.node.Deadline()) {
		b.alarms.Ring(b.now)
		b.node.Tick(b.now)
	}
}

func (b *bench) Ready() bool                  { return true }
func (b *bench) Guest() bool                  { return false }
func (b *bench) SetRole(peer.Time, peer.Role) {}
func (b *bench) Keepers() peer.Keepers        { return peer.Keepers{Arc: ring.Whole, List: b.keepers} }
func (b *bench) KeepersVersion() uint64       { return 1 }
func (b *bench) Population() float64          { return 4 }
func (b *bench) MaintenanceBytes() int64      { return 0 }
func (b *bench) Doubt(peer.Time, ring.ID)     {}
func (b *bench) Lookup(now peer.Time, _ ring.ID, _ bool, done func(peer.Time, peer.Found)) {
	done(now, peer.Found{})
}

func (b *bench) Offer(blob.Key, peer.Identity) (Offer, bool) { return Offer{}, false }
func (b *bench) Delete(blob.Key)                             {}
func (b *bench) Space() (used, limit int64)                  { return 0, 1 << 30 }
func (b *bench) Add(Source)                                  {}
func (b *bench) Cancel()                                     {}
func (b *bench) Check(_ blob.Key, done func(peer.Time, bool)) {
	b.later(func(now peer.Time) { done(now, true) })
}

func (b *bench) Fetch(_ blob.Key, _ int64, _ Purpose, _ Source, done func(peer.Time, Fetched)) Transfer {
	b.later(func(now peer.Time) { done(now, Fetched{Err: ErrWrongBytes}) })
	return b
}

func (b *bench) Append(record []byte)     { b.records = append(b.records, record) }
func (b *bench) Rewrite(records [][]byte) { b.records = records }
func (b *bench) Sync(done func(peer.Time, error)) {
	b.later(func(now peer.Time) { done(now, nil) })
}

// exercise demands that each call ends once, and that the node can read back whatever it has written.
func (b *bench) exercise(t *testing.T) {
	key, ended := blob.KeyOf(nil), 0
	b.node.Get(b.now, key, func(peer.Time, Got) { ended++ })
	b.node.Put(b.now, key, 1, func(peer.Time, []ring.ID, error) { ended++ })
	b.node.Where(b.now, key, func(peer.Time, []Holder, error) { ended++ })
	b.node.Notes(b.now, key, func(peer.Time, []blob.Key, bool, error) { ended++ })
	if b.run(10 * time.Second); ended != 4 {
		t.Errorf("4 calls ended %d times", ended)
	}
	restarted := newBench(nil).node
	for _, record := range b.records {
		if restarted.Restore(record); restarted.restoredBadly {
			t.Fatalf("it cannot read its own record %x", record)
		}
	}
}

func sampleLedger(generation uint32) ledger.Ledger {
	return ledger.Found(ledger.RosterID{Generation: generation}, []ledger.Seat{{ID: 1<<62 + 1, Tag: 7}, {ID: 9, Tag: 9}})
}

func FuzzReceive(f *testing.F) {
	const lastGeneration = 1<<32 - 1
	key := blob.KeyOf(nil)
	somebody := contacts{{ID: 1<<62 + 1, Addr: netip.MustParseAddrPort("10.0.0.1:1")}}
	reportOf := func(generation uint32) report {
		run := placement.Run[ledger.Standing]{Span: placement.Everything, Value: ledger.Standing{Ledger: sampleLedger(generation), Warm: true}}
		return report{tag: 7, runs: []placement.Run[ledger.Standing]{run}}
	}
	named := reportOf(2)
	named.digest = names.Digest{Count: 100}
	offer := answer{has: true, offer: Offer{Size: 1}, others: somebody}
	for kind := kindAsk; kind <= kindRelay; kind++ {
		f.Add(uint8(kind), encode(question{key: key}), encode(offer))
	}
	f.Add(uint8(kindName), encode(question{key: key}), encode(census{held: []byte{1}, strays: somebody}))
	f.Add(uint8(kindStore), encode(order{key: key, size: 1, sources: somebody}), encode(granted))
	f.Add(uint8(kindReport), encode(named), encode(excerpt{keys: []blob.Key{key}}))
	f.Add(uint8(kindReport), encode(reportOf(2)), encode(reportOf(3)))
	f.Add(uint8(kindReport), encode(reportOf(lastGeneration)), encode(reportOf(lastGeneration)))
	f.Add(uint8(kindSplit), encode(extentOf(ring.Whole)), encode(testimony{standing: named.runs[0].Value, answer: offer, leads: somebody}))
	f.Add(uint8(kindCensus), encode(keyList{key}), encode(somebody))

	f.Fuzz(func(t *testing.T, kind uint8, request, reply []byte) {
		b := newBench(reply)
		b.node.Start(0, Boot{Founder: true})
		b.node.Receive(0, peer.Identity{Contact: b.keepers[1].Contact}, request)
		b.others[0].Call(0, b.keepers[0].Contact, call.Kind(kind%64), request, time.Second, func(peer.Time, call.Reply) {})
		b.exercise(t)
	})
}

func FuzzRestore(f *testing.F) {
	tag := []byte{recordTag, 0, 0, 0, 7}
	f.Add(tag, ledgerRecord(placement.Everything, sampleLedger(2)))
	WriteNames([]blob.Key{{1}, {2}}, func(record []byte) { f.Add(tag, record) })
	f.Fuzz(func(t *testing.T, first, second []byte) {
		b := newBench(nil)
		b.records = [][]byte{first, second}
		b.node.Restore(first)
		b.node.Restore(second)
		b.node.Start(0, Boot{})
		b.exercise(t)
	})
}
