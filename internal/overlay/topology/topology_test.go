package topology

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
)

func TestSlotsTileTheDistances(t *testing.T) {
	for slot := range slotCount {
		if end := slotEnd(slot); slotOf(end) != slot || end < math.MaxUint64 && slotOf(end+1) == slot {
			t.Errorf("slot %d does not end at %x", slot, end)
		}
	}
	if slotOf(1<<44) == slotCount || slotOf(1<<44-1) != slotCount {
		t.Error("the shortest slot does not start at a millionth of the ring")
	}
}

func TestAPackedDistanceIsJustUnderTheTrueOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		distance := random.Uint64() >> random.IntN(64)
		if got := unpackDistance(packDistance(distance)); got > distance || distance-got > distance/500 {
			t.Fatalf("%x came back as %x", distance, got)
		}
	}
}

// rig is a view of four a side, at position 1000, that counts its requests to each peer.
type rig struct {
	*View
	now    peer.Time
	asked  map[ring.ID]int
	silent []ring.ID
}

func newRig(verified ...ring.ID) *rig {
	r := &rig{asked: map[ring.ID]int{}}
	port := &gossip.Port{Self: info(1000), Standing: gossip.Member, Round: time.Hour, Sender: r, Peers: new(rpc.Peers)}
	r.View = NewView(Shape{Kind: gossip.Ring, Side: 4, Batch: 2, Parallel: 8, Tries: hearsayTries}, port, rumours{r}, &gossip.Tombstones{})
	for _, id := range verified {
		r.hear(id, gossip.RingReply)
	}
	return r
}

func info(id ring.ID) peer.Info {
	return peer.Info{Contact: peer.Contact{ID: id, Addr: netip.MustParseAddrPort("192.0.2.1:1")}}
}

func (r *rig) Send(_ peer.Time, to peer.Contact, _ []byte) int {
	r.asked[to.ID]++
	return 0
}

type rumours struct{ *rig }

func (r rumours) Offer(_ peer.Time, d gossip.Descriptor, from ring.ID) { r.View.Offer(d, from) }
func (r rumours) Silent(_ peer.Time, info peer.Info)                   { r.silent = append(r.silent, info.ID) }

func (r *rig) hear(id ring.ID, kind gossip.Kind) {
	r.Heard(r.now, &gossip.Message{Header: gossip.Header{Kind: kind, Standing: gossip.Member}, From: info(id)})
}

func (r *rig) run(d time.Duration) {
	const step = 10 * time.Millisecond
	for range d / step {
		r.now += step
		r.Tick(r.now)
		r.Repair(r.now)
	}
}

func (r *rig) expect(t *testing.T, want ...ring.ID) {
	t.Helper()
	if got := r.Peers(); !slices.EqualFunc(got, want, func(p peer.Info, id ring.ID) bool { return p.ID == id }) {
		t.Fatalf("the view has %v, want %d", got, want)
	}
}

var full = []ring.ID{1010, 1020, 1030, 1040, 960, 970, 980, 990}

func TestTheNearestOnEachSideWin(t *testing.T) {
	r := newRig(append(full, 1005, 1050, 995, 500)...)
	r.expect(t, 1005, 1010, 1020, 1030, 970, 980, 990, 995)
	if want := (ring.Arc{First: 970, Last: 1030}); r.Arc() != want {
		t.Errorf("the arc is %v, want %v", r.Arc(), want)
	}
}

func TestHearsayDisplacesNobodyAndCostsTwoRequests(t *testing.T) {
	r := newRig(full...)
	rumour := gossip.Descriptor{Info: info(1001)}
	for range 3 {
		r.Offer(rumour, 1010)
		r.run(time.Second)
	}
	r.expect(t, full...)
	if r.asked[1001] != hearsayTries {
		t.Errorf("it was asked %d times", r.asked[1001])
	}
	rumour.Heard = r.now
	r.Offer(rumour, 1010)
	if r.run(100 * time.Millisecond); r.asked[1001] != hearsayTries+1 {
		t.Error("word of life after its eviction was ignored")
	}
}

func TestOnlyOurOwnTimeoutsEvict(t *testing.T) {
	r := newRig(full...)
	r.run(2 * freshEnough)
	r.suspect(r.now, &gossip.Message{Header: gossip.Header{Standing: gossip.Member}}, []ring.ID{1020, 1030})
	r.run(1900 * time.Millisecond)
	r.expect(t, full...)
	r.hear(1030, gossip.RingReply)
	r.run(200 * time.Millisecond)
	r.expect(t, 1010, 1030, 1040, 960, 970, 980, 990)
	if r.asked[1020] != neighbourTries || !slices.Equal(r.silent, []ring.ID{1020}) {
		t.Errorf("asked %v, and found %d silent", r.asked, r.silent)
	}
}

// Behind a one-way cut, an evicted peer's requests still arrive.
func TestAnEvictedPeerMustAnswerToComeBack(t *testing.T) {
	r := newRig(1010, 990)
	r.Drop(r.now, 1010)
	r.run(time.Second)
	r.hear(1010, gossip.Ring)
	r.hear(1020, gossip.Ring)
	r.hear(1030, gossip.Walk)
	r.expect(t, 1020, 990)
	r.hear(1010, gossip.RingReply)
	r.expect(t, 1010, 1020, 990)
}

func TestAVacancyDoesNotMakeALargeRingLookWhole(t *testing.T) {
	r := newRig(full...)
	r.Drop(r.now, 1010)
	r.hear(1<<63, gossip.RingReply)
	r.expect(t, 1020, 1030, 1040, 960, 970, 980, 990)
	if want := (ring.Arc{First: 960, Last: 1040}); r.Arc() != want {
		t.Errorf("the arc is %v, want %v", r.Arc(), want)
	}
}

func TestOneMemberCannotCrowdOutTheHearsayOfOthers(t *testing.T) {
	r := newRig(full...)
	const liar, honest = 1010, 1020
	for _, id := range []ring.ID{1001, 1002, 1003, 1004, 996, 997, 998, 999} {
		r.Offer(gossip.Descriptor{Info: info(id)}, liar)
	}
	r.Offer(gossip.Descriptor{Info: info(1025)}, honest)
	if r.run(100 * time.Millisecond); r.asked[1025] != 1 {
		t.Errorf("asked %v", r.asked)
	}
}

func TestBetterFingersAreTriedAtAPaceButVacanciesAtOnce(t *testing.T) {
	const rounds = 600
	for _, held := range []bool{true, false} {
		r := newRig()
		f := fingers{port: r.port, graves: r.graves}
		for round := range ring.ID(rounds) {
			f.verified, f.candidates = nil, nil
			if held {
				far := info(1 << 63)
				far.Campus = 1
				f.put(&f.verified, entry{Descriptor: gossip.Descriptor{Info: far}})
			}
			f.offer(gossip.Descriptor{Info: info(1<<63 - 1 - round)}, 1)
			f.round(r.now)
		}
		delete(r.asked, 1<<63)
		if want := map[bool]int{true: upgradeBurst + rounds/upgradePace, false: rounds}[held]; len(r.asked) != want {
			t.Errorf("with the slot held: %v, it tried %d, want %d", held, len(r.asked), want)
		}
	}
}

func TestAPeerThatANeighbourStillListsIsTriedAgainOncePerPardon(t *testing.T) {
	r := newRig(full...)
	r.Pardon = 20 * time.Second
	for range 50 {
		r.absorb(r.now, &gossip.Message{From: info(1010)}, &reply{offers: []gossip.Descriptor{{Info: info(1001)}}})
		r.run(time.Second)
	}
	if r.asked[1001] != 3*hearsayTries {
		t.Errorf("it was asked %d times in 50 s", r.asked[1001])
	}
}
