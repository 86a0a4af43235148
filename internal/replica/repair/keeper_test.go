package repair

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// rig is a Host in one window of six keepers, 1 to 6, so that the first four are the holders of every key.
type rig struct {
	*Keeper
	window      []peer.Info
	elsewhere   map[blob.Key]int // how many of the others have each blob, from the first on
	room        int
	now         peer.Time
	alarms      call.Alarms
	lastSources []peer.Contact
	fetched     []blob.Key
	askedToKeep []ring.ID
	lostAt      map[ring.ID]peer.Time
	keysAsked   int // of single keepers
}

func newRig(self ring.ID, room int) *rig {
	r := &rig{elsewhere: map[blob.Key]int{}, room: room}
	for id := range ring.ID(6) {
		r.window = append(r.window, peer.Info{Contact: peer.Contact{ID: id + 1}})
	}
	r.Keeper = New(Config{Self: self, Host: r, Names: new(names.Set), Held: new(names.Set), Pace: NodePace()})
	r.Assign(0, placement.Stretches{{Span: placement.Everything, Window: r.window, Line: r.window}})
	return r
}

func (r *rig) blob(copiesElsewhere int) blob.Key {
	key := blob.KeyOf([]byte{byte(len(r.elsewhere)), byte(len(r.elsewhere) >> 8)})
	r.Names.Add(key)
	r.elsewhere[key] = copiesElsewhere
	return key
}

func (r *rig) run(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += time.Second {
		r.Beat(r.now)
		r.alarms.Ring(r.now)
	}
}

func (r *rig) holders(key blob.Key) (list []peer.Contact) {
	for _, k := range r.window {
		if k.ID != r.Self && len(list) < r.elsewhere[key] {
			list = append(list, k.Contact)
		}
	}
	return list
}

func (r *rig) Census(now peer.Time, keys []blob.Key, _ []peer.Info, done func(peer.Time, [][]peer.Contact, int)) {
	var holders [][]peer.Contact
	for _, key := range keys {
		holders = append(holders, r.holders(key))
	}
	done(now, holders, 1000*len(keys))
}

func (r *rig) Fetch(now peer.Time, key blob.Key, sources []peer.Contact, done func(peer.Time, Outcome, int64)) {
	r.lastSources = sources
	if r.Held.Len() >= r.room {
		done(now, NoRoom, 1<<20)
		return
	}
	r.fetched = append(r.fetched, key)
	r.Held.Add(key)
	done(now, Stored, 1<<20)
}

func (r *rig) AskToStandIn(now peer.Time, keeper peer.Contact, key blob.Key, _ int64, _ []peer.Contact, done func(peer.Time, bool)) {
	r.askedToKeep = append(r.askedToKeep, keeper.ID)
	r.elsewhere[key]++
	done(now, true)
}

func (r *rig) AskForStock(now peer.Time, keeper peer.Contact, keys []blob.Key, done func(peer.Time, Stock)) {
	stock := Stock{Heard: true, LostAt: r.lostAt[keeper.ID] - 1}
	for _, key := range keys {
		stock.Held = append(stock.Held, slices.Contains(r.holders(key), keeper))
	}
	r.keysAsked += len(keys)
	done(now, stock)
}

func (r *rig) AskToVouch(now peer.Time, keeper peer.Contact, key blob.Key, done func(peer.Time, bool)) {
	done(now, keeper.ID == r.Self || slices.Contains(r.holders(key), keeper))
}

func (r *rig) Locate(now peer.Time, _ placement.Slice, done func(peer.Time, []peer.Info)) {
	done(now, r.window)
}

func (r *rig) Keepers() []peer.Info                   { return r.window }
func (r *rig) Delete(blob.Key)                        {}
func (r *rig) Space() (used, limit int64)             { return int64(r.Held.Len()) << 20, int64(r.room) << 20 }
func (r *rig) Banned(blob.Key) bool                   { return false }
func (r *rig) Soon(now peer.Time, do func(peer.Time)) { r.alarms.Set(now, do) }

func TestTheRarestBlobsAreFetchedFirst(t *testing.T) {
	r := newRig(1, 1000)
	for i := range 90 {
		r.blob(1 + i%3)
	}
	r.run(2 * time.Second)
	if len(r.fetched) != 90 || !slices.IsSortedFunc(r.fetched, func(a, b blob.Key) int { return r.elsewhere[a] - r.elsewhere[b] }) {
		t.Errorf("%d of 90 were fetched, or not in order", len(r.fetched))
	}
}

func TestLostBlobsAreAskedForWithinTheAllowanceAndHoldNothingUp(t *testing.T) {
	r := newRig(1, 1000)
	for range 500 {
		r.blob(0)
	}
	r.run(time.Hour)
	before, fresh := r.Stats().VainBytes, r.blob(3)
	r.Want(r.now, fresh)
	if r.run(2 * time.Second); !r.Held.Has(fresh) {
		t.Error("a blob that could be had was kept waiting")
	}
	const period = 10 * time.Hour
	r.run(period)
	if rate := float64(r.Stats().VainBytes-before) / period.Seconds(); rate == 0 || rate > 1.1*NodePace().Retries.Rate {
		t.Errorf("it spent %.0f B/s on blobs that nobody has", rate)
	}
}

func TestFirstTriesInACutLeaveNoLongDebt(t *testing.T) {
	r := newRig(1, 1000)
	for range r.room {
		r.blob(0)
	}
	r.run(time.Minute)
	for key := range r.elsewhere {
		r.elsewhere[key] = 3
	}
	if r.run(10 * time.Minute); r.Held.Len() != r.room { // one census of retries is seven minutes' allowance
		t.Errorf("it holds %d, and is %v in debt", r.Held.Len(), r.Pace.Retries.Wait(r.now))
	}
}

func TestAStoreThatHasComeByRoomDoesNotPayForHavingBeenFull(t *testing.T) {
	r := newRig(1, 0)
	r.blob(3)
	hidden := r.blob(0)
	r.run(time.Minute)
	r.Pace.Retries.Spend(r.now, 1_000_000) // on offers that all refused
	r.room = 100
	r.run(5 * time.Second)
	r.elsewhere[hidden] = 3
	if r.run(2 * time.Minute); !r.Held.Has(hidden) {
		t.Errorf("it lacks the blob, and is %v in debt", r.Pace.Retries.Wait(r.now))
	}
}

func TestAHolderWithNoRoomFindsOneStandInAndSheds(t *testing.T) {
	r := newRig(1, 1)
	r.Held.Add(r.blob(3))
	r.blob(3)
	if r.run(time.Minute); !slices.Equal(r.askedToKeep, []ring.ID{5}) || r.Shed() == 0 {
		t.Errorf("it asked %v, and sheds %d", r.askedToKeep, r.Shed())
	}
}

func TestAHolderWithNoRoomAndNoAllowanceFindsAllTheStandInsThatABlobNeeds(t *testing.T) {
	r := newRig(1, 0)
	r.Pace.Retries = peer.Allowance{}
	r.blob(1)
	if r.run(time.Minute); !slices.Equal(r.askedToKeep, []ring.ID{3, 4, 5}) {
		t.Errorf("it asked %v", r.askedToKeep)
	}
}

func TestALossIsAskedAboutOnceAndOnlyOfTheKeeperThatHadIt(t *testing.T) {
	r := newRig(1, 0)
	r.Pace.Retries = peer.Allowance{}
	const blobs = 300
	var last blob.Key
	for range blobs {
		last = r.blob(4)
	}
	if r.run(10 * time.Minute); r.keysAsked != 0 {
		t.Errorf("it asked about %d copies though none was lost", r.keysAsked)
	}
	r.elsewhere[last], r.lostAt = 3, map[ring.ID]peer.Time{5: r.now}
	if r.run(10 * time.Minute); r.keysAsked != blobs || !slices.Equal(r.askedToKeep, []ring.ID{5}) {
		t.Errorf("it asked about %d copies, and asked %v to stand in", r.keysAsked, r.askedToKeep)
	}
}

func TestABlobThatWaitedIsNotAskedOfKeepersThatLeftMeanwhile(t *testing.T) {
	r := newRig(1, 0)
	for range 20 {
		r.blob(5)
	}
	r.run(time.Second) // all are counted, and most wait while the full store rests
	r.window = r.window[:5]
	if r.run(firstRetry); len(r.lastSources) != 4 {
		t.Errorf("it asked %v", r.lastSources)
	}
}

func TestSurplusGoesOnlyWhenCrowdedAndVouchedForByFourOthers(t *testing.T) {
	for _, c := range []struct {
		room, elsewhere int
		goes            bool
	}{{1, 4, true}, {1, 3, false}, {2, 5, false}} {
		r := newRig(6, c.room)
		r.Held.Add(r.blob(c.elsewhere))
		if r.run(time.Minute); (r.Held.Len() == 0) != c.goes {
			t.Errorf("%+v: it holds %d", c, r.Held.Len())
		}
	}
}

// slowVouches holds back the answers to requests to vouch.
type slowVouches struct {
	*rig
	answers []func(peer.Time, bool)
}

func (s *slowVouches) AskToVouch(_ peer.Time, _ peer.Contact, _ blob.Key, done func(peer.Time, bool)) {
	s.answers = append(s.answers, done)
}

func TestACopyThatWasPromisedMeanwhileIsNotDeletedOnEarlierVouches(t *testing.T) {
	r := newRig(6, 1)
	host, key := &slowVouches{rig: r}, r.blob(4)
	r.Host = host
	r.Held.Add(key)
	r.run(time.Second)
	earlier := host.answers
	r.Keep(key)
	r.run(surplusRest + 2*time.Second) // it comes round to the copy again
	for _, answer := range earlier {
		answer(r.now, true)
	}
	if len(earlier) == 0 || !r.Held.Has(key) {
		t.Errorf("after %d vouches it holds the copy: %t", len(earlier), r.Held.Has(key))
	}
}

// slowRefusals answers later, as a real keeper does, and only one keeper has room.
type slowRefusals struct {
	*rig
	roomOn ring.ID
}

func (s *slowRefusals) AskToStandIn(now peer.Time, keeper peer.Contact, _ blob.Key, _ int64, _ []peer.Contact, done func(peer.Time, bool)) {
	s.askedToKeep = append(s.askedToKeep, keeper.ID)
	s.alarms.Set(now+time.Second, func(now peer.Time) { done(now, keeper.ID == s.roomOn) })
}

func TestOneShortWardIsOfferedToEveryKeeper(t *testing.T) {
	r := newRig(1, 0)
	host := &slowRefusals{rig: r}
	r.Host, r.Pace.Retries = host, peer.Allowance{}
	key := r.blob(3)
	r.run(2 * time.Minute)
	host.roomOn, r.askedToKeep = 6, nil
	if r.run(10 * time.Minute); r.wards[key].short() {
		t.Errorf("keeper 6 has room, and it asked %v", r.askedToKeep)
	}
}

func TestOneKeeperAtManyAddressesIsOneCopy(t *testing.T) {
	var holders []peer.Contact
	for port := range uint16(4) {
		holders = append(holders, peer.Contact{ID: 2, Addr: netip.AddrPortFrom(netip.IPv6Loopback(), 1+port)})
	}
	if got := tallyOf(blob.Key{}, holders, 0, newRig(1, 0).window); len(got.copies) != 1 {
		t.Errorf("%d copies", len(got.copies))
	}
}
