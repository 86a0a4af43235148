package storage

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/sim/shift"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/upkeep"
)

// bench is some keepers, as a rule five, on one clock, each with a perfect view.
type bench struct {
	now    peer.Time
	alarms rpc.Alarms
	hosts  []*host
	size   int64 // that every body is offered at, if not one byte
	// seenToDrain is what every view gives as drained.
	seenToDrain []ring.ID
	// tap may replace a frame on its way.
	tap func(from, to *host, frame []byte) []byte
	// timed, if set, is told how long each call into a node took.
	timed func(time.Duration)
}

// host is a node's overlay, disk, link and notary. Every transfer succeeds.
type host struct {
	*bench
	*Node
	self    peer.Identity
	role    peer.Role
	store   map[blob.Key]bool
	journal [][]byte
	signed  int // keys of notes
	used    int64

	readsHang, readsFail bool
	hashTime             time.Duration
	// transfer, if set, stands in for the transfers that succeed at once.
	transfer func(blob.Key, func(peer.Time, env.Fetched)) env.Transfer
}

func newBench() *bench { return benchOf(5, 5) }

func benchOf(keepers, campuses int) *bench {
	b := &bench{tap: func(_, _ *host, frame []byte) []byte { return frame }}
	for i := range keepers {
		contact := peer.Contact{ID: ring.ID(i%8)<<61 + ring.ID(i/8)<<58 + 1, Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+i))}
		self := peer.Identity{Contact: contact, Campus: peer.Campus(1 + i%campuses), MayPublish: true, MayStore: true}
		b.hosts = append(b.hosts, &host{bench: b, self: self, store: map[blob.Key]bool{}})
	}
	for i, h := range b.hosts {
		h.start(firstBoot(i))
	}
	return b
}

// firstBoot has the first host found the network.
func firstBoot(host int) Boot {
	if host == 0 {
		return Boot{Founding: keyindex.Founder}
	}
	return Boot{}
}

func (h *host) start(boot Boot) {
	h.load()
	h.Role.Stable = true
	h.Start(h.now, boot)
}

func (h *host) load() {
	random := rand.New(rand.NewPCG(shift.Seed(uint64(h.self.ID)), uint64(h.now)))
	e := env.Env{Self: h.self, Overlay: h, Ceiling: new(upkeep.Ceiling), Peers: new(rpc.Peers), Bodies: h, Notary: h, Rand: random, Wall: fake.Wall}
	h.Node = New(Config{Env: e, Sender: h, Journal: h})
	for _, record := range h.journal {
		h.Restore(record)
	}
	for key := range h.store {
		h.Inventory.Stored(key)
	}
}

func (b *bench) later(do func(peer.Time)) { b.after(0, do) }

func (b *bench) after(d time.Duration, do func(peer.Time)) {
	b.alarms.Set(b.now+d+20*time.Millisecond, func(peer.Time) { b.call(do) })
}

func (b *bench) call(do func(peer.Time)) {
	began := time.Now()
	if do(b.now); b.timed != nil {
		b.timed(time.Since(began))
	}
}

func (b *bench) run(d time.Duration) {
	for end := b.now + d; b.now < end; {
		b.alarms.Ring(b.now)
		for _, h := range b.hosts {
			b.call(h.Tick)
		}
		b.now = b.alarms.Next()
		for _, h := range b.hosts {
			b.now = min(b.now, h.Deadline())
		}
	}
}

func (h *host) Send(_ peer.Time, to peer.Contact, frame []byte) int {
	if i := slices.IndexFunc(h.hosts, func(other *host) bool { return other.self.Contact == to }); i >= 0 {
		callee := h.hosts[i]
		frame := h.tap(h, callee, bytes.Clone(frame))
		h.later(func(now peer.Time) { callee.Receive(now, h.self, frame) })
	}
	return len(frame)
}

func (h *host) Self() peer.Info {
	return peer.Info{Contact: h.self.Contact, Campus: h.self.Campus, Role: h.role}
}

func (h *host) Keepers() peer.Keepers {
	keepers := peer.Keepers{Arc: ring.Whole, Drained: h.seenToDrain}
	for _, other := range h.hosts {
		if other.role.Keeper {
			keepers.List = append(keepers.List, other.Self())
		}
	}
	slices.SortFunc(keepers.List, func(a, b peer.Info) int { return cmp.Compare(a.ID, b.ID) })
	return keepers
}

// Lookup finds owners, but no keepers.
func (h *host) Lookup(now peer.Time, target ring.ID, withWindow bool, done func(peer.Time, peer.Found)) {
	owner := h
	for _, other := range h.hosts {
		if target.DistanceTo(other.self.ID) < target.DistanceTo(owner.self.ID) {
			owner = other
		}
	}
	done(now, peer.Found{OK: !withWindow, Owner: owner.Self()})
}

func (h *host) Search(now peer.Time, _ ring.ID, done func(peer.Time, peer.Found)) {
	done(now, peer.Found{})
}

func (h *host) Ready() bool                         { return true }
func (h *host) Guest() bool                         { return false }
func (h *host) SetAside() bool                      { return false }
func (*host) SetCard(peer.Time, peer.Card, bool)    {}
func (h *host) SetRole(_ peer.Time, role peer.Role) { h.role = role }
func (h *host) KeepersVersion() uint64              { return uint64(len(h.Keepers().List)) }
func (h *host) Labs() []peer.Info                   { return nil }
func (h *host) Homes(ring.ID) []peer.Info           { return nil }
func (h *host) Population() float64                 { return float64(len(h.hosts)) }
func (h *host) Boom(peer.Time) peer.Boom            { return peer.Boom{} }
func (h *host) Doubt(peer.Time, ring.ID)            {}

func (h *host) Neighbours() []peer.Info { return nil }

func (h *host) Offer(blob.Key, peer.Identity) (env.Offer, bool) {
	return env.Offer{Size: max(1, h.size)}, true
}
func (h *host) Size(blob.Key) int64        { return max(1, h.size) }
func (h *host) Delete(key blob.Key)        { delete(h.store, key) }
func (h *host) Cached() int64              { return 0 }
func (h *host) Space() (used, limit int64) { return h.used, 1 << 30 }
func (h *host) Enclose(now peer.Time, _ blob.Key, _ peer.Identity, _ int64, done func(peer.Time, env.Offer, bool)) {
	done(now, env.Offer{Size: max(1, h.size)}, true)
}
func (h *host) Holds(key blob.Key) (env.Holding, bool) {
	return env.Holding{Size: max(1, h.size), Proven: max(1, h.size)}, h.store[key]
}
func (h *host) Discard(blob.Key)  {}
func (h *host) UploadRate() int64 { return 100e6 / 8 }
func (h *host) Writable() bool    { return true }
func (h *host) Received() int64   { return 0 }
func (h *host) Add(env.Source)    {}
func (h *host) Trails() bool      { return false }
func (h *host) Cancel()           {}

func (h *host) Check(key blob.Key, done func(peer.Time, bool)) {
	if !h.readsHang {
		h.after(h.hashTime, func(now peer.Time) { done(now, h.store[key] && !h.readsFail) })
	}
}

func (h *host) Scrub(key blob.Key, done func(peer.Time, bool)) { h.Check(key, done) }
func (h *host) Touch(key blob.Key, done func(peer.Time, bool)) { h.Check(key, done) }

func (h *host) Fetch(key blob.Key, _ int64, purpose env.Purpose, _ env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	if h.transfer != nil {
		return h.transfer(key, done)
	}
	h.later(func(now peer.Time) {
		if purpose != env.ForClient {
			h.store[key] = true
		}
		done(now, env.Fetched{})
	})
	return h
}

func (h *host) Sign(blob.Key) string                     { h.signed++; return "signed" }
func (h *host) Witness(blob.Key, string) (ring.ID, bool) { return 0, false }
func (h *host) Verify(_ blob.Key, proof string) bool     { return proof == "signed" }

func (h *host) Append(record []byte)             { h.journal = append(h.journal, record) }
func (h *host) Rewrite(records [][]byte)         { h.journal = records }
func (h *host) Sync(done func(peer.Time, error)) { h.later(func(now peer.Time) { done(now, nil) }) }
