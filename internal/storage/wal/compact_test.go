package wal

import (
	"testing"
	"time"

	"driftwood/internal/peer"
)

// fullDisk has room to append, and none for a second journal.
type fullDisk struct {
	*disk
	compactions int
}

func (d *fullDisk) Compact([][]byte) { d.compactions++ }

func TestALogThatCannotBeCompactedKeepsItsCount(t *testing.T) {
	d := &fullDisk{disk: new(disk)}
	l := New(d)
	l.Attach(d)
	for range slack / 4 {
		l.Append(entry(1))
	}
	l.Tend(0, time.Second)
	l.Append(entry(2))
	l.Durably(0, func(peer.Time, bool) {})
	d.endSyncs(0, nil)
	if next, _ := open(d.records...); d.compactions != 1 || d.rewrites != 0 || next.Appended() != l.Synced() || next.Damaged {
		t.Errorf("after %d compactions and %d rewrites it has %d records of %d", d.compactions, d.rewrites, next.Appended(), l.Synced())
	}
	if l.Rewrite(); d.rewrites != 1 {
		t.Error("a snapshot that says something else was left to chance")
	}
}
