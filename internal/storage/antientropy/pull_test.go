package antientropy

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/wal"
	"driftwood/internal/upkeep"
)

// pair is two keepers on one clock, 10 ms apart.
type pair struct {
	alarms       rpc.Alarms
	taker, giver *keeper
	keepers      []*keeper // by id, from 1: those two, and any fellows
	fellows      []peer.Contact
	endedAt      peer.Time
	priority     upkeep.Priority
	keysAlone    bool // no pull of locations follows
}

type keeper struct {
	*Puller
	env.Journal // only Append is used
	pair        *pair
	silent      bool
	bytes       int        // that it has sent
	loss        *rand.Rand // if set, it draws the one datagram in a hundred that is lost
}

func newPair() *pair {
	p := &pair{priority: upkeep.Absence}
	p.taker, p.giver = p.add(), p.add()
	return p
}

func (p *pair) add() *keeper {
	k := &keeper{pair: p}
	p.keepers = append(p.keepers, k)
	self := peer.Identity{Contact: peer.Contact{ID: ring.ID(len(p.keepers))}, MayStore: true}
	e := &env.Env{Self: self, Notary: trusting{}, Rand: rand.New(rand.NewPCG(1, 1)), Wall: fake.Wall, Alarms: &p.alarms, Budget: budget.New(), Ceiling: new(upkeep.Ceiling)}
	e.Calls = rpc.NewEndpoint(rpc.Config{Self: self, Sender: k, Alarms: e.Alarms, Peers: new(rpc.Peers), Ceiling: e.Ceiling})
	k.Puller = NewPuller(e, keyindex.New(e, wal.New(k)))
	return k
}

// trusting takes any proof.
type trusting struct{ env.Notary }

func (trusting) Verify(blob.Key, string) bool { return true }

func (k *keeper) Append([]byte) {}

func (k *keeper) Send(now peer.Time, to peer.Contact, frame []byte) int {
	const envelope = 55 // IP, UDP and the link
	from, frame := k.Self, bytes.Clone(frame)
	from.Cost = envelope + len(frame)
	k.bytes += from.Cost
	if k.silent || k.loss != nil && k.loss.IntN(100) == 0 {
		return from.Cost
	}
	k.Alarms.Set(now+10*time.Millisecond, func(now peer.Time) { k.pair.keepers[to.ID-1].Calls.Receive(now, from, frame) })
	return from.Cost
}

// pull has the taker pull everything, with a beat as a node has.
func (p *pair) pull(t *testing.T) (ok bool) {
	ends, theirs := 0, p.giver.index
	source := Source{Contact: p.giver.Self.Contact, Span: partition.Everything, Serial: theirs.Serial, Priority: p.priority}
	source.Keys, source.Located = theirs.Digest(ring.Whole, keyset.KeysAlone), theirs.Digest(ring.Whole, keyset.WithValues)
	source.Fellows = func() []peer.Contact { return p.fellows }
	if p.keysAlone {
		source.Located = keyset.Digest{}
	}
	p.taker.Pull(0, source, false, func(now peer.Time, success bool) { ok, ends, p.endedAt = success, ends+1, now })
	for now := time.Duration(0); now < time.Hour && len(p.taker.pulls) > 0; now += 10 * time.Millisecond {
		p.alarms.Ring(now)
		p.taker.Advance(now)
	}
	if ends != 1 {
		t.Fatalf("the pull ended %d times", ends)
	}
	return ok
}

func (p *pair) mustPull(t *testing.T) {
	ok := p.pull(t)
	for theirs := range p.giver.index.From(blob.Key{}, ring.Whole.Last) {
		if mine, has := p.taker.index.Get(theirs.Key); !ok || !has || theirs.Newer(mine.Location) {
			t.Fatalf("the pull succeeded: %t, and left %v for %v", ok, mine, theirs)
		}
	}
}

func recordOf(i int, version uint32) keyindex.Record {
	return keyindex.Record{Key: blob.KeyOf(binary.AppendUvarint(nil, uint64(i))), Location: keyindex.NewLocation(version, []ring.ID{1, 2, 3, 4})}
}

func TestAPullBringsWhatIsLackingOrOlderAndLittleElse(t *testing.T) {
	const count = 20_000
	for name, c := range map[string]struct {
		version   func(i int) uint32 // the taker's, or 0 for none; the giver's is 2
		mostBytes int
	}{
		"the same":      {func(int) uint32 { return 2 }, 0},
		"one lacking":   {func(i int) uint32 { return 2 * uint32(min(i, 1)) }, 2000},
		"one older":     {func(i int) uint32 { return 1 + uint32(min(i, 1)) }, 2000},
		"one newer":     {func(i int) uint32 { return 3 - uint32(min(i, 1)) }, 2000},
		"a tenth older": {func(i int) uint32 { return 1 + uint32(min(i%10, 1)) }, 12 * count},
		"a blank disk":  {func(int) uint32 { return 0 }, 39 * count},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair()
			for i := range count {
				if p.giver.index.Learn(0, 0, budget.Writes, recordOf(i, 2)); c.version(i) > 0 {
					p.taker.index.Learn(0, 0, budget.Writes, recordOf(i, c.version(i)))
				}
			}
			p.mustPull(t)
			if bytes := p.taker.bytes + p.giver.bytes; bytes > c.mostBytes {
				t.Errorf("it took %d bytes", bytes)
			}
			if mine, _ := p.taker.index.Get(recordOf(0, 0).Key); mine.Version != max(2, c.version(0)) {
				t.Errorf("the first record is now %v", mine)
			}
		})
	}
}

func TestAPullDoesNotWaitForLocationsThatDiffer(t *testing.T) {
	p := newPair()
	for i := range 20_000 {
		p.giver.index.Learn(0, 0, budget.Writes, recordOf(i, 2))
		p.taker.index.Learn(0, 0, budget.Writes, recordOf(i, 1+2*uint32(i%2)))
	}
	p.giver.index.Learn(0, 0, budget.Writes, recordOf(20_000, 1))
	if p.mustPull(t); p.endedAt > budget.Call {
		t.Errorf("one key took %v of simulated time", p.endedAt)
	}
}

// The pull has used up its free search, and others keep the budget in debt.
func TestPagesOfRecordsWaitForNoBudget(t *testing.T) {
	p := newPair()
	for i := range 100_000 {
		p.giver.index.Learn(0, 0, budget.Writes, recordOf(i, 1))
	}
	p.alarms.Set(budget.Beat, func(peer.Time) { p.taker.pulls[0].wasted = freeWaste })
	var spend func(peer.Time)
	spend = func(now peer.Time) {
		p.taker.Ceiling.Charge(now, 1<<30)
		p.alarms.Set(now+time.Second, spend)
	}
	spend(0)
	p.mustPull(t)
	if waste := p.taker.Calls.Bytes(rpc.Maintenance); waste > 1000 {
		t.Errorf("%d bytes counted as maintenance", waste)
	}
}

// withoutRoom is a pair that must search for one key in so many, while the taker's ceiling is full.
func withoutRoom(every int) *pair {
	p := newPair()
	p.keysAlone = true
	for i := range 20_000 { // each lacks what the other has, so no count shows where to look
		if i%every != 0 {
			p.taker.index.Learn(0, 0, budget.Writes, recordOf(i, 1))
		}
		if i%every != 1 {
			p.giver.index.Learn(0, 0, budget.Writes, recordOf(i, 1))
		}
	}
	var spend func(peer.Time)
	spend = func(now peer.Time) {
		p.taker.Ceiling.Charge(now, 1<<30)
		p.alarms.Set(now+time.Second, spend)
	}
	spend(0)
	return p
}

func TestASearchEndsThoughThereIsNeverRoom(t *testing.T) {
	p := withoutRoom(400)
	p.mustPull(t)
	if p.endedAt > budget.Refresh {
		t.Errorf("fifty keys took %v of simulated time", p.endedAt)
	}
}

func TestASearchForWhichAVoteWaitsNeedsNoRoomWithinItsSourcesQuota(t *testing.T) {
	for used, waits := range map[int]bool{0: false, 1 << 30: true} {
		p := withoutRoom(40)
		p.priority = upkeep.Vital
		p.taker.Budget.Charge(0, p.giver.Self.ID, budget.Searches, used)
		if p.mustPull(t); p.endedAt > budget.Call != waits {
			t.Errorf("with %d bytes of the quota used, the search took %v of simulated time", used, p.endedAt)
		}
	}
}

func TestASearchEndsOnceItsSourceHasCaughtUp(t *testing.T) {
	p := newPair()
	learn := func(k *keeper, step int) {
		for i := 0; i < 100_000; i += step {
			k.index.Learn(0, 0, budget.Writes, recordOf(i, 1))
		}
	}
	learn(p.taker, 1)
	learn(p.giver, 2)
	p.alarms.Set(budget.Settle, func(peer.Time) { learn(p.giver, 1) })
	var spend func(peer.Time) // other searches leave it a call or two in half a minute
	spend = func(now peer.Time) {
		p.taker.Ceiling.Charge(now, 1<<30)
		p.alarms.Set(now+31*time.Second, spend)
	}
	spend(0)
	if p.mustPull(t); p.endedAt > 2*budget.Refresh {
		t.Errorf("it went on for %v of simulated time", p.endedAt)
	}
}

func TestAMatchingFingerprintHidesNoRecord(t *testing.T) {
	p, seen := newPair(), map[uint32]int{}
	for i := 0; p.giver.index.Len() == 0; i++ {
		f := fingerprint(recordOf(i, 1), keyset.KeysAlone)
		if twin, clash := seen[f]; clash {
			p.taker.index.Learn(0, 0, budget.Writes, recordOf(twin, 1))
			p.giver.index.Learn(0, 0, budget.Writes, recordOf(i, 1))
		}
		seen[f] = i
	}
	p.mustPull(t)
}

// Digests once added up a hash that could be run backwards, so a publisher could make any key's twin.
func TestATwinOfAKeyDoesNotHideIt(t *testing.T) {
	stateOf := func(key blob.Key) (state uint64) { // before the last eight bytes
		for at := 0; at < 24; at += 8 {
			state = (state ^ binary.BigEndian.Uint64(key[at:])) * 0x9e3779b97f4a7c15
			state ^= state >> 32
		}
		return state
	}
	p, hidden := newPair(), recordOf(0, 1)
	for i := 1; i < 1000; i++ {
		p.giver.index.Learn(0, 0, budget.Writes, recordOf(i, 1))
		p.taker.index.Learn(0, 0, budget.Writes, recordOf(i, 1))
	}
	twin := hidden
	twin.Key[20]++
	binary.BigEndian.PutUint64(twin.Key[24:], binary.BigEndian.Uint64(hidden.Key[24:])^stateOf(hidden.Key)^stateOf(twin.Key))
	p.giver.index.Learn(0, 0, budget.Writes, hidden)
	p.taker.index.Learn(0, 0, budget.Writes, twin)
	theirs, complete := p.giver.index, false
	source := Source{Contact: p.giver.Self.Contact, Span: partition.Everything, Serial: theirs.Serial, Keys: theirs.Digest(ring.Whole, keyset.KeysAlone)}
	p.taker.Pull(0, source, false, func(peer.Time, bool) { _, complete = p.taker.index.Get(hidden.Key) })
	for now := time.Duration(0); now < time.Minute; now += 10 * time.Millisecond {
		p.alarms.Ring(now)
	}
	if !complete {
		t.Error("the pull has left the key out")
	}
}

func TestRecordsThatShareOnePositionArePulledPageByPage(t *testing.T) {
	p := newPair()
	for i := range 2000 {
		record := recordOf(i, 1)
		copy(record.Key[:], "one label")
		if p.giver.index.Learn(0, 0, budget.Writes, record); i%2 == 0 {
			p.taker.index.Learn(0, 0, budget.Writes, record)
		}
	}
	p.mustPull(t)
}

func TestNotesArePulledWithTheirProofsInPagesThatFit(t *testing.T) {
	p, label, proof := newPair(), blob.LabelFor("a"), strings.Repeat("p", 620)
	for i := range 1000 {
		note := keyindex.Record{Key: label.FirstKey(ring.ID(i)), Proof: proof}
		p.giver.index.Learn(0, 0, budget.Writes, note, recordOf(i, 1))
	}
	p.mustPull(t)
	if note, _ := p.taker.index.Get(label.FirstKey(999)); note.Proof != proof {
		t.Errorf("the last note's proof is %q", note.Proof)
	}
}

func TestAMovedNoteIsPulledWithoutItsProof(t *testing.T) {
	const notes = 10
	p, proof := newPair(), strings.Repeat("p", 620)
	for i := range notes {
		key := blob.LabelFor("a").FirstKey(ring.ID(i))
		p.taker.index.Learn(0, 0, budget.Writes, keyindex.Record{Key: key, Location: recordOf(i, 1).Location, Proof: proof})
		p.giver.index.Learn(0, 0, budget.Writes, keyindex.Record{Key: key, Location: recordOf(i, 2).Location, Proof: proof})
	}
	p.mustPull(t)
	if bytes := p.taker.Calls.Bytes(rpc.Repair); bytes > notes*int64(len(proof))/2 {
		t.Errorf("it took %d bytes", bytes)
	}
}

func TestAPullFailsIfItsSourceMayHaveLostRecordsMeanwhile(t *testing.T) {
	p := newPair()
	for i := range 2000 {
		p.giver.index.Learn(0, 0, budget.Writes, recordOf(i, 1))
	}
	p.alarms.Set(50*time.Millisecond, func(peer.Time) { p.giver.index.Serial++ })
	if p.pull(t) {
		t.Error("it succeeded")
	}
}

// Under puts two keepers hear of the same keys, a little apart and not in the same order.
func TestAKeeperThatIsOnlyAheadSearchesNothing(t *testing.T) {
	const old = 2000
	for name, c := range map[string]struct {
		taker, giver []int // the latest keys of each
		searches     bool
	}{
		"by one":             {[]int{1}, nil, false},
		"by many":            {[]int{1, 2, 3, 4, 5, 6, 7, 8, 9}, []int{2, 1}, false},
		"in another order":   {[]int{1, 2, 3, 4}, []int{4, 2}, false},
		"and it lacks one":   {[]int{1, 2, 3}, []int{1, 4}, true},
		"and it lacks a few": {[]int{1, 2, 3, 4, 5, 6, 7}, []int{8, 9, 10}, true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair()
			for k, latest := range map[*keeper][]int{p.taker: c.taker, p.giver: c.giver} {
				for i := range old {
					k.index.Learn(0, 0, budget.Writes, recordOf(i, 1))
				}
				for _, i := range latest {
					k.index.Learn(0, 0, budget.Writes, recordOf(old+i, 1))
				}
			}
			if p.mustPull(t); p.taker.bytes > 0 != c.searches {
				t.Errorf("it sent %d bytes", p.taker.bytes)
			}
		})
	}
}
