package storage

import (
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
	"driftwood/internal/storage/inventory"
)

func TestNoMachineMayStopOnACopyWhoseHolderHasJustBeenRevoked(t *testing.T) {
	b := benchOf(16, 4)
	b.restartWith(100, 0)
	asker, stopping, revoked := b.hosts[0], b.hosts[1:4], b.hosts[4]
	informed := []*host{asker}
	asker.Index.Orders.Revoked = map[ring.ID]bool{revoked.self.ID: true}
	b.tap = func(from, to *host, frame []byte) []byte {
		if from == revoked && slices.Contains(informed, to) {
			return nil
		}
		return frame
	}
	early := b.okToStop(stopping...)
	if informed = b.hosts; len(b.okToStop(stopping...).Objections) == 0 {
		t.Fatal("nobody objects once all have the order")
	}
	if len(early.Objections) == 0 {
		t.Error("they may stop, though only a revoked holder stays")
	}
}

func TestABlobIsNotLostWhileALaptopThatItsRecordOmitsIsOff(t *testing.T) {
	b := benchOf(16, 4)
	key := blob.KeyOf([]byte("0"))
	b.restartWith(1, 0)
	labs, holders := b.hosts, b.hosts[:4]
	laptop := &host{bench: b, self: labs[5].self, store: map[blob.Key]bool{key: true}}
	laptop.self.Contact = peer.Contact{ID: 77, Addr: netip.AddrPortFrom(netip.IPv6Loopback(), 77)}
	laptop.journal = [][]byte{inventory.Entry(key, append(slices.Clone(labs[0].Inventory.Others(key)), labs[0].self.ID))}
	b.hosts = append(b.hosts, laptop)
	laptop.load()
	laptop.Start(b.now, Boot{})
	b.run(time.Minute)
	if !laptop.store[key] {
		t.Fatal("the laptop has given up its copy")
	}
	b.hosts = labs
	each(holders, (*host).wipe)
	b.run(time.Minute)
	if h := b.health(); h.Blobs.Lost > h.Blobs.Awaited {
		t.Errorf("no machine is awaited: %+v", h.Blobs)
	} else if down, _ := absentIn(h); down > 0 {
		t.Error("the laptop counts as a lab that is down")
	}
	if _, err := b.where(key); err == env.ErrLost {
		t.Error("a reader is told that it is lost")
	}
	b.hosts = append(b.hosts, laptop)
	delete(laptop.store, key)
	laptop.Inventory.Lost(key)
	b.run(time.Minute)
	b.hosts = labs
	if b.run(time.Minute); b.health().Blobs.Awaited > 0 {
		t.Error("a laptop is awaited that went off with no copy")
	}
}

func TestWhatARefusedPutLeftOnAFormerKeeperIsNotCountedAsLost(t *testing.T) {
	for name, hasRoom := range map[string]bool{"it stays the only copy": false, "repair makes more": true} {
		t.Run(name, func(t *testing.T) {
			b := newBench()
			b.restartWith(0, 0)
			holder, others := b.hosts[0], b.hosts[1:]
			each(others, func(h *host) { h.used = 1 << 30 })
			holder.Role.Draining = true
			b.run(time.Minute)
			holder.store[firstBlob] = true
			holder.Found(b.now, firstBlob)
			b.run(time.Minute)
			if _, recorded := others[0].Index.Get(firstBlob); !recorded {
				t.Fatal("no record leads to the copy")
			}
			if hasRoom {
				each(others, func(h *host) { h.used = 0 })
				b.run(5 * time.Minute)
			}
			for _, h := range b.hosts {
				delete(h.store, firstBlob)
				h.Inventory.Lost(firstBlob)
			}
			if b.run(time.Minute); (b.health().Blobs.Lost > 0) != hasRoom {
				t.Errorf("it counts %+v", b.health().Blobs)
			}
		})
	}
}

func TestAnOldWriteOffGivesUpNoMachineThatHasRunSinceThoughTheKeepersRestart(t *testing.T) {
	key := blob.KeyOf(nil)
	b, reader, holders := grownBench(key)
	issued := fake.Wall(b.now)
	giveOrder := func() {
		for _, h := range b.hosts {
			each(holders, func(holder *host) { h.WriteOff(b.now, holder.self.ID, issued) })
		}
		b.run(time.Minute)
	}
	get := func() error {
		return answerTo(b, func(now peer.Time, done func(peer.Time, error)) {
			reader.Blobs.Get(now, key, func(now peer.Time, got blobs.Got) { done(now, got.Err) })
		})
	}
	giveOrder()
	b.hosts = slices.DeleteFunc(slices.Clone(b.hosts), func(h *host) bool { return slices.Contains(holders, h) })
	each(b.hosts, func(h *host) { h.start(Boot{}) })
	if giveOrder(); get() == env.ErrLost {
		t.Error("a blob is lost whose holders are only off")
	}
	issued = fake.Wall(b.now)
	if giveOrder(); get() != env.ErrLost {
		t.Errorf("after a new write-off: %v", get())
	}
}

func TestAnOldWriteOffGivesUpNoMachineThatHasRunSinceThoughTheKeepersAreReplaced(t *testing.T) {
	key := blob.KeyOf(nil)
	b, reader, holders := grownBench(key)
	issued := fake.Wall(b.now)
	giveOrder := func(h *host) { each(holders, func(holder *host) { h.WriteOff(b.now, holder.self.ID, issued) }) }
	each(b.hosts, giveOrder)
	b.run(time.Minute)
	b.hosts = slices.DeleteFunc(slices.Clone(b.hosts), func(h *host) bool { return slices.Contains(holders, h) })
	for _, h := range b.hosts {
		h.wipe()
		giveOrder(h)
		b.run(time.Minute)
	}
	got := answerTo(b, func(now peer.Time, done func(peer.Time, blobs.Got)) { reader.Blobs.Get(now, key, done) })
	if got.Err == env.ErrLost {
		t.Error("a blob is lost whose holders are only off")
	}
}

// A publisher asks again and again, and calls to the dead earn it no extra work.
func TestABlobWhoseHoldersAreWrittenOffIsLostHoweverOftenItIsAskedFor(t *testing.T) {
	key := blob.KeyOf(nil)
	b, reader, holders := grownBench(key)
	b.hosts = slices.DeleteFunc(slices.Clone(b.hosts), func(h *host) bool { return slices.Contains(holders, h) })
	b.writeOff(holders...)
	b.run(time.Minute)
	for i := range 100 {
		got := answerTo(b, func(now peer.Time, done func(peer.Time, blobs.Got)) { reader.Blobs.Get(now, key, done) })
		if got.Err != env.ErrLost {
			t.Fatalf("get %d: %v", i+1, got.Err)
		}
	}
}
