package storage

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
)

// The others' copies may have been destroyed while their word lay in the sleeper's socket.
func TestVouchesFromBeforeASleepDeleteNothing(t *testing.T) {
	for sleep, kept := range map[time.Duration]bool{0: false, time.Hour: true} {
		b, key := newBench(), blob.KeyOf(nil)
		b.run(5 * time.Second)
		var holder *host
		b.hosts[0].Blobs.Put(b.now, key, 1, false, func(_ peer.Time, holders []ring.ID, _ error) { holder = b.hosts[holders[0]>>61] })
		b.run(5 * time.Second)
		vouches := map[*host][]byte{}
		b.tap = func(from, _ *host, frame []byte) []byte {
			if frame[0] == 1<<6|byte(rpc.Vouch) {
				vouches[from], frame = frame, nil
			}
			return frame
		}
		for holder.Role.Draining = true; len(vouches) < 4 && b.now < time.Minute; {
			b.run(time.Millisecond)
		}
		for from, frame := range vouches {
			holder.Receive(b.now+sleep, from.self, frame)
		}
		if holder.store[key] != kept {
			t.Errorf("after a sleep of %v it has the copy: %t", sleep, !kept)
		}
	}
}

// One holder takes long to hash its copy. The three that have answered may lose theirs meanwhile.
func TestADeletionRestsOnNoOldVouch(t *testing.T) {
	for _, lost := range []bool{false, true} {
		b, key := newBench(), blob.KeyOf(nil)
		b.run(5 * time.Second)
		var holder *host
		b.hosts[0].Blobs.Put(b.now, key, 1, false, func(_ peer.Time, holders []ring.ID, _ error) { holder = b.hosts[holders[0]>>61] })
		b.run(5 * time.Second)
		others := slices.DeleteFunc(slices.Clone(b.hosts), func(h *host) bool { return h == holder })
		others[0].hashTime = 30 * time.Second
		for holder.Role.Draining = true; !holder.Inventory.Leaving(key) && b.now < 2*time.Minute; {
			b.run(time.Second)
		}
		b.run(5 * time.Second)
		b.tap = func(from, to *host, frame []byte) []byte {
			if lost && (slices.Contains(others[1:], from) || slices.Contains(others[1:], to)) {
				return nil
			}
			return frame
		}
		if b.run(40 * time.Second); holder.store[key] != lost {
			t.Errorf("three others are lost: %t; it has the copy: %t", lost, holder.store[key])
		}
	}
}

func TestALaptopWithNoViewYetWaitsBeforeItStores(t *testing.T) {
	b := newBench()
	laptop := b.hosts[1]
	b.hosts, laptop.role = []*host{laptop, laptop}, peer.Role{}
	laptop.load()
	laptop.Start(b.now+time.Millisecond, Boot{})
	if b.run(2 * time.Second); laptop.role.Keeper {
		t.Error("it became a keeper before it could know of any other")
	}
	if b.run(10 * time.Second); !laptop.role.Keeper {
		t.Error("it did not become a keeper, though there is none")
	}
}
