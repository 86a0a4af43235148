package storage

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/upkeep"
)

// hashLog notes which copies a host is asked to hash.
type hashLog struct {
	*host
	hashed map[blob.Key]bool
}

func (l hashLog) Scrub(key blob.Key, done func(peer.Time, bool)) {
	l.hashed[key] = true
	l.host.Check(key, done)
}

// "Every copy is hashed again once a fortnight." A lab that is on for eight hours a day with 8,000 copies, at an eightieth of the size.
// It does 168 checks in the fortnight, which would be enough.
func TestALabThatClosesAtNightHashesEveryCopyInAFortnight(t *testing.T) {
	const copies, days, open = 100, 14, 6 * time.Minute
	b := newBench()
	b.hosts = b.hosts[:1]
	b.hosts = append(b.hosts, b.hosts[0])
	h, hashed := b.hosts[0], map[blob.Key]bool{}
	for i := range uint64(copies) {
		h.store[blob.KeyOf(binary.BigEndian.AppendUint64(nil, i))] = true
	}
	for day := range days {
		b.now, b.alarms = time.Duration(1+day)*24*time.Hour, rpc.Alarms{}
		random := rand.New(rand.NewPCG(1, uint64(day)))
		e := env.Env{Self: h.self, Overlay: h, Ceiling: new(upkeep.Ceiling), Peers: new(rpc.Peers), Bodies: hashLog{h, hashed}, Notary: h, Rand: random, Wall: fake.Wall}
		h.Node = New(Config{Env: e, Sender: h, Journal: h})
		for _, record := range h.journal {
			h.Restore(record)
		}
		for key := range h.store {
			h.Inventory.Stored(key)
		}
		h.Role.Stable = true
		h.Start(b.now, Boot{})
		b.run(open)
	}
	if len(hashed) < copies {
		t.Errorf("%d of %d copies were not hashed in %d days", copies-len(hashed), copies, days)
	}
}
