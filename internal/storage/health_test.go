package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/health"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/outage"
	"driftwood/internal/verdict"
)

// restartWith gives every keeper the records of so many blobs, and four keepers in a row a copy of each that is not lost.
func (b *bench) restartWith(held, lost int) (lostKeys []blob.Key) {
	b.run(20 * time.Second)
	var records keyindex.Records
	for i := range held + lost {
		key, ids := blob.KeyOf(fmt.Append(nil, i)), make([]ring.ID, 4)
		for j := range ids {
			ids[j] = b.hosts[(i+j)%len(b.hosts)].self.ID
		}
		for j := 0; j < len(ids) && i < held; j++ {
			h := b.hosts[(i+j)%len(b.hosts)]
			h.store[key], h.journal = true, append(h.journal, inventory.Entry(key, slices.Concat(ids[:j], ids[j+1:])))
		}
		if i >= held {
			lostKeys = append(lostKeys, key)
		}
		records = append(records, keyindex.Record{Key: key, Location: keyindex.NewLocation(1, ids)})
	}
	slices.SortFunc(records, func(a, b keyindex.Record) int { return a.Key.Compare(b.Key) })
	for page := range slices.Chunk(records, keyset.MaxKeys) {
		entry := keyindex.RecordsEntry(page)
		for _, h := range b.hosts {
			h.journal = append(h.journal, entry)
		}
	}
	for _, h := range b.hosts {
		h.start(Boot{})
		h.VouchAlways(1) // every start is a reboot here
		h.Health.Warranted = func(_ peer.Time, _ ring.ID, warrant []byte) bool { return len(warrant) > 0 }
	}
	b.run(20 * time.Second)
	return slices.SortedFunc(slices.Values(lostKeys), blob.Key.Compare)
}

// answerTo lets time pass until a call has answered.
func answerTo[T any](b *bench, call func(peer.Time, func(peer.Time, T))) (answer T) {
	answered := false
	b.call(func(now peer.Time) { call(now, func(_ peer.Time, a T) { answer, answered = a, true }) })
	for end := b.now + 10*time.Second; !answered && b.now < end; {
		b.run(time.Millisecond)
	}
	return answer
}

func (b *bench) okToStop(hosts ...*host) outage.Ruling {
	var plan outage.Plan
	for _, h := range hosts {
		plan.Machines = append(plan.Machines, h.self.ID)
	}
	return answerTo(b, func(now peer.Time, done func(peer.Time, outage.Ruling)) { b.hosts[0].Outage.Ask(now, plan, done) })
}

// meter counts the bytes of one kind of call from now on.
func (b *bench) meter(kind rpc.Kind) (bytes *int) {
	bytes = new(int)
	b.tap = func(_, _ *host, frame []byte) []byte {
		if rpc.Kind(frame[0]&63) == kind {
			*bytes += len(frame)
		}
		return frame
	}
	return bytes
}

func TestHealthCostsNoMoreForMoreBlobsOrMoreAskers(t *testing.T) {
	cost := func(blobs, askers int) int {
		b := benchOf(8, 4)
		b.restartWith(blobs, 0)
		bytes := b.meter(rpc.Tally)
		for i := range askers {
			if sum := answerTo(b, b.hosts[i%8].Health.Fleet); sum.Blobs != (health.Blobs{More: int64(blobs)}) {
				t.Fatalf("of %d blobs it says %+v", blobs, sum.Blobs)
			}
		}
		return *bytes
	}
	if small, large := cost(500, 1), cost(20_000, 1000); large > small*11/10 {
		t.Errorf("%d bytes have become %d", small, large)
	}
}

func TestEveryLostBlobIsCountedAndNamed(t *testing.T) {
	for _, count := range []int{3, 20_000} {
		b := benchOf(8, 4)
		lost := b.restartWith(12_000, count)
		if sum := answerTo(b, b.hosts[0].Health.Fleet); sum.Blobs != (health.Blobs{More: 12_000, None: int64(count)}) {
			t.Errorf("with %d lost it says %+v", count, sum.Blobs)
		}
		var named []blob.Key
		var page health.Losses
		for next := ring.ID(0); page.Last != ring.Whole.Last; next = page.Last + 1 {
			page = answerTo(b, func(now peer.Time, done func(peer.Time, health.Losses)) {
				b.hosts[0].Health.Lost(now, ring.Arc{First: next, Last: ring.Whole.Last}, []byte("signed"), done)
			})
			if !page.OK {
				t.Fatalf("the page from %v fails", next)
			}
			for _, loss := range page.Losses {
				named = append(named, loss.Key)
			}
		}
		if !slices.Equal(named, lost) {
			t.Errorf("it names %d of %d", len(named), len(lost))
		}
	}
}

// Each of the few differences takes rounds of its own to narrow down.
func TestHealthMissesNoKeyOfFullKeepersThatDisagreeHereAndThere(t *testing.T) {
	const blobs, surplus = 540_000, 400
	b := benchOf(5, 5)
	b.restartWith(blobs, 0)
	for i := range surplus { // a fifth holder, of which the others have yet to hear
		b.hosts[(i+4)%5].Inventory.Add(blob.KeyOf(fmt.Append(nil, i)))
	}
	b.tap = func(_, _ *host, frame []byte) []byte {
		if kind := rpc.Kind(frame[0] & 63); kind != rpc.Health && kind != rpc.Tally {
			return nil
		}
		return frame
	}
	sum := answerTo(b, b.hosts[0].Health.Fleet)
	if missed := verdict.On(sum, nil).Missed; missed > 0 || sum.Blobs != (health.Blobs{More: blobs}) {
		t.Errorf("it misses %.1f%% of keys, and says %+v", 100*missed, sum.Blobs)
	}
}

func TestAPutThatIsUnderWayRaisesNoAlarm(t *testing.T) {
	b, key := benchOf(8, 4), blob.KeyOf([]byte("new"))
	b.restartWith(10, 0)
	b.hosts[1].Inventory.Add(key)
	b.hosts[1].Inventory.SetPutting(key, true)
	if sum := answerTo(b, b.hosts[0].Health.Fleet); sum.Blobs != (health.Blobs{More: 10}) {
		t.Errorf("%+v", sum.Blobs)
	}
}

// The others have not been told yet, so only the digests can show it.
func TestNoMachineMayStopOnACopyThatHasJustBeenLost(t *testing.T) {
	b := benchOf(16, 4)
	b.restartWith(100, 0)
	if ruling := b.okToStop(b.hosts[:3]...); len(ruling.Objections) > 0 || ruling.Machines != 3 || !ruling.LeavesOne {
		t.Fatalf("with a fourth copy: %+v", ruling)
	}
	b.tap = func(_, _ *host, frame []byte) []byte {
		if kind := rpc.Kind(frame[0] & 63); kind != rpc.Stop && kind != rpc.Muster {
			return nil
		}
		return frame
	}
	b.hosts[3].Inventory.Lost(blob.KeyOf([]byte("0")))
	if ruling := b.okToStop(b.hosts[:3]...); len(ruling.Objections) == 0 {
		t.Error("they may stop without it")
	}
}

func TestNoMachineMayStopOnTheCopiesOfOneThatHasYetToListItsStore(t *testing.T) {
	b := benchOf(16, 4)
	b.restartWith(100, 0)
	listing := b.hosts[3]
	listing.Outage.IsListing = func() bool { return true }
	for _, going := range [][]*host{b.hosts[:3], {listing}} {
		if ruling := b.okToStop(going...); len(ruling.Objections) == 0 || !ruling.Objections[0].IsDoubt() {
			t.Errorf("for %d machines: %+v", len(going), ruling)
		}
	}
	if ruling := b.okToStop(b.hosts[:2]...); len(ruling.Objections) > 0 {
		t.Errorf("though another copy stays: %+v", ruling)
	}
}

func TestAskingWhetherToStopIsNoWayToFlood(t *testing.T) {
	b := benchOf(16, 4)
	b.restartWith(100, 0)
	refused := 0
	for range 1000 {
		b.hosts[0].Outage.Ask(b.now, outage.Plan{Machines: []ring.ID{b.hosts[1].self.ID}}, func(_ peer.Time, r outage.Ruling) {
			if len(r.Objections) > 0 && r.Objections[0].Obstacle == outage.Busy {
				refused++
			}
		})
		b.run(time.Millisecond)
	}
	if refused < 500 {
		t.Errorf("only %d were refused", refused)
	}
}

// Each of 24 keepers has a full lab's 130,000 copies, and 780,000 records.
func BenchmarkQuestionsToFullKeepers(b *testing.B) {
	fleet := benchOf(24, 8)
	fleet.restartWith(780_000, 0)
	for kind, ask := range map[rpc.Kind]func() any{
		rpc.Tally:  func() any { return answerTo(fleet, fleet.hosts[0].Health.Fleet).Blobs },
		rpc.Muster: func() any { return fleet.okToStop(fleet.hosts[0]) },
	} {
		var busy, longest time.Duration
		fleet.timed = func(d time.Duration) { busy, longest = busy+d, max(longest, d) }
		bytes, began := fleet.meter(kind), fleet.now
		answer := ask()
		b.Logf("%+v after %v: all keepers together sent %d bytes and worked for %v, at most %v at a time", answer, fleet.now-began, *bytes, busy, longest)
	}
}

// Most keepers are told only minutes later that the lists with the former runs are retired.
func TestMachinesMayStopOnceTheLastWaveHasItsVotes(t *testing.T) {
	b := benchOf(24, 6)
	b.run(3 * time.Minute)
	campuses := make([][]*host, 6)
	for i, h := range b.hosts {
		campuses[i%6] = append(campuses[i%6], h)
	}
	for _, h := range campuses[0] {
		h.start(Boot{})
	}
	for end := b.now + time.Minute; b.now < end && slices.ContainsFunc(campuses[0], func(h *host) bool { return !h.Voting() }); {
		b.run(time.Second)
	}
	b.run(2 * time.Second)
	for _, campus := range campuses[1:] {
		if ruling := b.okToStop(campus...); len(ruling.Objections) > 0 || ruling.Machines != 4 {
			t.Errorf("after %v: %+v", b.now, ruling)
		}
	}
}

func TestHealthIsNotWellForAMomentAfterEveryKeeperReboots(t *testing.T) {
	for _, keepers := range []int{3, 5, 24} {
		b := benchOf(keepers, 3)
		isWell := func() bool { return verdict.On(answerTo(b, b.hosts[0].Health.Fleet), nil).Verdict == client.Well }
		b.run(time.Minute)
		if !isWell() {
			t.Fatalf("%d keepers are not well at first", keepers)
		}
		for wait := time.Duration(0); wait < 5*time.Second; wait += 250 * time.Millisecond {
			for _, h := range b.hosts {
				h.start(Boot{})
			}
			b.run(wait) // only the first question shows this, since its answer is kept
			if isWell() {
				t.Errorf("%v after %d keepers have rebooted, all is well", wait, keepers)
			}
		}
	}
}
