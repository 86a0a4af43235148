package campus

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/role"
	"driftwood/internal/storage/wal"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// A bench is one home, whose own messages all vanish. Package storm has the stories of whole campuses.
type bench struct {
	*Campus
	*machine
	now peer.Time
}

type machine struct {
	env.Bodies
	env.Overlay
	lab, has bool
	rate     int64
	homes    []peer.Info
	gets     int
}

const self = 1

var key = blob.KeyOf(nil)

func memberOf(id ring.ID) peer.Identity {
	return peer.Identity{Contact: peer.Contact{ID: id, Addr: netip.MustParseAddrPort("192.0.2.1:1")}}
}

func newBench(m *machine) *bench {
	m.homes = append(m.homes, peer.Info{Contact: memberOf(self).Contact})
	e := &env.Env{
		Self: memberOf(self), Overlay: m, Bodies: m, Rand: rand.New(rand.NewPCG(1, 1)),
		Alarms: new(rpc.Alarms), Budget: budget.New(), Peers: new(rpc.Peers),
	}
	e.Calls = rpc.NewEndpoint(rpc.Config{Self: e.Self, Sender: m, Alarms: e.Alarms, Peers: e.Peers, Ceiling: new(upkeep.Ceiling)})
	copies := inventory.New(m, wal.New(nil))
	c := New(Parts{Env: e, Inventory: copies, Fetcher: fetch.New(fetch.Parts{Env: e, Inventory: copies}), Directory: directory.New(e), Role: role.New(e)})
	c.Get = func(peer.Time, blob.Key) func(peer.Time) { m.gets++; return nil }
	return &bench{c, m, time.Hour}
}

func (m *machine) Send(peer.Time, peer.Contact, []byte) int { return 0 }
func (m *machine) Self() peer.Info                          { return peer.Info{Role: peer.Role{Stable: m.lab}} }
func (m *machine) Guest() bool                              { return false }
func (m *machine) Keepers() peer.Keepers                    { return peer.Keepers{Arc: ring.Whole} }
func (m *machine) Labs() []peer.Info                        { return nil }
func (m *machine) Homes(ring.ID) []peer.Info                { return m.homes }
func (m *machine) Doubt(peer.Time, ring.ID)                 {}
func (m *machine) UploadRate() int64                        { return m.rate }

func (m *machine) Holds(blob.Key) (env.Holding, bool) {
	return env.Holding{Size: 1 << 20, Proven: 1 << 20}, m.has
}

func (m *machine) Enclose(now peer.Time, _ blob.Key, _ peer.Identity, _ int64, done func(peer.Time, env.Offer, bool)) {
	done(now, env.Offer{Size: 1 << 20}, m.has)
}

// ask returns the answer to a want, and lets time pass if that is not given at once.
func (b *bench) ask(from peer.Identity, w want) answer {
	var answers []answer
	b.serveWant(b.now, from, w, func(_ peer.Time, m rpc.Message) { answers = append(answers, m.(answer)) })
	for len(answers) == 0 {
		b.now = b.Alarms.Next()
		b.Alarms.Ring(b.now)
	}
	return answers[0]
}

func wantOf(key blob.Key, pass fetch.Pass) want {
	return want{key: key, pass: pass, lender: lender{slots: 1}}
}

func TestAHomeServesAsManyAsItsLinkAllowsAndNamesEarlierReadersToTheRest(t *testing.T) {
	for rate, slots := range map[int64]int{100e6 / 8: 2, 1e9 / 8: 20} {
		b, served, sent := newBench(&machine{lab: true, has: true, rate: rate}), 0, map[ring.ID]int{}
		for id := ring.ID(10); id < 40; id++ {
			a := b.ask(memberOf(id), wantOf(key, 1))
			sent[a.next.ID]++
			if a.verdict == offered {
				served++
			} else if a.verdict != referred || a.next.ID >= id || sent[a.next.ID] > 1 {
				t.Fatalf("reader %d was told %+v", id, a)
			}
		}
		if served != slots {
			t.Errorf("at %d bytes a second it serves %d, want %d", rate, served, slots)
		}
		b.now += 2 * seatLife
		if b.Alarms.Ring(b.now); b.halls.readers > 0 || len(b.halls.load) > 0 || b.halls.recent.Len() > 0 {
			t.Errorf("readers that fell silent are remembered: %+v", b.halls)
		}
	}
}

func TestAReaderThatHasDroppedItsCopyDoesNotWaitForOneThatWaitsForIt(t *testing.T) {
	b := newBench(&machine{})
	b.serveHave(b.now, memberOf(8), have{bodies: []held{{key, 1}}}, nil)
	if a := b.ask(memberOf(9), wantOf(key, 1)); a.next.ID != 8 {
		t.Fatalf("the second reader was told %+v", a)
	}
	if a := b.ask(memberOf(8), wantOf(key, 1)); a.verdict != cross {
		t.Errorf("the first was then told %+v", a)
	}
}

func TestAReaderWithoutAPassIsNeverNamed(t *testing.T) {
	b := newBench(&machine{has: true})
	for id := ring.ID(10); id < 50; id++ {
		if a := b.ask(memberOf(id), wantOf(key, 0)); a.verdict != offered {
			t.Fatalf("reader %d was told %+v", id, a)
		}
		if id%2 == 0 {
			b.serveHave(b.now, memberOf(id), have{bodies: []held{{key: key}}}, nil)
		}
	}
}

func TestAnotherCampusLearnsNothingAndIsNotHeard(t *testing.T) {
	stranger := memberOf(9)
	stranger.Campus++
	for _, has := range []bool{false, true} {
		b := newBench(&machine{lab: true, has: has})
		for as := range parts {
			if a := b.ask(stranger, want{key: key, part: as, pass: b.passToShare(key)}); a.verdict != declined {
				t.Errorf("it was told %+v", a)
			}
		}
		if b.serveHave(b.now, stranger, have{bodies: []held{{key, 1}}}, nil); b.halls.recent.Len() > 0 || b.gets > 0 {
			t.Error("the home has done something for it")
		}
	}
}

func TestALaptopCannotBeProbedForAKeyWhoseHomeItIsNot(t *testing.T) {
	for _, private := range []bool{false, true} {
		b := newBench(&machine{has: true})
		if b.Private = private; !private {
			b.homes = nil
		}
		for as := range parts {
			if a := b.ask(memberOf(9), want{key: key, part: as, pass: 1}); a.verdict != declined {
				t.Errorf("private %t, part %d: it says %+v", private, as, a)
			}
		}
	}
}

func TestAThrottledMachineIsNobodysSource(t *testing.T) {
	b := newBench(&machine{lab: true, has: true})
	b.Limit = 1 << 20
	if a := b.ask(memberOf(9), wantOf(key, 1)); a.verdict != declined || b.passToShare(key) != 0 {
		t.Errorf("it says %+v", a)
	}
}

func TestNamesOfOtherReadersAreRationed(t *testing.T) {
	b, named := newBench(&machine{}), 0
	const tries = 1000
	for i := range tries {
		key := blob.Key{byte(i), byte(i >> 8)}
		b.serveHave(b.now, memberOf(8), have{bodies: []held{{key, 1}}}, nil)
		if b.ask(memberOf(9), wantOf(key, 1)).verdict == referred {
			named++
		}
	}
	if named == 0 || named > tries/2 {
		t.Errorf("%d of %d answers name the other reader", named, tries)
	}
}

func TestAMemberBeyondItsQuotaFetchesForItself(t *testing.T) {
	b := newBench(&machine{lab: true})
	b.Budget.Charge(b.now, 9, budget.Errands, 2<<30)
	if a := b.ask(memberOf(9), wantOf(key, 0)); a.verdict != cross || b.gets > 0 {
		t.Errorf("it was told %+v, after %d gets", a, b.gets)
	}
	if b.ask(memberOf(8), wantOf(key, 0)); b.gets != 1 {
		t.Errorf("another member has drawn %d gets", b.gets)
	}
}

func TestTheNextHomeTakesOverOnlyOnceItHasFoundTheFirstSilent(t *testing.T) {
	const first = 2
	b, w := newBench(&machine{has: true, homes: []peer.Info{{Contact: memberOf(first).Contact}}}), wantOf(key, 1)
	if a := b.ask(memberOf(9), w); a.verdict != elsewhere || a.next.ID != first {
		t.Fatalf("it says %+v", a)
	}
	asked := b.now
	w.late = []ring.ID{first}
	if a := b.ask(memberOf(9), w); a.verdict != offered || b.now == asked {
		t.Errorf("after %v it says %+v", b.now-asked, a)
	}
}

// FuzzMessages gives a home what a few members might send, each twice.
func FuzzMessages(f *testing.F) {
	full := want{key: key, pass: 1, proven: 5, served: true, crawling: true, late: []ring.ID{8}, bad: []ring.ID{self, 9}}
	for _, m := range []rpc.Message{wantOf(key, 1), full, have{bodies: []held{{key, 1}}}, answer{verdict: offered}} {
		var w wire.Writer
		m.Write(&w)
		f.Add([]byte(w), true, false)
		f.Add([]byte(w), false, true)
	}
	f.Fuzz(func(_ *testing.T, message []byte, lab, has bool) {
		b := newBench(&machine{lab: lab, has: has})
		var w want
		var h have
		w.Read(wire.NewReader(message))
		h.Read(wire.NewReader(message))
		new(answer).Read(wire.NewReader(message))
		for _, id := range []ring.ID{7, 8, 9, 7, 8, 9} {
			b.ask(memberOf(id), w)
			b.serveHave(b.now, memberOf(id-1), h, nil)
		}
	})
}

// A crossing is a home's transfer from another campus.
type crossing struct {
	env.Bodies
	env.Transfer
	received int64
}

func (c *crossing) Fetch(blob.Key, int64, env.Purpose, env.Source, func(peer.Time, env.Fetched)) env.Transfer {
	return c
}

func (c *crossing) Received() int64 { return c.received }

func TestAHomeWhoseGetsFlowLetsNoReaderCrossBesideIt(t *testing.T) {
	const step = 200 * time.Millisecond
	for rate, inLine := range map[float64]bool{2e6 / 8: false, 30e6 / 8: true} {
		transfer := new(crossing)
		b := newBench(&machine{Bodies: transfer, lab: true, has: true, rate: 1e9 / 8})
		b.ask(memberOf(9), wantOf(key, 1))
		f := b.Fetcher.New(key, env.ForClient)
		f.Borrow(b.now, env.Source{Offer: env.Offer{Size: blob.MaxSize}}, true)
		b.newVisit(key).fetch = f
		transfer.received, b.now = int64(rate*step.Seconds()), b.now+step
		b.Alarms.Ring(b.now)

		behind := wantOf(key, 1)
		behind.served, behind.behind = true, true
		var w wire.Writer
		var a answer
		b.ask(memberOf(9), behind).Write(&w)
		r := wire.NewReader(w)
		if a.Read(r); a.inLine != inLine {
			t.Errorf("at %.0f bytes a second the reader is told %+v", rate, a)
		}
		reader := &Visit{fetch: &fetch.Fetch{Since: b.now}, trusted: true}
		if reader.waitsInLine(b.now, a, 2*promptCall) || reader.waitsInLine(b.now, a, time.Millisecond) != inLine || reader.waitsInLine(b.now+longestLine, a, 0) {
			t.Errorf("at %.0f bytes a second the reader waits until %v", rate, reader.inLineUntil-b.now)
		}
	}
}
