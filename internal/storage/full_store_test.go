package storage

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// smallStore has room for a hundred blobs of one byte.
type smallStore struct{ *host }

func (s smallStore) Space() (used, limit int64) { return int64(len(s.store)), 100 }

func TestOnePublisherCannotFillTheStores(t *testing.T) {
	known.Issue(t, "another publisher's put is refused")
	b := newBench()
	for _, h := range b.hosts {
		h.env.Bodies = smallStore{h}
	}
	b.run(10 * time.Second)
	put := func(by *host, n byte) (refusal error) {
		by.Blobs.Put(b.now, blob.KeyOf([]byte{n}), 1, false, func(_ peer.Time, _ []ring.ID, err error) { refusal = err })
		b.run(10 * time.Second)
		return refusal
	}
	taken := byte(0)
	for taken < 250 && put(b.hosts[0], taken) == nil {
		taken++
	}
	if taken < 10 {
		t.Fatalf("only %d puts were taken", taken)
	}
	if err := put(b.hosts[1], 255); err != nil {
		t.Error("another publisher's put is refused: ", err)
	}
}
