package partners

import (
	"encoding/binary"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/presence"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

func TestRestartsDoNotCarryALastAnswerPastAWriteOff(t *testing.T) {
	answered := time.UnixMilli(1_800_000_000_500)
	p := &partner{Peer: presence.Peer{HeardAt: answered}}
	table := &Table{list: []*partner{p}}
	for restarts := 1; restarts <= 10; restarts++ {
		table.Restore(wal.Partner, wire.NewReader(p.entry(0)[1:]))
		if !placement.IsGivenUp(p.HeardAt, answered.Add(time.Second)) {
			t.Fatalf("after %d restarts, a later write-off does not stand", restarts)
		}
		if placement.IsGivenUp(p.HeardAt, answered.Add(-time.Millisecond)) {
			t.Fatalf("after %d restarts, an earlier write-off stands", restarts)
		}
	}
}

func TestAPartnerThatTheViewLacksIsMissedBeforeARunOfEightSecondsEnds(t *testing.T) {
	const missing = 1500 * time.Millisecond
	w := watcher{&Table{SettleAt: budget.Settle}}
	for inView, waits := range map[bool]bool{true: true, false: false} {
		p := &partner{pulse: pulse{firstAt: 8 * time.Second, inView: inView}}
		if w.putsOff(8*time.Second-missing, p) != waits {
			t.Errorf("in view: %t, and it waits for its lot: %t", inView, !waits)
		}
	}
}

// A holder that has just been given a third copy knows of the dead only from the request.
func TestANewHolderOfABlobAtRiskRepairsEarlyInItsNextRun(t *testing.T) {
	const dead = 7
	log := wal.New(nil)
	p := &partner{Peer: presence.Peer{AbsentFrom: time.Second}}
	p.ID, p.Stable = dead, true
	table := &Table{Parts: Parts{Inventory: inventory.New(nil, log)}, list: []*partner{p}}
	log.Restore(inventory.Entry(blob.Key{1}, []ring.ID{dead}))
	table.Inventory.Stored(blob.Key{1})
	table.Restore(wal.Partner, wire.NewReader(p.entry(5 * time.Second)[1:]))
	if wait := table.startingWait(); wait >= budget.Settle {
		t.Errorf("it waits %v", wait)
	}
}

func TestAnArcOnWhichATenthDiffersIsSiftedAndNotChecked(t *testing.T) {
	const other, blobs = 7, 8000
	var sides [2]reconciler
	for i := range sides {
		log := wal.New(nil)
		sides[i] = reconciler{&Table{Parts: Parts{Inventory: inventory.New(nil, log)}}}
		for n := range blobs - i*blobs/10 {
			key := blob.KeyOf(binary.AppendUvarint(nil, uint64(n)))
			log.Restore(inventory.Entry(key, []ring.ID{other}))
			sides[i].Inventory.Stored(key)
		}
	}
	p, arc := new(partner), keyset.Arc(ring.Whole)
	p.ID = other
	for _, mostArcs := range []int{16, 5} { // of 500 blobs each, and then of 30, which are joined
		theirs, _ := sides[1].digests(other, arc)
		if sides[0].narrow(p, arc, theirs); p.checks.Len() > 0 || len(p.arcs) == 0 || len(p.arcs) > mostArcs {
			t.Fatalf("%d blobs are to be checked, and %d arcs compared", p.checks.Len(), len(p.arcs))
		}
		arc, p.arcs = keyset.Arc(p.arcs[0]), nil
	}
}

func TestALabThatIsAwayByAnothersWordIsStillAwayAfterARestart(t *testing.T) {
	wall := time.Unix(1_800_000_000, 0)
	p := new(partner)
	p.Stable = true
	p.Missed(presence.Moment{Running: time.Second, Wall: wall})
	p.SaidAway(1, wall.Add(-time.Minute))
	table := &Table{list: []*partner{p}}
	table.Restore(wal.Partner, wire.NewReader(p.entry(2 * time.Second)[1:]))
	if !p.LastAnswer().Equal(wall.Add(-time.Minute)) {
		t.Errorf("its last answer is now dated %v", p.LastAnswer())
	}
}
