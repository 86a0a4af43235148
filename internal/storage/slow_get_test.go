package storage

import (
	"errors"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
)

const slowRate = 500_000 // bytes a second

// A slowTransfer fills a slow link for so long, and then ends as it is told.
type slowTransfer struct {
	*host
	began, lasts time.Duration
}

func (s slowTransfer) Received() int64 {
	return int64(min(s.now-s.began, s.lasts).Seconds() * slowRate)
}

func TestALongGetWhoseSourceDiesTurnsToAnotherHolder(t *testing.T) {
	b := benchOf(10, 5)
	key := b.putSome(t, 1)[0]
	holder := b.holding(key)[0]
	reader := b.hosts[slices.IndexFunc(b.hosts, func(h *host) bool { return h.self.Campus == holder.self.Campus && !h.store[key] })]
	const lasts = 15 * time.Second
	b.size = 2 * slowRate * int64(lasts/time.Second)
	ends := []error{errors.New("the source has died"), nil}
	reader.transfer = func(_ blob.Key, done func(peer.Time, env.Fetched)) env.Transfer {
		end := ends[0]
		ends = ends[1:]
		b.after(lasts, func(now peer.Time) { done(now, env.Fetched{Err: end}) })
		return slowTransfer{reader, b.now, lasts}
	}
	got := blobs.Got{Err: errors.New("no answer")}
	reader.Blobs.Get(b.now, key, func(_ peer.Time, g blobs.Got) { got = g })
	if b.run(3 * lasts); got.Err != nil || len(ends) > 0 {
		t.Errorf("the get has ended with %v, after %d transfers", got.Err, 2-len(ends))
	}
}
