package partners

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/inventory"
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
