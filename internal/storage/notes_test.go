package storage

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/link/fake"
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

func TestAListingTellsTheTimeByMostKeepersClocks(t *testing.T) {
	const years = 20 * 365 * 24 * time.Hour
	for _, ahead := range []time.Duration{years, -years} {
		b := newBench()
		b.run(time.Minute)
		for _, h := range b.hosts[:2] {
			h.env.Wall = func(now peer.Time) time.Time { return fake.Wall(now).Add(ahead) }
		}
		page, at := b.list(t, b.hosts[0], blob.LabelFor("label"), 5*time.Second)
		if !page.Complete || page.Time.Sub(fake.Wall(at)).Abs() > time.Second {
			t.Errorf("at %v the page is %+v", fake.Wall(at), page)
		}
	}
}

func TestAListingWithoutAQuorumEndsInTimeAndTakesNoLoneClocksWord(t *testing.T) {
	b := newBench()
	b.run(time.Minute)
	b.tap = func(*host, *host, []byte) []byte { return nil }
	if page, _ := b.list(t, b.hosts[0], blob.LabelFor("label"), time.Second); page.Complete || page.Gap != nil || !page.Time.IsZero() {
		t.Errorf("the page is %+v", page)
	}
}
