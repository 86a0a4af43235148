package storage

import (
	"math/rand/v2"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/upkeep"
)

// slowLink is a host at which no body ever finishes arriving.
type slowLink struct {
	*host
	fetching *[]*host
}

func (l slowLink) Fetch(blob.Key, int64, env.Purpose, env.Source, func(peer.Time, env.Fetched)) env.Transfer {
	*l.fetching = append(*l.fetching, l.host)
	return l.host
}

func TestAMachineIsNotDrainedWhileACopyIsOnItsWay(t *testing.T) {
	b := newBench()
	var fetching []*host
	for i, h := range b.hosts {
		random := rand.New(rand.NewPCG(1, uint64(i)))
		e := env.Env{Self: h.self, Overlay: h, Ceiling: new(upkeep.Ceiling), Peers: new(rpc.Peers), Bodies: slowLink{h, &fetching}, Notary: h, Rand: random, Wall: fake.Wall}
		h.journal, h.Node = nil, New(Config{Env: e, Sender: h, Journal: h})
		h.Role.Stable = true
	}
	b.alarms = rpc.Alarms{}
	for i, h := range b.hosts {
		h.Start(b.now, firstBoot(i))
	}
	b.run(5 * time.Second)
	b.hosts[0].Blobs.Put(b.now, blob.KeyOf(nil), 1, false, func(peer.Time, []ring.ID, error) {})
	b.run(time.Second)
	leaver := fetching[0]
	leaver.Role.Draining = true
	if b.run(time.Minute); !leaver.reconfig.Released() {
		t.Fatal("it has not handed its keys over")
	}
	if leaver.Drained() {
		t.Error("it calls itself drained, and may yet become one of a put's three holders")
	}
}
