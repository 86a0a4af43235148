package storage

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/tag"
)

func algebra(stamp tag.Stamp) tag.Claim {
	return tag.Claim{Course: tag.Course{Owner: 7, Title: "algebra"}, Stamp: stamp}
}

// putFor returns once the put has ended, and the blob has had time for its fourth copy.
func (b *bench) putFor(by *host, key blob.Key, claim tag.Claim) (refusal error) {
	by.Blobs.PutFor(b.now, key, 1, false, claim, func(_ peer.Time, _ []ring.ID, err error) { refusal = err })
	b.run(10 * time.Second)
	return refusal
}

func (b *bench) holding(key blob.Key) []*host {
	return slices.DeleteFunc(slices.Clone(b.hosts), func(h *host) bool { return !h.store[key] })
}

func (b *bench) checkTags(t *testing.T, when string, key blob.Key, want tag.Set) {
	t.Helper()
	holders := b.holding(key)
	if len(holders) < 4 {
		t.Fatalf("%s there are %d copies", when, len(holders))
	}
	for _, h := range holders {
		if got := h.Inventory.Tags(key); got != want {
			t.Fatalf("%s a holder has %v, want %v", when, got, want)
		}
	}
}

// give has one holder gain a tag of which the others hear nothing.
func (h *host) give(key blob.Key, tags tag.Set) {
	h.Inventory.Keep(h.now, keyset.Keys{key}, func(int) tag.Set { return tags }, func(peer.Time, keyset.Bits) {})
}

// taggedBench has one blob of the first edition.
func taggedBench(t *testing.T) (b *bench, key blob.Key, tags tag.Set) {
	b, key = newBench(), blob.KeyOf(nil)
	b.run(20 * time.Second)
	if err := b.putFor(b.hosts[0], key, algebra(1)); err != nil {
		t.Fatal(err)
	}
	b.run(3 * time.Minute) // after which partners that agree seldom call
	return b, key, tag.Of(b.hosts[0].self.ID, algebra(1))
}

func TestEveryWayOfFindingABlobStoredTagsAllItsCopies(t *testing.T) {
	b, key, want := taggedBench(t)
	b.checkTags(t, "after its put", key, want)
	verify := func(by *host, aim blobs.Aim) {
		var safe []blob.Key
		by.Blobs.Verify(b.now, []blob.Key{key}, aim, func(_ peer.Time, keys []blob.Key, _ error) { safe = keys })
		if b.run(time.Second); len(safe) != 1 {
			t.Fatalf("%+v does not find it safe", aim)
		}
	}
	owner, other := b.hosts[0], b.hosts[1]
	verify(other, blobs.Aim{Untagged: true})
	b.checkTags(t, "after a check", key, want)
	verify(owner, blobs.Aim{Claim: algebra(2)})
	b.checkTags(t, "after a new edition", key, tag.Of(owner.self.ID, algebra(2)))

	each(b.hosts, func(h *host) { h.readsHang = true })
	verify(owner, blobs.Aim{Claim: algebra(3), Unread: true})
	each(b.hosts, func(h *host) { h.readsHang = false })
	want = tag.Of(owner.self.ID, algebra(3))
	b.checkTags(t, "after a revert", key, want)

	other.Blobs.PutFor(b.now, key, 1, false, algebra(4), func(peer.Time, []ring.ID, error) {})
	b.run(2 * time.Second)
	want = want.Merge(tag.Of(other.self.ID, algebra(4)))
	b.checkTags(t, "after an assistant's put", key, want)
	verify(other, blobs.Aim{})
	b.checkTags(t, "after a verification for no course", key, want.Merge(tag.Of(other.self.ID, tag.Claim{})))
}

func TestHoldersFindATagThatTheyHaveMissedAmongManyCopies(t *testing.T) {
	b := newBench()
	keys := b.putSome(t, 200)
	news := tag.Of(9, algebra(2))
	b.holding(keys[0])[0].give(keys[0], news)
	b.run(3 * time.Minute)
	b.checkTags(t, "minutes later", keys[0], tag.Of(b.hosts[0].self.ID, tag.Claim{}).Merge(news))
}

func TestOneCopyWithNoTagKeepsItsBlobForEver(t *testing.T) {
	b, key, tags := taggedBench(t)
	first := b.holding(key)[0]
	first.start(Boot{Damaged: true})
	b.run(3 * time.Minute)
	b.checkTags(t, "minutes after damage to one journal", key, tags.Merge(tag.Untagged))
	for _, h := range b.holding(key)[1:] {
		if first.Inventory.Shared(h.self.ID) != h.Inventory.Shared(first.self.ID) {
			t.Error("their digests still differ")
		}
	}
}

func TestWhoeverVouchesForACopyHasItsTags(t *testing.T) {
	b, key, tags := taggedBench(t)
	asker, stayer := b.holding(key)[0], b.holding(key)[1]
	asker.give(key, tag.Of(9, algebra(2)))
	var had tag.Set
	asker.repair.AskHolder(b.now, stayer.self.Contact, keyset.Keys{key}, func(_ peer.Time, sound keyset.Bits) {
		if sound.Has(0) {
			had = stayer.Inventory.Tags(key)
		}
	})
	if b.run(time.Second); had != tags.Merge(tag.Of(9, algebra(2))) {
		t.Errorf("it vouched with %v", had)
	}
}
