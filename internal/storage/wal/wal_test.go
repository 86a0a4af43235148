package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/wire"
)

// disk is a journal whose syncs end when the test says so, and the one keeper of its log, which has one number.
type disk struct {
	records  [][]byte
	waiting  []func(peer.Time, error)
	drafted  [][]byte
	rewrites int
	number   uint64
}

func (d *disk) Append(record []byte)             { d.records = append(d.records, record) }
func (d *disk) Draft(records [][]byte)           { d.drafted = append(d.drafted, records...) }
func (d *disk) DropDraft()                       { d.drafted = nil }
func (d *disk) Sync(done func(peer.Time, error)) { d.waiting = append(d.waiting, done) }
func (d *disk) Snapshot(emit func(wire.Writer))  { emit(entry(d.number)) }

func (d *disk) Rewrite(records [][]byte) {
	d.records, d.drafted, d.rewrites = append(d.drafted, records...), nil, d.rewrites+1
}

func (d *disk) Restore(kind Kind, r *wire.Reader) {
	if kind == Records {
		d.number = r.U64()
	}
}

func (d *disk) endSyncs(now peer.Time, err error) {
	for ; len(d.waiting) > 0; d.waiting = d.waiting[1:] {
		d.waiting[0](now, err)
	}
}

func entry(number uint64) wire.Writer {
	w := wire.Writer{Records}
	w.U64(number)
	return w
}

func open(records ...[]byte) (*Log, *disk) {
	d := &disk{records: records}
	l := New(d)
	l.Attach(d)
	for _, record := range records {
		l.Restore(record)
	}
	return l, d
}

func TestASyncVouchesOnlyForWhatCameBeforeIt(t *testing.T) {
	l, d := open()
	var first, second bool
	l.Append(entry(1))
	l.Durably(0, func(_ peer.Time, synced bool) { first = synced })
	if l.Append(entry(2)); first {
		t.Fatal("it did not wait for the disk")
	}
	d.endSyncs(0, nil)
	if l.Durably(0, func(_ peer.Time, synced bool) { second = synced }); !first || second || l.Synced() != 1 {
		t.Fatalf("after one sync: %t and %t, with %d records synced", first, second, l.Synced())
	}
	d.endSyncs(0, nil)
	if l.Durably(0, func(peer.Time, bool) {}); !second || len(d.waiting) > 0 {
		t.Errorf("after two: %t, and %d more syncs for nothing", second, len(d.waiting))
	}
}

// A count that went back would look like an old disk.
func TestTheLogStaysSmallAndKeepsCountThroughRewritesAndRestarts(t *testing.T) {
	l, d := open()
	const count = slack / 2
	for d.number < count {
		d.number++
		l.Append(entry(d.number))
		l.Tend(0, 0)
		d.endSyncs(0, nil)
	}
	if d.rewrites == 0 || d.rewrites > 9 || len(d.records) > count/4 {
		t.Errorf("%d rewrites left %d records", d.rewrites, len(d.records))
	}
	if again, restored := open(d.records...); again.Damaged || restored.number != count || again.Appended() != l.Appended() {
		t.Errorf("it came back with the number %d and %d records of %d; damaged: %t", restored.number, again.Appended(), l.Appended(), again.Damaged)
	}
}

func TestAFailedSyncIsMendedByARewrite(t *testing.T) {
	l, d := open()
	synced := true
	l.Append(entry(1))
	l.Durably(0, func(_ peer.Time, ok bool) { synced = ok })
	if d.endSyncs(0, errors.New("no space")); synced || l.Healthy() || l.Synced() != 0 {
		t.Fatal("the failure went unnoticed")
	}
	if l.Tend(time.Second, time.Second); d.rewrites > 0 {
		t.Error("it did not wait to try again")
	}
	l.Tend(2*budget.Call, time.Second)
	if d.endSyncs(2*budget.Call, nil); d.rewrites != 1 || !l.Healthy() {
		t.Errorf("after %d rewrites it is healthy: %t", d.rewrites, l.Healthy())
	}
}

func TestAHungDiskDoesNotGatherWaitersWithoutBound(t *testing.T) {
	l, d := open()
	l.Append(entry(1))
	refused := 0
	for range 2 * maxWaiting {
		l.Durably(0, func(_ peer.Time, synced bool) {
			if !synced {
				refused++
			}
		})
	}
	if l.Tend(time.Hour, time.Second); len(d.waiting) != maxWaiting || refused != maxWaiting || !l.Healthy() {
		t.Errorf("after a sleep, %d wait and %d were refused; healthy: %t", len(d.waiting), refused, l.Healthy())
	}
	if l.Tend(2*time.Hour, budget.Refresh); l.Healthy() {
		t.Error("a disk that hangs is called healthy")
	}
	if d.endSyncs(2*time.Hour, nil); !l.Healthy() {
		t.Error("a disk that has come back is not")
	}
}

func TestAStrangeRecordIsDamage(t *testing.T) {
	for _, record := range [][]byte{{}, {0}, {255}, {Records, 1}} {
		if l, _ := open(record, entry(1)); !l.Damaged {
			t.Errorf("%v was taken for sound", record)
		}
	}
}

// table has a number under each of its keys, and one key to a page.
type table struct {
	numbers [4 * pagesPerStep]uint64
	read    int
}

func keyOf(i int) blob.Key { return keyset.FirstAt(ring.ID(i)) }

func (t *table) entry(i int) wire.Writer {
	w := wire.Writer{Holders}
	w.U16(uint16(i))
	w.U64(t.numbers[i])
	return w
}

func (t *table) Snapshot(func(wire.Writer)) {}

func (t *table) Restore(kind Kind, r *wire.Reader) {
	if kind == Holders {
		i := r.U16()
		t.numbers[i] = r.U64()
	}
}

func (t *table) Page(first blob.Key, emit func(wire.Writer)) (blob.Key, bool) {
	for i := range t.numbers {
		if keyOf(i).Compare(first) >= 0 {
			t.read++
			emit(t.entry(i))
			return keyOf(i), true
		}
	}
	return blob.Key{}, false
}

func TestALargeLogIsRewrittenInStepsAndLosesNothingThatChangesMeanwhile(t *testing.T) {
	l, d := open()
	live, random := new(table), rand.New(rand.NewPCG(1, 1))
	l.Attach(live)
	for d.rewrites == 0 {
		for range 100 {
			i := random.IntN(len(live.numbers))
			live.numbers[i]++
			l.Append(live.entry(i))
		}
		d.number++
		l.Append(entry(d.number))
		live.read = 0
		if l.Tend(0, 0); live.read > pagesPerStep {
			t.Fatalf("one step read %d pages", live.read)
		}
		if l.rewrite != nil && len(l.rewrite.pages) > 0 {
			t.Fatalf("it keeps %d pages in memory", len(l.rewrite.pages))
		}
		d.endSyncs(0, nil)
	}
	again, small := open()
	restored := new(table)
	again.Attach(restored)
	for _, record := range d.records {
		again.Restore(record)
	}
	if restored.numbers != live.numbers || small.number != d.number || again.Appended() != l.Appended() || len(d.records) > len(live.numbers)+5*101 {
		t.Errorf("%d records are more than the table and five steps' changes, or restore another state", len(d.records))
	}
}

func TestAStartDoesNotRewriteALargeLogThatHasJustBeenRewritten(t *testing.T) {
	l, d := open()
	l.Rewrite()
	large := append(slices.Repeat([][]byte{entry(1)}, slack/4), d.records...)
	l, d = open(large...)
	l.Tend(0, 0)
	if d.rewrites > 0 {
		t.Error("it does")
	}
}
