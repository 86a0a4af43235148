package inventory

import (
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/ring"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

func TestARewriteOfTheLogKeepsTheCopiesOfAStoreThatIsAway(t *testing.T) {
	records := []wire.Writer{Entry(blob.KeyOf(nil), []ring.ID{1})}
	for start := range 3 {
		v := New(nil, wal.New(nil))
		for _, record := range records {
			v.Restore(wal.Holders, wire.NewReader(record[1:]))
		}
		for i := range 2 * start { // repair has brought others
			v.Stored(blob.Key{byte(i)})
		}
		if len(slices.Collect(v.Unfound())) != 1 {
			t.Fatalf("start %d misses no copy", start)
		}
		v.Open()
		records = nil
		v.Snapshot(func(record wire.Writer) { records = append(records, record) })
	}
}

// They look like copies that were given up, of which the log does not tell.
func TestAFewFilesThatWentWhileTheNodeWasDownAreNotForgotten(t *testing.T) {
	known.Issue(t, "the next rewrite forgets it")
	v := New(nil, wal.New(nil))
	v.Restore(wal.Holders, wire.NewReader(Entry(blob.KeyOf(nil), []ring.ID{1})[1:]))
	v.Stored(blob.Key{1})
	if v.Open(); len(slices.Collect(v.Unfound())) != 1 {
		t.Error("the next rewrite forgets it")
	}
}
