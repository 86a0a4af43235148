package storage

import (
	"bytes"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
)

// A handing host gives its client one body.
type handing struct {
	truthful
	body env.Body
}

func (h handing) Fetch(_ blob.Key, _ int64, _ env.Purpose, _ env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	h.later(func(now peer.Time) { done(now, env.Fetched{Body: h.body}) })
	return h.host
}

func TestAGetTellsItsBodyAndItsSource(t *testing.T) {
	for silent, want := range map[int]blobs.Source{0: blobs.LikelyHolders, 3: blobs.AllKeepers} {
		key, body := blob.KeyOf(nil), env.Body(bytes.NewReader(nil))
		b, reader, holders := grownBench(key)
		reader.env.Bodies = handing{truthful{reader}, body}
		b.silence(holders[:silent]...)
		var result blobs.Got
		reader.Blobs.Get(b.now, key, func(_ peer.Time, got blobs.Got) { result = got })
		b.run(2 * time.Second)
		if result.Body != body || result.From != want {
			t.Errorf("with %d holders silent: %+v, want the body from %v", silent, result, want)
		}
	}
}

// An endless host's transfer gets a first byte, and never ends by itself.
type endless struct {
	truthful
	cancelled *bool
}

func (d endless) Fetch(blob.Key, int64, env.Purpose, env.Source, func(peer.Time, env.Fetched)) env.Transfer {
	return d
}
func (d endless) Received() int64 { return 1 }
func (d endless) Cancel()         { *d.cancelled = true }

func TestAStalledSmallBodyEarnsNoMoreTime(t *testing.T) {
	key, cancelled := blob.KeyOf(nil), false
	b, reader, _ := grownBench(key)
	reader.env.Bodies = endless{truthful{reader}, &cancelled}
	var err error
	wireTime := reader.Blobs.Get(b.now, key, func(_ peer.Time, got blobs.Got) { err = got.Err }).WireTime
	b.run(2 * time.Second)
	if extra := wireTime(); extra <= 0 || extra > time.Second {
		t.Errorf("one byte may take %v", extra)
	}
	b.run(6 * time.Second)
	if err == nil || !cancelled {
		t.Errorf("past its deadline the get says %v, and has cancelled its transfer: %t", err, cancelled)
	}
}
