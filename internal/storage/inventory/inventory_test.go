package inventory

import (
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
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

func TestAFewFilesThatWentWhileTheNodeWasDownAreNotForgotten(t *testing.T) {
	v := New(nil, wal.New(nil))
	v.Restore(wal.Holders, wire.NewReader(Entry(blob.KeyOf(nil), []ring.ID{1})[1:]))
	v.Stored(blob.Key{1})
	if v.Open(); len(slices.Collect(v.Unfound())) != 1 {
		t.Error("the next rewrite forgets it")
	}
}

// disk is a journal, and a store that deletes nothing.
type disk struct {
	env.Bodies
	records [][]byte
}

func (d *disk) Append(record []byte)        { d.records = append(d.records, record) }
func (d *disk) Rewrite(records [][]byte)    { d.records = records }
func (d *disk) Sync(func(peer.Time, error)) {}
func (d *disk) Delete(blob.Key)             {}

func (d *disk) start(files ...blob.Key) *Inventory {
	v := New(d, wal.New(d))
	for _, record := range d.records {
		v.log.Restore(record)
	}
	for _, key := range files {
		v.Stored(key)
	}
	v.Open()
	v.LogStored()
	return v
}

func TestOnlyACopyThatWasGivenUpIsNotMissed(t *testing.T) {
	key, other := blob.Key{1}, blob.Key{2}
	take := func(v *Inventory) { v.Add(key); v.Note(key, 1, true) }
	giveUp := func(v *Inventory) { v.SetLeaving(key, true); v.Delete(key) }
	for name, c := range map[string]struct {
		then   func(*disk, *Inventory)
		missed bool
	}{
		"it went while the node was down": {func(*disk, *Inventory) {}, true},
		"it went while the node ran":      {func(_ *disk, v *Inventory) { v.Mislaid(key); v.log.Rewrite() }, true},
		"it was given up":                 {func(_ *disk, v *Inventory) { giveUp(v) }, false},
		"it was taken down":               {func(_ *disk, v *Inventory) { v.Ban(key) }, false},
		"it was taken again":              {func(_ *disk, v *Inventory) { giveUp(v); take(v) }, true},
		"a crash undid its deletion":      {func(d *disk, v *Inventory) { giveUp(v); d.start(key, other) }, true},
		"a drain found it safe":           {func(d *disk, _ *Inventory) { d.start(other).Forget(key) }, false},
		"it came back meanwhile":          {func(_ *disk, v *Inventory) { v.Mislaid(key); take(v); v.Forget(key) }, true},
	} {
		d := new(disk)
		v := d.start(other)
		take(v)
		c.then(d, v)
		for start := range 3 {
			v = d.start(other)
			if missed := slices.Contains(slices.Collect(v.Unfound()), key); missed != c.missed || v.log.Damaged {
				t.Errorf("%s, start %d: missed %t, damaged %t", name, start, missed, v.log.Damaged)
			}
			v.log.Rewrite()
		}
	}
}

// Otherwise it would be taken for its blob's last.
func TestACopyWhoseDeletionWasUndoneKnowsItsOtherHolders(t *testing.T) {
	d, key := new(disk), blob.Key{1}
	v := d.start(key)
	v.Note(key, 1, true)
	v.SetLeaving(key, true)
	if v.Delete(key); len(d.start(key).Others(key)) != 1 {
		t.Error("it knows of none")
	}
}

func TestAPageRestoresEveryCopysHolders(t *testing.T) {
	before, after := New(nil, wal.New(nil)), New(nil, wal.New(nil))
	for i := range byte(100) {
		before.set(blob.Key{i}, []ring.ID{7, 8, 9}[:i%4])
	}
	before.Page(blob.Key{}, func(record wire.Writer) { after.Restore(record[0], wire.NewReader(record[1:])) })
	for i := range byte(99) {
		after.Stored(blob.Key{i})
	}
	before.set(blob.Key{99}, nil)
	if unfound := slices.Collect(after.Unfound()); !slices.Equal(unfound, []blob.Key{{99}}) || after.Len() != 99 || len(after.unlogged) > 0 {
		t.Errorf("it has %d copies, misses %v, and had no word of %d", after.Len(), unfound, len(after.unlogged))
	}
	for _, id := range []ring.ID{7, 8, 9} {
		if before.Shared(id) != after.Shared(id) {
			t.Errorf("what it shares with %v has changed", id)
		}
	}
}

func TestAHolderAddsLittleToTheLogHoweverManyThereAre(t *testing.T) {
	d, key := new(disk), blob.Key{1}
	v := d.start(key)
	for id := range ring.ID(24) {
		v.Note(key, id+1, true)
	}
	v.Note(key, 7, false)
	v.Note(key, 7, true)
	last := d.records[len(d.records)-1]
	if len(last) > 2*len(key) {
		t.Errorf("one more holder takes %d bytes", len(last))
	}
	d.Append(last) // as after a rewrite
	if got := d.start(key).Others(key); !slices.Equal(got, v.Others(key)) {
		t.Errorf("a restart finds %v, and not %v", got, v.Others(key))
	}
}
