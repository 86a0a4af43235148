package storage

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// onDisk is a node as it would start from what its journal has now.
func (h *host) onDisk() *Node {
	copied := &host{bench: h.bench, self: h.self, journal: h.journal}
	copied.load()
	return copied.Node
}

// recording counts the journals whose record of a key has exactly some wants.
func (b *bench) recording(key blob.Key, wants tag.Wants) (count int) {
	for _, h := range b.hosts {
		if record, found := h.onDisk().Index.Get(key); found && record.Wants == wants {
			count++
		}
	}
	return count
}

func TestNothingIsAcknowledgedUntilAQuorumHasItsWant(t *testing.T) {
	const quorum = 7
	b, key := benchOf(24, 4), blob.KeyOf(nil)
	b.run(30 * time.Second)
	by, wants, answers := b.hosts[0], tag.NoWants, 0
	expect := func(what string, claim tag.Claim) func(error) {
		wants = wants.Merge(tag.Of(by.self.ID, claim).Wants(key))
		return func(err error) {
			if answers++; err != nil || b.recording(key, wants) < quorum {
				t.Errorf("%s ends with %v, while %d journals have its want", what, err, b.recording(key, wants))
			}
		}
	}
	put := func(claim tag.Claim, done func(error)) {
		by.Blobs.PutFor(b.now, key, 1, false, claim, func(_ peer.Time, _ []ring.ID, err error) { done(err) })
	}
	verify := func(claim tag.Claim, done func(error)) {
		by.Blobs.Verify(b.now, []blob.Key{key}, blobs.Aim{Claim: claim, Unread: true}, func(_ peer.Time, _ []blob.Key, err error) { done(err) })
	}
	for i, step := range []struct {
		what  string
		ask   func(tag.Claim, func(error))
		claim tag.Claim
	}{{"a first put", put, algebra(1)}, {"a new edition", verify, algebra(2)}, {"a later put", put, algebra(3)}, {"a raw verification", verify, tag.Claim{}}} {
		step.ask(step.claim, expect(step.what, step.claim))
		if b.run(15 * time.Second); answers != i+1 || b.recording(key, wants) != len(b.hosts) {
			t.Fatalf("after %s, %d keepers have %v", step.what, b.recording(key, wants), wants)
		}
	}
	b.hosts[1].Blobs.Verify(b.now, []blob.Key{key}, blobs.Aim{Untagged: true}, func(peer.Time, []blob.Key, error) {})
	b.switchOff(2)
	each(b.hosts, func(h *host) { h.Index.Mistrust(key) })
	b.run(2 * time.Minute)
	each(b.hosts, func(h *host) { h.log.Rewrite() })
	if got := b.recording(key, wants); got != len(b.hosts) {
		t.Errorf("after a check, a repair and a rewrite, %d of %d keepers have the wants as they were", got, len(b.hosts))
	}
}

func TestWhateverAProgramWithoutWantsSaysOfAKeyMakesItPermanent(t *testing.T) {
	key := blob.KeyOf(nil)
	record := keyindex.Records{{Key: key, Location: keyindex.NewLocation(1, nil)}}
	var write rpc.Raw
	record.Write((*wire.Writer)(&write))
	for kind, request := range map[rpc.Kind]rpc.Message{rpc.Survey: keyset.Keys{key}, rpc.Write: append(write, 0), rpc.Relay: record} {
		b, _, _ := taggedBench(t)
		b.hosts[0].env.Calls.Tell(b.now, b.hosts[1].self.Contact, kind, request)
		if b.run(time.Second); b.recording(key, tag.Permanent) != 1 {
			t.Errorf("call %d leaves %d records permanent", kind, b.recording(key, tag.Permanent))
		}
	}
}
