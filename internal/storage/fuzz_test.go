package storage

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/rpc"
)

// bench is five keepers on one clock, each with a perfect view.
type bench struct {
	now    peer.Time
	alarms rpc.Alarms
	hosts  []*host
	// tap may replace a frame on its way.
	tap func(from, to *host, frame []byte) []byte
}

// host is a node's overlay, disk and link. Every transfer succeeds.
type host struct {
	*bench
	*Node
	self    peer.Identity
	role    peer.Role
	store   map[blob.Key]bool
	journal [][]byte
}

func newBench() *bench {
	b := &bench{tap: func(_, _ *host, frame []byte) []byte { return frame }}
	for i := range 5 {
		contact := peer.Contact{ID: ring.ID(i)<<61 + 1, Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+i))}
		self := peer.Identity{Contact: contact, Campus: peer.Campus(1 + i), MayPublish: true, MayStore: true}
		b.hosts = append(b.hosts, &host{bench: b, self: self, store: map[blob.Key]bool{}})
	}
	for i, h := range b.hosts {
		h.start(Boot{Founder: i == 0})
	}
	return b
}

func (h *host) start(boot Boot) {
	h.Node = New(Config{Self: h.self, Overlay: h, Sender: h, Bodies: h, Journal: h, Rand: rand.New(rand.NewPCG(uint64(h.self.ID), uint64(h.now))), Wall: fake.Wall})
	for _, record := range h.journal {
		h.Restore(record)
	}
	for key := range h.store {
		h.Stored(key)
	}
	h.Role.Stable = true
	h.Start(h.now, boot)
}

func (b *bench) later(do func(peer.Time)) { b.alarms.Set(b.now+20*time.Millisecond, do) }

func (b *bench) run(d time.Duration) {
	for end := b.now + d; b.now < end; {
		b.alarms.Ring(b.now)
		for _, h := range b.hosts {
			h.Tick(b.now)
		}
		b.now = b.alarms.Next()
		for _, h := range b.hosts {
			b.now = min(b.now, h.Deadline())
		}
	}
}

func (h *host) Send(_ peer.Time, to peer.Contact, frame []byte) int {
	if i := slices.IndexFunc(h.hosts, func(other *host) bool { return other.self.Contact == to }); i >= 0 {
		frame := h.tap(h, h.hosts[i], bytes.Clone(frame))
		h.later(func(now peer.Time) { h.hosts[i].Receive(now, h.self, frame) })
	}
	return len(frame)
}

func (h *host) Self() peer.Info {
	return peer.Info{Contact: h.self.Contact, Campus: h.self.Campus, Role: h.role}
}

func (h *host) Keepers() peer.Keepers {
	keepers := peer.Keepers{Arc: ring.Whole}
	for _, other := range h.hosts {
		if other.role.Keeper {
			keepers.List = append(keepers.List, other.Self())
		}
	}
	return keepers
}

func (h *host) Lookup(now peer.Time, _ ring.ID, _ bool, done func(peer.Time, peer.Found)) {
	done(now, peer.Found{})
}

func (h *host) Ready() bool                         { return true }
func (h *host) Guest() bool                         { return false }
func (h *host) SetRole(_ peer.Time, role peer.Role) { h.role = role }
func (h *host) KeepersVersion() uint64              { return uint64(len(h.Keepers().List)) }
func (h *host) Population() float64                 { return float64(len(h.hosts)) }
func (h *host) RandomMember() (peer.Info, bool)     { return h.hosts[rogue].Self(), true }
func (h *host) Doubt(peer.Time, ring.ID)            {}

func (h *host) Offer(blob.Key, peer.Identity) (env.Offer, bool) { return env.Offer{Size: 1}, true }
func (h *host) Size(blob.Key) int64                             { return 1 }
func (h *host) Delete(key blob.Key)                             { delete(h.store, key) }
func (h *host) Space() (used, limit int64)                      { return 0, 1 << 30 }
func (h *host) Add(env.Source)                                  {}
func (h *host) Cancel()                                         {}

func (h *host) Check(key blob.Key, done func(peer.Time, bool)) {
	h.later(func(now peer.Time) { done(now, h.store[key]) })
}

func (h *host) Fetch(key blob.Key, _ int64, purpose env.Purpose, _ env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	h.later(func(now peer.Time) {
		if purpose != env.ForClient {
			h.store[key] = true
		}
		done(now, env.Fetched{})
	})
	return h
}

func (h *host) Append(record []byte)             { h.journal = append(h.journal, record) }
func (h *host) Rewrite(records [][]byte)         { h.journal = records }
func (h *host) Sync(done func(peer.Time, error)) { h.later(func(now peer.Time) { done(now, nil) }) }

// The rogue's frames are forged, and the victim's journal.
const victim, rogue = 0, 1

// exercise has the network put, get, repair, restart and drain. Each call must end once, and each node must be
// able to read back what it has written. It returns the calls that failed, other than with a 404.
func (b *bench) exercise(t testing.TB) (failures []error) {
	calls := 0
	ended := func(err error) {
		if calls--; err != nil && err != env.ErrNotFound {
			failures = append(failures, err)
		}
	}
	b.run(5 * time.Second)
	for i := range b.hosts {
		calls++
		b.hosts[victim].Blobs.Put(b.now, blob.KeyOf([]byte{byte(i)}), 1, false, func(_ peer.Time, _ []ring.ID, err error) { ended(err) })
	}
	b.run(3 * time.Second)
	b.hosts[2].journal, b.hosts[2].store = nil, map[blob.Key]bool{}
	b.hosts[2].start(Boot{})
	b.run(8 * time.Second)
	b.hosts[victim].Role.Draining = true
	for i := range len(b.hosts) + 1 {
		key, v := blob.KeyOf([]byte{byte(i)}), b.hosts[victim]
		calls += 3
		v.Blobs.Get(b.now, key, func(_ peer.Time, got blobs.Got) { ended(got.Err) })
		v.Blobs.Where(b.now, key, func(_ peer.Time, _ []blobs.Holder, err error) { ended(err) })
		v.Blobs.Notes(b.now, key, func(_ peer.Time, _ []blob.Key, _ bool, err error) { ended(err) })
	}
	if b.run(10 * time.Second); calls != 0 {
		t.Errorf("%d calls have not ended, or have twice", calls)
	}
	for _, h := range b.hosts {
		if h.start(Boot{}); h.log.Damaged {
			t.Errorf("node %v cannot read its own journal", h.self.ID)
		}
	}
	return failures
}

// FuzzReceive sends the victim a frame, and puts it in place of all the rogue's frames of that type and kind.
// The seeds are the longest honest frame of each.
func FuzzReceive(f *testing.F) {
	honest, samples := newBench(), map[byte][]byte{}
	honest.tap = func(_, _ *host, frame []byte) []byte {
		if len(frame) > len(samples[frame[0]]) {
			samples[frame[0]] = frame
		}
		return frame
	}
	if failures := honest.exercise(f); len(failures) > 0 {
		f.Fatal("with nothing forged:", failures)
	}
	for _, head := range slices.Sorted(maps.Keys(samples)) {
		f.Add(samples[head])
	}
	f.Fuzz(func(t *testing.T, forged []byte) {
		const afterCallNumber = 5
		b := newBench()
		b.tap = func(from, _ *host, frame []byte) []byte {
			if from != b.hosts[rogue] || len(forged) < afterCallNumber || frame[0] != forged[0] {
				return frame
			}
			return append(frame[:afterCallNumber], forged[afterCallNumber:]...)
		}
		b.alarms.Set(7*time.Second, func(now peer.Time) { b.hosts[victim].Receive(now, b.hosts[rogue].self, forged) })
		b.exercise(t)
	})
}

// FuzzRestore restarts the victim with two more records in its journal.
func FuzzRestore(f *testing.F) {
	honest, samples := newBench(), map[byte][]byte{}
	honest.exercise(f)
	for _, record := range honest.hosts[rogue].journal {
		samples[record[0]] = record
	}
	for _, kind := range slices.Sorted(maps.Keys(samples)) {
		f.Add(samples[kind], samples[kind])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		b := newBench()
		v := b.hosts[victim]
		v.journal, v.store[blob.KeyOf([]byte{victim})] = append(v.journal, first, second), true
		v.start(Boot{})
		b.exercise(t)
	})
}
