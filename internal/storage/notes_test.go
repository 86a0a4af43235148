package storage

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/blobs"
)

// list has a host list a label, and returns the page and when it came.
func (b *bench) list(t *testing.T, h *host, label blob.Label, patience time.Duration) (page blobs.Page, at peer.Time) {
	t.Helper()
	h.Blobs.List(b.now, label.FirstKey(0), patience, func(now peer.Time, p blobs.Page, _ error) { page, at = p, now })
	if b.run(patience); at == 0 {
		t.Fatalf("no page within %v", patience)
	}
	return page, at
}

func TestAListingWithoutAQuorumEndsInTimeAndSaysWhy(t *testing.T) {
	b := newBench()
	b.run(time.Minute)
	b.tap = func(*host, *host, []byte) []byte { return nil }
	if page, _ := b.list(t, b.hosts[0], blob.LabelFor("label"), time.Second); page.Complete || page.Gap != nil || page.Doubt == "" {
		t.Errorf("the page is %+v", page)
	}
}
