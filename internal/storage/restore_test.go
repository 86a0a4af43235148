package storage

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
)

func TestANoteIsListedAgainOnceEveryKeeperHasOnlyItsStoreBack(t *testing.T) {
	known.Issue(t, "the note is on \\d disks, and is not listed")
	b, label := newBench(), blob.LabelFor("course")
	plain, note := b.putSome(t, 1)[0], blob.NoteKey(blob.NewNote(label, b.hosts[0].self.ID, 1, []byte("edition 1")))
	for _, h := range b.hosts { // as a put leaves it
		h.store[note] = true
		h.Blobs.Index.Learn(b.now, h.self.ID, budget.Writes, keyindex.Record{Key: note, Proof: "signed"})
	}
	if page, _ := b.list(t, b.hosts[1], label, time.Second); !slices.Contains(page.Keys, note) {
		t.Fatal("the note was never listed")
	}
	for i, h := range b.hosts {
		h.journal = nil
		h.start(firstBoot(i))
	}
	b.run(10 * time.Minute)
	if _, isRecorded := b.hosts[1].Blobs.Index.Get(plain); !isRecorded {
		t.Fatal("not even a plain blob is recorded again")
	}
	if page, _ := b.list(t, b.hosts[1], label, time.Second); !slices.Contains(page.Keys, note) {
		t.Errorf("the note is on %d disks, and is not listed", len(b.holding(note)))
	}
}
