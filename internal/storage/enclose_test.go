package storage

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
)

const sheetSize = 8000

// A postbag counts the bodies that are enclosed, and has each copy take some time.
type postbag struct {
	*host
	takes    *time.Duration
	enclosed *int
}

func (p postbag) Enclose(now peer.Time, _ blob.Key, _ peer.Identity, most int64, done func(peer.Time, env.Offer, bool)) {
	offer := env.Offer{Size: sheetSize}
	if sheetSize <= most {
		offer.Body = make([]byte, sheetSize)
		*p.enclosed++
	}
	done(now, offer, true)
}

func (p postbag) Fetch(key blob.Key, size int64, purpose env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	p.after(*p.takes, func(peer.Time) { p.host.Fetch(key, size, purpose, first, done) })
	return p.host
}

func TestRequestsCarryNoMoreThanTheLinkHasJustCarriedSwiftly(t *testing.T) {
	b, takes, enclosed, serial := newBench(), time.Millisecond, 0, byte(0)
	b.run(10 * time.Second)
	for _, h := range b.hosts {
		h.env.Bodies = postbag{h, &takes, &enclosed}
	}
	putAtOnce := func(count int) int {
		enclosed = 0
		for range count {
			serial++
			b.hosts[0].Blobs.Put(b.now, blob.KeyOf([]byte{serial}), sheetSize, false, func(_ peer.Time, _ []ring.ID, err error) {
				if count--; err != nil {
					t.Error(err)
				}
			})
		}
		for count > 0 {
			b.run(time.Millisecond)
		}
		return enclosed
	}
	if n := putAtOnce(4); n > 0 {
		t.Errorf("%d bodies were enclosed on an unknown link", n)
	}
	if n := putAtOnce(30); n == 0 || n > 4*3 {
		t.Errorf("%d bodies were enclosed after four swift puts", n)
	}
	takes = 120 * time.Millisecond
	putAtOnce(1)
	if n := putAtOnce(30); n > 0 {
		t.Errorf("%d bodies were enclosed after a slow put", n)
	}
	takes = time.Millisecond
	putAtOnce(30)
	b.run(time.Second)
	if n := putAtOnce(30); n > 0 {
		t.Errorf("%d bodies were enclosed after a pause", n)
	}
}
