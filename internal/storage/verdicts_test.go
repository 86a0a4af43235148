package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/host/timetable"
	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/health"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/verdict"
)

// health asks the last host.
func (b *bench) health() client.Health {
	return verdict.On(answerTo(b, b.hosts[len(b.hosts)-1].Health.Fleet), nil)
}

// switchOff takes the first so many hosts away.
func (b *bench) switchOff(count int) { b.hosts = b.hosts[count:] }

func (b *bench) writeOff(hosts ...*host) {
	for _, h := range b.hosts {
		for _, gone := range hosts {
			h.WriteOff(b.now, gone.self.ID, fake.Wall(b.now))
		}
	}
}

func (h *host) wipe() { h.journal = nil; h.unmount() }

func absentIn(h client.Health) (down, closed int64) {
	for _, c := range h.Campuses {
		down, closed = down+c.Down, closed+c.Closed
	}
	return down, closed
}

func TestABlobIsLostOnlyIfNoDiskCanBringItBack(t *testing.T) {
	for name, c := range map[string]struct {
		happen  func(*bench)
		awaited int64
	}{
		"its holders are wiped":        {func(b *bench) { each(b.hosts[:4], (*host).wipe) }, 0},
		"their disks are dead":         {func(b *bench) { each(b.hosts[:4], (*host).loseDisk) }, 1},
		"their stores are not mounted": {func(b *bench) { each(b.hosts[:4], (*host).unmount) }, 1},
		"one has a disk away, of which its journal knows nothing": {func(b *bench) {
			each(b.hosts[:4], (*host).wipe)
			b.hosts[0].Health.HasHiddenDisk = func() bool { return true }
		}, 1},
		"they are off, and then written off": {func(b *bench) {
			holders := b.hosts[:4]
			b.switchOff(4)
			b.run(time.Minute)
			b.writeOff(holders...)
		}, 0},
		"they are written off, run on, and are then off": {func(b *bench) {
			b.writeOff(b.hosts[:4]...)
			b.run(5 * time.Second)
			b.switchOff(4)
		}, 1},
	} {
		b := benchOf(16, 4)
		b.restartWith(16, 0)
		c.happen(b)
		b.run(time.Minute)
		if h := b.health(); h.Blobs.Lost != 1 || h.Blobs.Awaited != c.awaited {
			t.Errorf("%s: %+v", name, h.Blobs)
		}
	}
}

func each(hosts []*host, do func(*host)) {
	for _, h := range hosts {
		do(h)
	}
}

func TestABlobIsNotLostWhileAHolderThatItsRecordOmitsIsOff(t *testing.T) {
	b := benchOf(16, 4)
	b.restartWith(0, 0)
	var recorded []ring.ID
	b.hosts[0].Blobs.Put(b.now, firstBlob, 1, false, func(_ peer.Time, ids []ring.ID, _ error) { recorded = ids })
	b.run(time.Minute)
	isRecorded := func(h *host) bool { return slices.Contains(recorded, h.self.ID) }
	b.hosts = slices.DeleteFunc(b.hosts, func(h *host) bool { return h.store[firstBlob] && !isRecorded(h) })
	if len(b.hosts) == 16 {
		t.Fatalf("the record names all holders: %v", recorded)
	}
	each(slices.DeleteFunc(slices.Clone(b.hosts), func(h *host) bool { return !isRecorded(h) }), (*host).wipe)
	b.run(time.Minute)
	if h := b.health(); h.Blobs.Lost != 1 || h.Blobs.Awaited != 1 {
		t.Errorf("%+v", h.Blobs)
	}
	if _, err := b.where(firstBlob); err == nil || err == env.ErrLost {
		t.Errorf("where says %v", err)
	}
}

func TestAFreedBlobIsNotCalledLostWhileItsKeepersAreNoQuorum(t *testing.T) {
	b := benchOf(8, 4)
	key := b.restartWith(0, 1)[0]
	old, _ := b.hosts[0].Index.Get(key)
	b.hosts[0].journal = append(b.hosts[0].journal, keyindex.RecordsEntry(keyindex.Records{{Key: key, Location: old.Freed()}}))
	each(b.hosts[2:], func(h *host) { h.journal = nil })
	each(b.hosts, func(h *host) { h.start(Boot{}) })
	for range 10 {
		if _, err := b.where(key); err == nil || err == env.ErrLost {
			t.Fatalf("at %v where says %v", b.now, err)
		}
		b.run(100 * time.Millisecond)
	}
}

// The put went to the fallback partition, and its holders are off.
func TestAFreedBlobThatWasPutAgainIsNotCalledFreed(t *testing.T) {
	for _, isPutAgain := range []bool{false, true} {
		b, key := benchOf(8, 4), blob.KeyOf(nil)
		b.run(20 * time.Second)
		records := keyindex.Records{{Key: key, Location: keyindex.Location{}.Freed()}}
		if isPutAgain {
			records = append(records, keyindex.Record{Key: partition.Fallback(key), Location: keyindex.NewLocation(1, []ring.ID{7, 8, 9})})
		}
		each(b.hosts, func(h *host) { h.Index.Learn(b.now, h.self.ID, budget.Writes, records...) })
		if _, err := b.where(key); err == nil || (err == env.ErrFreed) == isPutAgain || err == env.ErrNotFound {
			t.Errorf("put again: %v, and where says %v", isPutAgain, err)
		}
	}
}

func TestALabThatAnswersButCannotKeepIsDown(t *testing.T) {
	b := benchOf(16, 4)
	b.restartWith(16, 0)
	b.hosts[0].loseDisk()
	b.hosts[1].Role.Resting = true
	b.hosts[1].Health.Machine = func(peer.Time) health.Machine { return health.Machine{Troubles: []string{"disk"}} }
	b.run(time.Minute)
	h := b.health()
	if down, _ := absentIn(h); down != 2 || !slices.ContainsFunc(h.Findings, func(f client.Finding) bool { return f.Code == "disk" }) {
		t.Errorf("%+v", h)
	}
}

func TestHealthFailsWhileUnderThreeKeepersHaveRoom(t *testing.T) {
	b := benchOf(8, 4)
	b.restartWith(16, 0)
	each(b.hosts[:5], func(h *host) { h.used = 1<<30 - 1<<20 })
	for _, want := range []client.Verdict{client.Well, client.Failing} {
		b.run(time.Minute)
		if h := b.health(); h.Verdict != want {
			t.Errorf("%+v", h)
		}
		b.hosts[5].used = b.hosts[0].used
	}
}

// keepPutting puts 300 blobs a second.
func (b *bench) keepPutting(now peer.Time) {
	for i := range 6 {
		b.hosts[i%5].Blobs.Put(now, blob.KeyOf(fmt.Append(nil, now, i)), 1, false, func(peer.Time, []ring.ID, error) {})
	}
	b.later(b.keepPutting)
}

func TestAMachineMayGoWhilePutsKeepEveryDigestFromAgreeing(t *testing.T) {
	b := benchOf(8, 4)
	b.restartWith(4000, 0)
	b.keepPutting(b.now)
	b.run(2 * time.Second)
	if ruling := b.okToWipe(b.hosts[0]); ruling.Safety != client.Safe {
		t.Errorf("%+v", ruling)
	}
}

func TestPutsNeitherHideALossNorRaiseAnAlarm(t *testing.T) {
	for lost := range 2 {
		b := benchOf(5, 3)
		b.restartWith(60_000, 20*lost)
		b.keepPutting(b.now)
		b.run(3 * time.Second)
		if h := b.health(); h.Blobs.Lost != int64(20*lost) || len(h.Findings) != lost {
			t.Errorf("with %d lost: %+v, %+v", 20*lost, h.Blobs, h.Findings)
		}
	}
}

func TestAnEmptiedLeaderNamesNoLossesUntilItHasTheRecords(t *testing.T) {
	b := benchOf(8, 4)
	arc := ring.Arc{First: 1 << 60, Last: b.hosts[1].self.ID}
	lost := slices.DeleteFunc(b.restartWith(0, 2000), func(key blob.Key) bool { return !arc.Contains(key.Position()) })
	b.hosts[1].wipe()
	var page health.Losses
	for end := b.now + time.Minute; !page.OK && b.now < end; {
		page = answerTo(b, func(now peer.Time, done func(peer.Time, health.Losses)) {
			b.hosts[0].Health.Lost(now, arc, []byte("signed"), done)
		})
	}
	if len(page.Losses) != len(lost) {
		t.Errorf("it names %d of %d", len(page.Losses), len(lost))
	}
}

func TestALabIsClosedOnlyInTheHoursThatItWasTold(t *testing.T) {
	for name, c := range map[string]struct {
		opens, closes, reopens time.Duration
		down, closed           int64
	}{
		"it dies in its first hour": {-10 * time.Minute, 8 * time.Hour, 24 * time.Hour, 1, 0},
		"it dies in its last hour":  {-8 * time.Hour, 50 * time.Minute, 16 * time.Hour, 1, 0},
		"it closes early today":     {-4 * time.Hour, 2 * time.Minute, 20 * time.Hour, 0, 1},
		"it does not open again":    {-4 * time.Hour, 2 * time.Minute, 3 * time.Minute, 1, 0},
	} {
		b := benchOf(5, 4)
		b.restartWith(16, 0)
		day := func(from, to time.Duration) string {
			return fake.Wall(b.now+from).UTC().Format("Mon 15:04-") + fake.Wall(b.now+to).UTC().Format("15:04 ")
		}
		text := "UTC " + day(c.opens, c.closes)
		for later := c.reopens; later < 5*24*time.Hour; later += 24 * time.Hour {
			text += day(later, later+8*time.Hour+50*time.Minute)
		}
		hours, err := timetable.Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		b.hosts[0].Role.Off = hours.Off(fake.Wall(b.now))
		b.hosts[0].Role.Closure = hours.Closure(fake.Wall(b.now))
		b.run(2 * time.Minute)
		b.switchOff(1)
		b.run(25 * time.Minute)
		if down, closed := absentIn(b.health()); down != c.down || closed != c.closed {
			t.Errorf("%s (%s): %d down, %d closed", name, text, down, closed)
		}
	}
}

func TestWhatARefusedPutLeftIsNotCountedAsLost(t *testing.T) {
	b := newBench()
	b.restartWith(0, 0)
	each(b.hosts[1:], func(h *host) { h.used = 1 << 30 })
	var refusal error
	b.hosts[1].Blobs.Put(b.now, firstBlob, 1, false, func(_ peer.Time, _ []ring.ID, err error) { refusal = err })
	if b.run(2 * time.Minute); refusal == nil || !b.hosts[0].store[firstBlob] {
		t.Fatalf("the put has ended with %v", refusal)
	}
	b.hosts[0].wipe()
	if b.run(time.Minute); b.health().Blobs.Lost > 0 {
		t.Error("a blob is lost that was never acknowledged")
	}
}
