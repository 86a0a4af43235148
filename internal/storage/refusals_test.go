package storage

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
)

func TestALargePutThatMovesNoByteIsRefusedInTenSeconds(t *testing.T) {
	b := newBench()
	b.run(time.Minute)
	b.tap = func(*host, *host, []byte) []byte { return nil }
	var refusal error
	b.hosts[0].Blobs.Put(b.now, blob.KeyOf(nil), blob.MaxSize, false, func(_ peer.Time, _ []ring.ID, err error) { refusal = err })
	if b.run(10 * time.Second); refusal == nil {
		t.Error("it has not been refused")
	}
}

func TestWhereIsInDoubtWhenNoHolderAnswers(t *testing.T) {
	b, key := newBench(), blob.KeyOf(nil)
	b.run(time.Minute)
	asker := b.hosts[0]
	asker.Blobs.Put(b.now, key, 1, false, func(peer.Time, []ring.ID, error) {})
	b.run(time.Minute)
	for _, h := range b.hosts {
		if !h.store[key] {
			asker = h
		}
	}
	b.tap = func(*host, *host, []byte) []byte { return nil }
	var verdict error
	asker.Blobs.Where(b.now, key, func(_ peer.Time, _ []blobs.Holder, err error) { verdict = err })
	if b.run(10 * time.Second); verdict == nil || verdict == env.ErrNotFound {
		t.Errorf("where says %v", verdict)
	}
}

func TestWhenEveryKeeperRestsTheyGoOnServingAndTakeNoCopies(t *testing.T) {
	b := newBench()
	b.run(time.Minute)
	for _, h := range b.hosts {
		h.Role.Resting = true
	}
	b.run(time.Minute)
	if len(b.hosts[0].Keepers().List) == 0 {
		t.Fatal("a reader has nobody to ask")
	}
	b.hosts[0].Blobs.Put(b.now, blob.KeyOf(nil), 1, false, func(peer.Time, []ring.ID, error) {})
	b.hosts[1].Role.Resting = false
	b.run(time.Minute)
	for i, h := range b.hosts {
		if i != 1 && (h.role.Keeper || len(h.store) > 0) {
			t.Errorf("beside one that works, a resting node has the role %+v and %d copies", h.role, len(h.store))
		}
	}
}
