package partners

import (
	"testing"
	"time"

	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

func TestRestartsDoNotCarryALastAnswerPastAWriteOff(t *testing.T) {
	answered := time.UnixMilli(1_800_000_000_500)
	p := &partner{heardAt: answered}
	table := &Table{list: []*partner{p}}
	for restarts := 1; restarts <= 10; restarts++ {
		table.Restore(wal.Partner, wire.NewReader(p.entry(0)[1:]))
		if !placement.IsGivenUp(p.heardAt, answered.Add(time.Second)) {
			t.Fatalf("after %d restarts, a later write-off does not stand", restarts)
		}
		if placement.IsGivenUp(p.heardAt, answered.Add(-time.Millisecond)) {
			t.Fatalf("after %d restarts, an earlier write-off stands", restarts)
		}
	}
}
