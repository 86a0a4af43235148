package storage

import (
	"errors"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
)

// A cable gives up any transfer that begins beside too many others, as the transport does with those that only drip.
type cable struct {
	*host
	takes     time.Duration
	most      int
	transfers *int
}

func (c cable) Fetch(key blob.Key, size int64, purpose env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	if purpose != env.ForPut {
		return c.host.Fetch(key, size, purpose, first, done)
	}
	*c.transfers++
	c.after(c.takes/2, func(peer.Time) {
		crowded := *c.transfers > c.most
		c.after(c.takes/2, func(now peer.Time) {
			if *c.transfers--; crowded {
				done(now, env.Fetched{Err: errors.New("it drips")})
			} else {
				c.host.Fetch(key, size, purpose, first, done)
			}
		})
	})
	return c.host
}

// putAtOnce returns how many of some puts of 200 KB are taken, and when the last is answered.
func putAtOnce(count int, takes time.Duration, most int) (taken int, last time.Duration) {
	b, transfers := newBench(), 0
	b.run(10 * time.Second)
	for _, h := range b.hosts[1:] {
		h.env.Bodies = cable{h, takes, most, &transfers}
	}
	began := b.now
	for i := range count {
		b.hosts[0].Blobs.Put(b.now, blob.KeyOf([]byte{byte(i)}), 200_000, false, func(now peer.Time, _ []ring.ID, err error) {
			if last = now - began; err == nil {
				taken++
			}
		})
	}
	b.run(5 * time.Minute)
	return taken, last
}

func TestSmallPutsWhoseTransfersFailTogetherTakeTurns(t *testing.T) {
	if taken, _ := putAtOnce(30, 4*time.Second, 12); taken < 30 {
		t.Errorf("%d of 30 puts are taken", taken)
	}
}

// The link has no limit. Each transfer only waits, as for round trips and a sync.
func TestSmallPutsDoNotTakeTurnsBehindSlowRoundTrips(t *testing.T) {
	if taken, last := putAtOnce(20, 2*time.Second, 1000); taken < 20 || last > 10*time.Second {
		t.Errorf("%d of 20 puts are taken, and the last is answered after %v", taken, last)
	}
}

// A hungStore never ends a copy. Its node goes on answering that it is at work.
type hungStore struct{ *host }

func (h hungStore) Fetch(blob.Key, int64, env.Purpose, env.Source, func(peer.Time, env.Fetched)) env.Transfer {
	return h.host
}

// That campus has more keepers than a put may wait for at once, and it is the one that lacks a copy.
func TestAPutPassesOverACampusWhoseStoresAllHang(t *testing.T) {
	b := benchOf(18, 3)
	b.run(20 * time.Second)
	for i := 2; i < len(b.hosts); i += 3 {
		b.hosts[i].env.Bodies = hungStore{b.hosts[i]}
	}
	const count = 16 // since each key ranks the keepers in its own way
	taken := 0
	for i := range count {
		b.hosts[0].Blobs.Put(b.now, blob.KeyOf([]byte{byte(i)}), 100, false, func(_ peer.Time, _ []ring.ID, err error) {
			if err == nil {
				taken++
			}
		})
	}
	if b.run(10 * time.Second); taken < count {
		t.Errorf("%d of %d puts are taken", taken, count)
	}
}

// The link has no limit, so the wait in line is a part of a put's ten seconds.
func TestALineOfSmallPutsBehindSlowRoundTripsIsAnsweredInTime(t *testing.T) {
	b, transfers := newBench(), 0
	b.run(10 * time.Second)
	for _, h := range b.hosts[1:] {
		h.env.Bodies = cable{h, 2500 * time.Millisecond, 1000, &transfers}
	}
	began, last := b.now, time.Duration(0)
	for i := range 190 {
		b.hosts[0].Blobs.Put(b.now, blob.KeyOf([]byte{byte(i)}), 10_000, false, func(now peer.Time, _ []ring.ID, _ error) { last = now - began })
	}
	if b.run(time.Minute); last > 10*time.Second {
		t.Errorf("the last is answered after %v", last)
	}
}
