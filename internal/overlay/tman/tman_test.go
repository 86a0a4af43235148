package tman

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
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

func TestSlotsTileTheDistances(t *testing.T) {
	for slot := range slotCount {
		if end := slotEnd(slot); slotOf(end) != slot || end < math.MaxUint64 && slotOf(end+1) == slot {
			t.Errorf("slot %d does not end at %x", slot, end)
		}
	}
}

func TestAnArcOnTheWireHoldsTheTrueOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		first := ring.ID(random.Uint64())
		arc := ring.Arc{First: first, Last: first + ring.ID(random.Uint64()>>(1+random.IntN(63)))}
		var w wire.Writer
		writeArc(&w, arc)
		if got := readArc(wire.NewReader(w)); !got.Contains(arc.First) || !got.Contains(arc.Last) || got.Share() > arc.Share()+1e-9 {
			t.Fatalf("%v became %v", arc, got)
		}
	}
}

// rig is a view of four a side, at place 1000, that counts its requests to each peer. Those in live answer them.
type rig struct {
	*Nearest
	view   *View
	now    peer.Time
	live   []int
	delay  time.Duration // of their answers
	due    []answer
	asked  map[int]int
	told   []int // by a notice
	silent []int
}

type answer struct {
	from        int
	askedAt, at peer.Time
}

const hearsayTries, memberTries = 2, 8

var full = []int{1010, 1020, 1030, 1040, 960, 970, 980, 990}

func newRig(members ...int) *rig {
	r := &rig{asked: map[int]int{}, live: members}
	port := &gossip.Port{
		Self: info(1000), Standing: gossip.Member, Round: 2 * time.Second, Sender: r, Peers: new(rpc.Peers), Ceiling: new(upkeep.Ceiling),
	}
	port.Peers.Sessions = func(peer.Time, peer.Contact) bool { return true }
	shape := Shape{Kind: gossip.Ring, Calm: 2, Burst: 8, Meets: 2, Priority: upkeep.Holders, Tries: memberTries, HearsayTries: hearsayTries}
	r.Nearest = NewNearest(0, shape, 4, port, host{r})
	r.view = &r.View
	for _, place := range members {
		r.hear(place, gossip.RingReply)
	}
	r.Placed()
	return r
}

// Places are far enough apart for an arc on the wire to tell them apart.
const placeBits = 40

func info(place int) peer.Info {
	return peer.Info{Contact: peer.Contact{ID: ring.ID(place) << placeBits, Addr: netip.MustParseAddrPort("192.0.2.1:1")}}
}

func (r *rig) Send(now peer.Time, to peer.Contact, message []byte) int {
	place := int(to.ID >> placeBits)
	if gossip.Kind(message[0]) == gossip.Notice {
		r.told = append(r.told, place)
	}
	if gossip.Kind(message[0]) == r.view.Kind {
		if r.asked[place]++; slices.Contains(r.live, place) {
			r.due = append(r.due, answer{place, now, now + r.delay})
		}
	}
	return 0
}

type host struct{ *rig }

func (h host) Offer(now peer.Time, d gossip.Descriptor, from ring.ID) { h.view.Offer(now, d, from) }
func (h host) Silent(_ peer.Time, info peer.Info) {
	h.silent = append(h.silent, int(info.ID>>placeBits))
}
func (h host) Known() []Table { return []Table{h.members} }

func (r *rig) message(from int, kind gossip.Kind, body []byte) *gossip.Message {
	return &gossip.Message{Header: gossip.Header{Kind: kind, Standing: gossip.Member}, From: info(from), Body: *wire.NewReader(body)}
}

func (r *rig) hear(from int, kind gossip.Kind) { r.view.Heard(r.now, r.message(from, kind, nil)) }

func (r *rig) offer(place, from int, heard peer.Time) {
	r.view.Offer(r.now, gossip.Descriptor{Info: info(place), Heard: heard}, info(from).ID+ring.ID(from))
}

const step = 10 * time.Millisecond

// leave uses up the ceiling, but for so many bytes at the next step.
func (r *rig) leave(p upkeep.Priority, bytes int) {
	r.port.Ceiling.Charge(r.now+step, max(0, r.port.Ceiling.Room(r.now+step, p)-bytes))
}

func (r *rig) run(d time.Duration) {
	for range d / step {
		r.now += step
		for ; len(r.due) > 0 && r.due[0].at <= r.now; r.due = r.due[1:] {
			r.port.Answered = r.due[0].askedAt
			r.port.Peers.NoteRoundTrip(r.now, peer.Identity{MayStore: true}, r.now-r.due[0].askedAt)
			r.hear(r.due[0].from, r.view.Kind+1)
		}
		r.view.Tick(r.now)
	}
}

// exchanges runs for a while, and counts the requests that were sent.
func (r *rig) exchanges(d time.Duration, each func()) (count int) {
	clear(r.asked)
	for range d / (10 * time.Millisecond) {
		each()
		r.run(10 * time.Millisecond)
	}
	for _, asked := range r.asked {
		count += asked
	}
	return count
}

func (r *rig) expect(t *testing.T, want ...int) {
	t.Helper()
	if got := r.members.Infos(); !slices.EqualFunc(got, want, func(p peer.Info, place int) bool { return p == info(place) }) {
		t.Fatalf("the view has %v, want %d", got, want)
	}
}

func (r *rig) expectArc(t *testing.T, first, last int) {
	t.Helper()
	if want := (ring.Arc{First: info(first).ID, Last: info(last).ID}); r.Arc() != want {
		t.Errorf("the arc is %v, want %v", r.Arc(), want)
	}
}

func TestTheNearestOnEachSideWin(t *testing.T) {
	r := newRig(append(full, 1005, 1050, 995, 500)...)
	r.expect(t, 1005, 1010, 1020, 1030, 970, 980, 990, 995)
	r.expectArc(t, 970, 1030)
}

func TestHearsayDisplacesNobodyAndCostsTwoRequests(t *testing.T) {
	r := newRig(full...)
	for range 3 {
		r.offer(1001, 1010, 0)
		r.run(time.Second)
	}
	r.expect(t, full...)
	if r.asked[1001] != hearsayTries {
		t.Errorf("it was asked %d times", r.asked[1001])
	}
	r.offer(1001, 1010, r.now)
	if r.run(100 * time.Millisecond); r.asked[1001] != hearsayTries+1 {
		t.Error("word of life after its eviction was ignored")
	}
}

func TestASummaryThatLacksAMemberOnlyHasItAsked(t *testing.T) {
	r := newRig(full...)
	r.now, r.calmAt = 3*time.Second, 4*time.Second
	var request wire.Writer
	writeArc(&request, ring.Whole)
	writeArc(&request, ring.Whole)
	has := make(filter, 32)
	for _, place := range []int{1010, 1040, 960, 970, 980, 990} {
		peer := info(place)
		has.probe(&peer, 0, true)
	}
	request.Raw(has)
	r.live = slices.DeleteFunc(slices.Clone(full), func(place int) bool { return place == 1020 })
	r.Answer(r.now, r.message(1010, gossip.Ring, request), 0)
	if r.run(150 * time.Millisecond); len(r.asked) != 2 || r.asked[1020] != 1 || r.asked[1030] != 1 {
		t.Errorf("asked %v", r.asked)
	}
	r.run(3 * time.Second)
	r.expect(t, full...)
	r.run(time.Second)
	r.expect(t, 1010, 1030, 1040, 960, 970, 980, 990)
	if r.asked[1020] != memberTries || !slices.Equal(r.silent, []int{1020}) {
		t.Errorf("asked %v, and found %d silent", r.asked, r.silent)
	}
}

// Behind a one-way cut, an evicted peer's requests still arrive.
func TestAnEvictedPeerMustAnswerToComeBack(t *testing.T) {
	r := newRig(1010, 990)
	r.live = nil
	r.Drop(r.now, info(1010).ID)
	r.run(time.Second)
	r.hear(1010, gossip.Ring)
	r.hear(1020, gossip.Ring)
	r.hear(1030, gossip.Finger)
	r.expect(t, 1020, 990)
	r.hear(1010, gossip.RingReply)
	r.expect(t, 1010, 1020, 990)
}

func TestAVacancyDoesNotMakeALargeRingLookWhole(t *testing.T) {
	r := newRig(full...)
	r.Drop(r.now, info(1010).ID)
	r.hear(1<<(63-placeBits), gossip.RingReply)
	r.expect(t, 1020, 1030, 1040, 960, 970, 980, 990)
	r.expectArc(t, 960, 1040)
}

func TestOneMemberCannotCrowdOutTheHearsayOfOthers(t *testing.T) {
	r := newRig(full...)
	const liar, honest = 1010, 1020
	for _, place := range []int{1001, 1002, 1003, 1004, 996, 997, 998, 999} {
		r.offer(place, liar, 0)
	}
	r.offer(1025, honest, 0)
	if r.run(500 * time.Millisecond); r.asked[1025] == 0 {
		t.Errorf("asked %v", r.asked)
	}
}

func TestAPeerThatANeighbourStillListsIsTriedAgainOncePerPardon(t *testing.T) {
	r := newRig(full...)
	for range 50 {
		r.offer(1001, 1010, 0)
		r.run(time.Second)
	}
	if r.asked[1001] != 3*hearsayTries {
		t.Errorf("it was asked %d times in 50 s", r.asked[1001])
	}
}

func TestTheRateRisesUpToABoundAndFallsBack(t *testing.T) {
	r, nothing := newRig(full...), func() {}
	r.run(10 * time.Second)
	if calm := r.exchanges(10*time.Second, nothing); calm != 10 {
		t.Errorf("%d exchanges in five calm rounds", calm)
	}
	if count := r.exchanges(2*time.Second, func() { r.Refresh(r.now) }); count < fastestChecks/2 || count > fastestChecks {
		t.Errorf("%d exchanges in a round of endless doubts", count)
	}
	r.run(time.Second)
	if count := r.exchanges(10*time.Second, nothing); count != 10 {
		t.Errorf("%d exchanges in the next five", count)
	}
}

func TestOnlyTheSuccessorsSilenceHasEveryMemberTold(t *testing.T) {
	for dead, want := range map[int]bool{1010: true, 1020: false} {
		r := newRig(full...)
		r.run(10 * time.Second)
		r.live = slices.DeleteFunc(slices.Clone(full), func(place int) bool { return place == dead })
		r.Doubt(r.now, info(dead).ID)
		if r.exchanges(3*time.Second, func() {}); len(r.told) == len(full)-1 != want {
			t.Errorf("with %d dead, it told %v", dead, r.told)
		}
	}
}

func TestAFilterHasAllThatWasPutInAndFewOthers(t *testing.T) {
	const peers, tests = 52, 10_000
	has, wrong := make(filter, peers+filterSlack), 0
	for place := range peers + tests {
		peer := info(place)
		if found := has.probe(&peer, 7, place < peers); place >= peers && found {
			wrong++
		} else if place < peers && !has.probe(&peer, 7, false) {
			t.Fatalf("%d is missing", place)
		}
	}
	if wrong > tests/50 {
		t.Errorf("it has %d of %d others", wrong, tests)
	}
}

func TestBehindALongQueueNobodyIsEvictedAndNothingGoesFaster(t *testing.T) {
	r := newRig(full...)
	r.run(10 * time.Second)
	r.delay = 7 * time.Second // twice what a silent peer is given
	r.run(30 * time.Second)
	r.delay = 800 * time.Millisecond
	r.run(30 * time.Second)
	doubtAll := func() {
		for _, place := range full {
			r.Doubt(r.now, info(place).ID)
		}
	}
	if count := r.exchanges(10*time.Second, doubtAll); count > 10 || len(r.silent) > 0 {
		t.Errorf("%d exchanges in five rounds, and %d were evicted", count, r.silent)
	}
}

func TestWithoutRoomOnlyTheNearestAreWatched(t *testing.T) {
	r := newRig(full...)
	r.run(10 * time.Second)
	hog := func() {
		r.leave(upkeep.Ring, -1)
		r.offer(1035, 1010, r.now)
	}
	if count := r.exchanges(10*time.Second, hog); count > 10 || r.asked[1010] < 5 || count != r.asked[1010]+r.asked[990] {
		t.Errorf("it asked %v", r.asked)
	}
	r.expect(t, full...)
}

// newFingers is a rig whose view is of fingers.
func newFingers(shape Shape) (*rig, *Fingers) {
	r := newRig()
	shape.Kind, shape.Calm, shape.Tries, shape.HearsayTries = gossip.Finger, 1, 3, 2
	f := NewFingers(0, shape, r.port, host{r})
	r.view, r.port.Rand = &f.View, rand.New(rand.NewPCG(1, 1))
	return r, f
}

// slotPlace is a place in the i'th of the fifteen far slots.
func slotPlace(i int) int { return 2000 + i<<(60-placeBits) }

func TestNewPeersAreMetNoFasterThanTheShapeAllowsAndOnlyWithRoom(t *testing.T) {
	for room, want := range map[int]int{100_000: 2 + 5, -1: 0} {
		r, f := newFingers(Shape{Burst: 2, Meets: 1, Priority: upkeep.Routine})
		for i := 1; i <= 15; i++ {
			r.live = append(r.live, slotPlace(i))
			r.offer(slotPlace(i), i, 0)
		}
		r.exchanges(9*time.Second, func() { r.leave(upkeep.Routine, room) })
		if met := len(f.Members()); met > want || met < want-1 {
			t.Errorf("with room for %d B, it met %d", room, met)
		}
	}
}

func TestAFingerIsPassedOnOnceEachTimeThatItSaysItIsNotCrowded(t *testing.T) {
	r, f := newFingers(Shape{})
	for _, crowded := range []bool{false, true, false} {
		m := r.message(slotPlace(8), gossip.FingerReply, nil)
		m.Crowded = crowded
		f.Heard(0, m)
		offers := 0
		for asker := range 5 {
			offers += len(f.answer(0, r.message(asker+1, gossip.Finger, []byte{0xaa, 0xaa, 0xaa, 0xaa}), []Table{f.Members(), nil}))
		}
		if offers > 1 || offers == 0 != crowded {
			t.Errorf("crowded %v: it was offered %d times", crowded, offers)
		}
	}
}

// Its turns are a round apart, so each is due to the watch on the successor, and the members stay in doubt.
func TestAnOverloadedViewStillLooksForANearerSuccessor(t *testing.T) {
	r := newRig(full...)
	turn := func() {
		r.now += 2 * r.port.Round
		r.leave(upkeep.Ring, 0)
		r.view.doubtAll(r.now)
		r.view.step(r.now)
	}
	sizes := &sizer{Sender: r}
	r.port.Sender = sizes
	r.port.Send(r.now, info(1040).Contact, gossip.Ring, nil)
	bare := sizes.last
	turn()
	if r.asked[1010] != 1 || sizes.last <= bare {
		t.Errorf("the successor got %d requests, the last of %d bytes; a bare one has %d", r.asked[1010], sizes.last, bare)
	}
	r.hear(1010, gossip.RingReply)
	r.hear(998, gossip.RingReply)
	r.offer(1005, 1010, r.now)
	turn()
	if r.asked[1005] != 1 {
		t.Errorf("it asked %v, and not the nearer peer", r.asked)
	}
}

type sizer struct {
	peer.Sender
	last int
}

func (s *sizer) Send(now peer.Time, to peer.Contact, message []byte) int {
	s.last = len(message)
	return s.Sender.Send(now, to, message)
}

// The rig's predecessor never calls, and so is asked.
func TestAQuietViewWatchesOnlyItsSuccessorUntilSomethingChanges(t *testing.T) {
	r := newRig(full...)
	r.Sweep = gossip.Trickle{Brisk: 20 * time.Second, Longest: 20 * time.Second}
	r.run(2 * time.Minute)
	if count := r.exchanges(time.Minute, func() {}); count-r.asked[990] > 34 || r.asked[1010] < 30 {
		t.Errorf("in 30 quiet rounds it asked %v", r.asked)
	}
	r.live = append(r.live, 1025)
	r.hear(1025, gossip.RingReply)
	if count := r.exchanges(20*time.Second, func() {}); count < 19 {
		t.Errorf("in the ten rounds after a change it asked %v", r.asked)
	}
}

func TestANoticeEvictsNobodyAndALiarIsSoonIgnored(t *testing.T) {
	r := newRig(full...)
	r.Sweep = gossip.Trickle{Longest: time.Hour}
	r.run(time.Minute)
	// Places have no low bits, so this names every member.
	accuseAll := func() { r.TakeNotice(r.now, r.message(990, gossip.Notice, make([]byte, 4))) }
	r.exchanges(time.Second, accuseAll)
	if len(r.asked) != len(full) {
		t.Errorf("it asked %v", r.asked)
	}
	r.exchanges(time.Minute, accuseAll)
	if count := r.exchanges(time.Minute, accuseAll); count-r.asked[990] > 45 || len(r.silent) > 0 {
		t.Errorf("the lies cost %d exchanges a minute, and the members %v", count, r.silent)
	}
}

func TestAMemberThatANoticeNamesIsAskedBeforeNearerOnesInDoubt(t *testing.T) {
	r := newRig(full...)
	r.run(time.Minute)
	r.view.doubtAll(r.now)
	far := r.members.Find(r.port.Self.ID, info(1040).ID)
	far.accused = true
	if next, _ := r.selectPeer(r.now); next != far {
		t.Errorf("it asks %v", next.ID)
	}
}

func TestANewcomerIsLedRoundACrowdedPeer(t *testing.T) {
	const newcomer, nearest = 5000, 1040
	r := newRig(full...)
	r.port.Thronged = func(peer.Time) bool { return true }
	var w wire.Writer
	writeArc(&w, ring.Whole)
	writeArc(&w, ring.Arc{})
	for _, isCrowded := range []bool{false, true} {
		word := r.message(nearest, gossip.RingReply, nil)
		word.Crowded = isCrowded
		r.Heard(r.now, word)
		offers := r.answer(r.now, r.message(newcomer, gossip.Ring, w), []Table{r.members})
		if isOffered := slices.ContainsFunc(offers, func(d gossip.Descriptor) bool { return d.ID == info(nearest).ID }); isOffered == isCrowded {
			t.Errorf("crowded: %v, offered: %v", isCrowded, isOffered)
		}
	}
}
