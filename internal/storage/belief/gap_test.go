package belief

import (
	"testing"

	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// A machine that the roll call left out could otherwise go on to a configuration without the gap, on the votes of those that have it.
func TestTheGapOfAnAbandonedPartitionIsNeverLeftOut(t *testing.T) {
	encoded := func(h quorum.History) *wire.Reader {
		return wire.NewReader(keyindex.StateEntry(wal.History, partition.Everything, keyindex.State{History: h})[1:])
	}
	sound, x := quorum.Found(configOf(1, 1, 2, 3)), Judge{Table: &neighbours.Table{Index: new(keyindex.Index)}}
	x.Index.Restore(wal.History, encoded(sound))
	for _, abandoned := range []bool{false, true} {
		var teller keyindex.Index
		teller.Restore(wal.History, encoded(sound.Merge(quorum.History{WrittenOff: true, Abandoned: abandoned})))
		if _, leftOut := x.WithoutNeedlessGaps(&report.Report{Runs: teller.In(partition.Everything)}); leftOut == abandoned {
			t.Errorf("abandoned: %t, and the gap is left out: %t", abandoned, leftOut)
		}
	}
}
