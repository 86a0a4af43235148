package storage

import (
	"errors"
	"slices"
	"testing"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/placement"
)

// The bench's views never lose a machine, and nor do those of nodes that keep being frozen.

func (b *bench) put(count int) (keys []blob.Key) {
	for i := range count {
		keys = append(keys, blob.KeyOf([]byte{byte(i)}))
		b.hosts[0].Blobs.Put(b.now, keys[i], 1, false, func(peer.Time, []ring.ID, error) {})
		b.run(100 * time.Millisecond)
	}
	b.run(10 * time.Second)
	return keys
}

func copiesOn(hosts []*host, key blob.Key) (copies int) {
	for _, h := range hosts {
		if h.store[key] {
			copies++
		}
	}
	return copies
}

// stutter has each of some hosts run for one moment in each period, as a node does that is frozen nearly all the time.
// Its timers come first, and then the frames that have waited, unless it is deaf. All other hosts are dead.
func (b *bench) stutter(hosts []*host, period func(*host) time.Duration, d time.Duration, deaf func(*host) bool) {
	type arrival struct {
		from  *host
		frame []byte
		at    peer.Time
	}
	inbox, wakeAt := map[*host][]arrival{}, map[*host]peer.Time{}
	b.tap = func(from, to *host, frame []byte) []byte {
		inbox[to] = append(inbox[to], arrival{from, frame, b.now})
		return nil
	}
	for end := b.now + d; b.now < end; b.now += 10 * time.Millisecond {
		b.alarms.Ring(b.now)
		for _, h := range hosts {
			if b.now < wakeAt[h] {
				continue
			}
			waiting := inbox[h]
			inbox[h], wakeAt[h] = nil, b.now+period(h)
			h.Tick(b.now)
			for _, a := range waiting {
				if !deaf(h) {
					h.env.Peers.NoteLag(b.now, b.now-a.at)
					h.Receive(b.now, a.from.self, a.frame)
				}
			}
		}
	}
	b.tap = func(_, _ *host, frame []byte) []byte { return frame }
}

func aboutTwoSeconds(h *host) time.Duration {
	return 1500*time.Millisecond + 170*time.Millisecond*time.Duration(h.self.Campus)
}

// ticketed is a disk whose offers have tickets, as real ones do.
type ticketed struct {
	*host
	size int64
}

func (d ticketed) Size(blob.Key) int64 { return d.size }

func (d ticketed) Offer(blob.Key, peer.Identity) (env.Offer, bool) {
	return env.Offer{Size: d.size, Ticket: []byte{1}}, true
}

func TestNodesThatAreFrozenSeparatelyReplaceTheirDead(t *testing.T) {
	b := newBench()
	b.run(10 * time.Second)
	keys, left := b.put(20), b.hosts[:3]
	for _, h := range left {
		h.env.Bodies = ticketed{h, 1 << 20} // too large to be sent with a ticket in a calm
	}
	b.stutter(left, aboutTwoSeconds, 90*time.Second, func(*host) bool { return false })
	if short := slices.DeleteFunc(keys, func(key blob.Key) bool { return copiesOn(left, key) == placement.SafeCopies }); len(short) > 0 {
		t.Errorf("%d blobs still have two copies", len(short))
	}
}

// A node that has slept hears nothing until it has asked for the authority's orders.
func TestAFrozenNodeThatHearsNobodyGivesNobodyUp(t *testing.T) {
	b := newBench()
	b.run(10 * time.Second)
	b.put(20)
	sleeper := b.hosts[0]
	b.stutter(b.hosts, func(h *host) time.Duration {
		if h == sleeper {
			return 3500 * time.Millisecond
		}
		return 0
	}, 2*time.Minute, func(h *host) bool { return h == sleeper })
	if lost := sleeper.partners.LatelyLost(); lost > 0 {
		t.Errorf("it has given up %d partners", lost)
	}
}

// stuck is a disk on which the first blob is of the largest size, and never arrives.
type stuck struct {
	*host
	begun map[blob.Key]bool
}

var stuckKey = blob.KeyOf([]byte{0})

func (s stuck) Size(key blob.Key) int64 {
	if key == stuckKey {
		return blob.MaxSize
	}
	return 1
}

func (s stuck) Fetch(key blob.Key, size int64, purpose env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	if s.begun[key] = true; key == stuckKey && purpose.IsRepair() {
		return s.host
	}
	return s.host.Fetch(key, size, purpose, first, done)
}

func (b *bench) runLagging(d time.Duration) {
	for end := b.now + d; b.now < end; b.run(100 * time.Millisecond) {
		for _, h := range b.hosts {
			h.env.Peers.NoteLag(b.now, 200*time.Millisecond)
		}
	}
}

func TestAKeeperLetsNoLargeFourthCopyHoldUpAThird(t *testing.T) {
	b, key := newBench(), blob.KeyOf(nil)
	b.run(10 * time.Second)
	keeper, holder := b.hosts[0], b.hosts[1]
	keeper.env.Bodies = stuck{keeper, map[blob.Key]bool{}}
	for _, r := range []intake.Request{{Key: stuckKey, Size: blob.MaxSize, Reason: placement.Routine}, {Key: key, Size: 1, Reason: placement.Urgent}} {
		r.Ticket = []byte{1}
		holder.env.Calls.Tell(b.now, keeper.self.Contact, rpc.Copy, intake.Requests{r})
		b.run(time.Second)
	}
	if !keeper.store[key] {
		t.Error("it waits")
	}
}

func TestACongestedHolderLetsNoLargeFourthCopyHoldUpAThird(t *testing.T) {
	b, key := newBench(), blob.KeyOf(nil)
	b.run(10 * time.Second)
	begun := map[blob.Key]bool{}
	for _, h := range b.hosts {
		h.env.Bodies = stuck{h, begun}
	}
	// Only the primary has a fourth copy made.
	copies := []placement.Copy{{Info: b.hosts[0].Self(), State: placement.Live}, {Info: b.hosts[1].Self(), State: placement.Live}, {Info: b.hosts[2].Self(), State: placement.Live}}
	holder := b.hosts[placement.Primary(stuckKey, copies)]
	for _, h := range b.hosts[:3] {
		h.store[stuckKey] = true
		h.Inventory.Add(stuckKey)
		for _, other := range b.hosts[:3] {
			h.partners.Add(b.now, stuckKey, other.Self())
		}
	}
	if b.runLagging(3 * time.Second); !begun[stuckKey] {
		t.Fatal("no fourth copy is under way")
	}
	holder.store[key] = true
	holder.Inventory.Add(key)
	if b.runLagging(5 * time.Second); copiesOn(b.hosts, key) < placement.SafeCopies {
		t.Errorf("the blob has %d copies", copiesOn(b.hosts, key))
	}
}

// slow is a disk on which each transfer waits two seconds for its processors.
type slow struct{ *host }

func (s slow) Fetch(key blob.Key, size int64, purpose env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	s.after(2*time.Second, func(peer.Time) { s.host.Fetch(key, size, purpose, first, done) })
	return s.host
}

func TestThirdCopiesDoNotGoOneByOneWhereProcessorsLag(t *testing.T) { loseAllButThree(t, newBench()) }

func TestThirdCopiesDoNotGoOneByOneAfterFourCrashes(t *testing.T) { loseAllButThree(t, benchOf(7, 7)) }

func loseAllButThree(t *testing.T, b *bench) {
	b.run(10 * time.Second)
	keys, left := b.put(200), b.hosts[:3]
	for _, h := range left {
		h.env.Bodies = slow{h}
	}
	b.tap = func(from, to *host, frame []byte) []byte {
		if !slices.Contains(left, from) || !slices.Contains(left, to) {
			return nil
		}
		return frame
	}
	keys = slices.DeleteFunc(keys, func(key blob.Key) bool { return copiesOn(left, key) == 0 })
	b.runLagging(time.Minute)
	if short := slices.DeleteFunc(keys, func(key blob.Key) bool { return copiesOn(left, key) == placement.SafeCopies }); len(short) > 0 {
		t.Errorf("%d blobs still have two copies", len(short))
	}
}

// sharing is a disk whose transfers wait in one line for a processor that all the keepers share.
type sharing struct {
	*host
	freeAt *peer.Time
}

func (s sharing) Fetch(key blob.Key, size int64, purpose env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	*s.freeAt = max(*s.freeAt, s.now) + 100*time.Millisecond
	s.after(*s.freeAt-s.now, func(peer.Time) { s.host.Fetch(key, size, purpose, first, done) })
	return s.host
}

// One holder has last copies, and two others have blobs that lack only their third. All have lost the same four partners.
func TestLastCopiesGoFirstAfterFourCrashes(t *testing.T) {
	const lastCopies = 100
	b := benchOf(9, 9)
	b.run(10 * time.Second)
	left, dead := b.hosts[:5], b.hosts[5:]
	stock := func(kind byte, count int, alive ...*host) (keys []blob.Key) {
		for i := range count {
			key, holders := blob.KeyOf([]byte{kind, byte(i), byte(i >> 8)}), slices.Clone(alive)
			for j := i; len(holders) < placement.Copies; j++ {
				holders = append(holders, dead[j%len(dead)])
			}
			for _, h := range holders {
				h.store[key] = true
				h.Inventory.Add(key)
				for _, other := range holders {
					h.partners.Add(b.now, key, other.Self())
				}
			}
			keys = append(keys, key)
		}
		return keys
	}
	lasts, others := stock(1, lastCopies, left[0]), stock(2, 4*lastCopies, left[1], left[2])
	var freeAt peer.Time
	for _, h := range left {
		h.env.Bodies = sharing{h, &freeAt}
	}
	b.tap = func(from, to *host, frame []byte) []byte {
		if slices.Contains(dead, from) || slices.Contains(dead, to) {
			return nil
		}
		return frame
	}
	with := func(copies int, keys []blob.Key) int {
		return len(slices.DeleteFunc(slices.Clone(keys), func(key blob.Key) bool { return copiesOn(left, key) != copies }))
	}
	for end := b.now + 2*time.Minute; with(1, lasts) > 0 && b.now < end; {
		b.runLagging(time.Second)
	}
	if thirds := len(others) - with(2, others); with(1, lasts) > 0 || thirds >= 2*lastCopies { // which an even share for each holder would give
		t.Errorf("%d third copies were made before the last of %d second ones, of which %d are still to come", thirds, lastCopies, with(1, lasts))
	}
	if b.runLagging(time.Minute); with(2, others) > 0 {
		t.Errorf("a minute later %d blobs still have two copies", with(2, others))
	}
}

func TestABusySpellDelaysAPutAndOnlyAStandingLagRefusesIt(t *testing.T) {
	for spell, want := range map[time.Duration]error{0: nil, 2 * time.Second: admission.ErrOverloaded} {
		b, got := newBench(), errors.New("no answer")
		b.run(15 * time.Second)
		b.runLagging(time.Second)
		b.hosts[0].Blobs.Put(b.now, blob.KeyOf(nil), 1, false, func(_ peer.Time, _ []ring.ID, err error) { got = err })
		b.runLagging(spell)
		for end := b.now + 3*time.Second - spell; b.now < end; b.run(100 * time.Millisecond) {
			for _, h := range b.hosts {
				h.env.Peers.NoteLag(b.now, 0)
			}
		}
		if !errors.Is(got, want) {
			t.Errorf("with %v more of lag the put got %v", spell, got)
		}
	}
}
