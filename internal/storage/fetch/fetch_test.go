package fetch

import (
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/upkeep"
)

// host notes who is given each transfer, and sends nothing.
type host struct {
	env.Bodies
	sources  []ring.ID // of the latest transfer
	received int64
	done     func(peer.Time, env.Fetched)
}

func (h *host) Fetch(_ blob.Key, _ int64, _ env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	h.sources, h.done = []ring.ID{first.ID}, done
	return h
}

func (h *host) Add(s env.Source)                         { h.sources = append(h.sources, s.ID) }
func (h *host) Cancel()                                  {}
func (h *host) Send(peer.Time, peer.Contact, []byte) int { return 0 }

// A suspect sends alone, and may take minutes. A reader could earn that place by spoiling one chunk.
func TestAReaderThatSpoilsABodyIsNotLeftToSendItAlone(t *testing.T) {
	h, e := new(host), &env.Env{Alarms: new(rpc.Alarms), Budget: budget.New()}
	e.Bodies, e.Calls = h, rpc.NewEndpoint(rpc.Config{Sender: h, Alarms: e.Alarms, Peers: new(rpc.Peers), Ceiling: new(upkeep.Ceiling)})
	n := &Fetcher{Parts: Parts{Env: e, Private: true}, strikes: map[ring.ID]strike{}}
	addr := netip.MustParseAddrPort("192.0.2.1:1")
	holder, reader := peer.Identity{Contact: peer.Contact{ID: 1, Addr: addr}, MayStore: true}, peer.Identity{Contact: peer.Contact{ID: 2, Addr: addr}}
	offer := func(f *Fetch, now peer.Time, from ...peer.Identity) {
		for _, id := range from {
			f.Consider(now, Answer{Has: true, Offer: env.Offer{Size: 1 << 20}}, rpc.Reply{OK: true, From: id})
		}
		f.Advance(now)
	}
	f := n.New(blob.Key{}, env.ForClient)
	f.Dry = func(peer.Time) {}
	offer(f, 1, holder, reader)
	h.done(budget.Call, env.Fetched{Err: env.ErrWrongBytes, Shares: []env.Share{{ID: holder.ID}, {ID: reader.ID, Fault: env.Lied}}})
	offer(f, budget.Call, reader)
	if offer(f, budget.Call, holder); h.sources[0] != holder.ID {
		t.Errorf("the second attempt is left to %v", h.sources)
	}
	if offer(n.New(blob.Key{1}, env.ForClient), budget.Call, reader, holder); h.sources[0] != holder.ID {
		t.Errorf("the next get is left to %v", h.sources)
	}
}

func (h *host) Received() int64 { return h.received }

func TestBusyHoldersHelpAReaderOnlyOnceItIsSlow(t *testing.T) {
	h, e := new(host), &env.Env{Alarms: new(rpc.Alarms), Budget: budget.New(), Peers: new(rpc.Peers)}
	e.Bodies, e.Calls = h, rpc.NewEndpoint(rpc.Config{Sender: h, Alarms: e.Alarms, Peers: e.Peers, Ceiling: new(upkeep.Ceiling)})
	f := (&Fetcher{Parts: Parts{Env: e, Private: true}, strikes: map[ring.ID]strike{}}).New(blob.Key{}, env.ForClient)
	holder, reader := peer.Identity{Contact: peer.Contact{ID: 1}, MayStore: true}, peer.Identity{Contact: peer.Contact{ID: 2}}
	f.Consider(1, Answer{Has: true, Offer: env.Offer{Size: blob.MaxSize, Busy: true}}, rpc.Reply{OK: true, From: holder})
	f.Consider(1, Answer{Has: true, Offer: env.Offer{Size: blob.MaxSize}}, rpc.Reply{OK: true, From: reader})
	f.Advance(1)
	now := peer.Time(1)
	sendFor := func(d time.Duration, rate int64) {
		for end := now + d; now < end; {
			now, h.received = now+time.Second/10, h.received+rate/10
			e.Alarms.Ring(now)
		}
	}
	if sendFor(3*time.Second, 5e6); len(h.sources) != 1 || h.sources[0] != reader.ID {
		t.Fatalf("a quick reader shares the body with %v", h.sources)
	}
	if sendFor(time.Second, 20e3); len(h.sources) != 2 {
		t.Errorf("a second after the reader slowed down, the body is left to %v", h.sources)
	}
}
