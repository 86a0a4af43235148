package storage

import (
	"fmt"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/placement"
)

// smallStore has room for a hundred blobs of one byte, which take a block each.
type smallStore struct{ *host }

func (s smallStore) Space() (used, limit int64) { return sizedStore{s.host, 100}.Space() }

func (s smallStore) Fetch(key blob.Key, size int64, purpose env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	return sizedStore{s.host, 100}.Fetch(key, size, purpose, first, done)
}

func TestOnePublisherCannotFillTheStores(t *testing.T) {
	b := benchOf(6, 5)
	fillTheStores(t, b, b.lecturer(5), func([]blob.Key) {})
}

// It is what `authority issue` makes by default, and has no quota unless the operator gives it one.
func TestAPublisherThatMayStoreCannotFillTheStores(t *testing.T) {
	known.Issue(t, "another publisher's put is refused")
	b := newBench()
	fillTheStores(t, b, b.hosts[0], func([]blob.Key) {})
}

// Its blobs were acknowledged, so a revocation alone may delete none.
func TestPutsWorkAgainOnceThePublisherThatFilledTheStoresIsRevokedAndItsBlobsTakenDown(t *testing.T) {
	b := newBench()
	fillTheStores(t, b, b.hosts[0], func(keys []blob.Key) {
		for _, h := range b.hosts[1:] {
			h.Revoke(b.now, b.hosts[0].self.ID, h.env.Wall(b.now))
			for _, key := range keys {
				h.Inventory.Ban(key)
			}
		}
		b.switchOff(1)
		b.run(time.Minute)
	})
}

// fillTheStores has one host put until it is refused, and another put after the operator's remedy.
func fillTheStores(t *testing.T, b *bench, greedy *host, remedy func([]blob.Key)) {
	for _, h := range b.hosts {
		h.env.Bodies = smallStore{h}
	}
	b.run(10 * time.Second)
	put := func(by *host, n byte) (refusal error) {
		by.Blobs.Put(b.now, blob.KeyOf([]byte{n}), 1, false, func(_ peer.Time, _ []ring.ID, err error) { refusal = err })
		b.run(10 * time.Second)
		return refusal
	}
	taken, keys := byte(0), []blob.Key(nil)
	for taken < 250 && put(greedy, taken) == nil {
		taken, keys = taken+1, append(keys, blob.KeyOf([]byte{taken}))
	}
	if taken < 10 {
		t.Fatalf("only %d puts were taken", taken)
	}
	other := b.hosts[1]
	remedy(keys)
	if err := put(other, 255); err != nil {
		t.Error("another publisher's put is refused: ", err)
	}
}

func TestFourthCopiesMakeWayForThirdOnes(t *testing.T) {
	for _, labs := range []int{15, 10, 6, 5} {
		t.Run(fmt.Sprint(labs, " labs"), func(t *testing.T) { loseTwoOfAFullFleet(t, labs) })
	}
}

func loseTwoOfAFullFleet(t *testing.T, labs int) {
	b := benchOf(labs, 3)
	each(b.hosts, func(h *host) { h.env.Bodies = smallStore{h} })
	b.run(time.Minute)
	keys := b.offer(400)
	if b.switchOff(2); 3*len(keys) > 100*len(b.hosts) {
		t.Fatalf("there is no room for three copies of %d blobs", len(keys))
	}
	if 4*len(keys) < 60*labs {
		t.Fatalf("only %d puts were taken", len(keys))
	}
	b.run(2 * time.Minute)
	if blobs := b.health().Blobs; blobs.OneCopy+blobs.TwoCopies > 0 {
		t.Errorf("%d of %d blobs have under three copies", blobs.OneCopy+blobs.TwoCopies, len(keys))
	}
}

func TestRefusedPutsLeaveTheRoomForThirdCopiesFree(t *testing.T) {
	b := benchOf(12, 3)
	small := b.hosts[2:] // so that two copies of every put are stored
	each(small, func(h *host) { h.env.Bodies = smallStore{h} })
	b.run(time.Minute)
	if taken := len(b.offer(600)); taken > 500 {
		t.Fatalf("%d puts were taken", taken)
	}
	b.run(2 * time.Minute)
	for _, h := range small {
		if len(h.store) > 95 {
			t.Errorf("a store is %d%% full", len(h.store))
		}
	}
}

// offer puts blobs of one byte, and returns those that were acknowledged.
func (b *bench) offer(blobs int) (keys []blob.Key) {
	for i := range blobs {
		key := blob.KeyOf(fmt.Append(nil, i))
		b.hosts[0].Blobs.Put(b.now, key, 1, false, func(_ peer.Time, _ []ring.ID, err error) {
			if err == nil {
				keys = append(keys, key)
			}
		})
		b.run(200 * time.Millisecond)
	}
	b.run(10 * time.Second)
	return keys
}

// sizedStore has room for so many blobs of one byte.
type sizedStore struct {
	*host
	limit int64
}

func (s sizedStore) Space() (used, limit int64) {
	return int64(len(s.store)) * placement.Block, s.limit * placement.Block
}

func (s sizedStore) Fetch(key blob.Key, _ int64, _ env.Purpose, _ env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	s.later(func(now peer.Time) {
		if !s.store[key] && int64(len(s.store)) >= s.limit {
			done(now, env.Fetched{Err: env.ErrNoRoom})
			return
		}
		s.store[key] = true
		done(now, env.Fetched{})
	})
	return s.host
}

func TestThirdCopiesHaveRoomAfterTwoLargerDisksDie(t *testing.T) { loseTwoLargerDisks(t, 15, 3, 200) }

func TestThirdCopiesHaveRoomWhateverTheDisks(t *testing.T) {
	for _, c := range []struct{ labs, larger, room int }{{15, 3, 400}, {9, 2, 300}, {12, 6, 200}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			loseTwoLargerDisks(t, c.labs, c.larger, c.room)
		})
	}
}

func TestThirdCopiesHaveRoomWhereJustThreeDisksAreLarger(t *testing.T) {
	t.Parallel()
	loseTwoLargerDisks(t, 6, 3, 150)
}

func TestPutsStopWhereTheSmallerDisksCouldMendNoMore(t *testing.T) {
	loseTwoLargerDisksOfEach(t, unequal{5, 3, 120}, unequal{6, 3, 300}, unequal{9, 3, 400})
}

// Four keepers alone would fill their disks, and smaller ones beside them stop no put. So there may be no room for all the third copies.
func TestTheFewestBlobsStayShortThatTheRoomAllows(t *testing.T) {
	for _, c := range []unequal{{5, 4, 150}, {6, 4, 250}, {7, 4, 300}, {8, 4, 400}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			b, keys := filledFleet(c)
			b.switchOff(2)
			work := func() (deleted, copied int64) {
				for _, h := range b.hosts {
					deleted, copied = deleted+h.Stats().Repair.Deleted, copied+h.Stats().RepairedCopies
				}
				return deleted, copied
			}
			deletedBefore, _ := work()
			short := 0
			for _, key := range keys {
				short += max(0, placement.SafeCopies-copiesOn(b.hosts, key))
			}
			b.run(2 * time.Minute)
			counts := map[int]int{}
			for _, key := range keys {
				counts[copiesOn(b.hosts, key)]++
			}
			// A blob needs one of the small stores, since two large ones are left.
			least := max(0, len(keys)-100*(c.labs-c.larger))
			deleted, copied := work()
			if t.Logf("blobs by copies %v, after %d deletions", counts, deleted-deletedBefore); counts[0]+counts[1] > 0 || counts[2] > least {
				t.Errorf("the blobs by their copies are %v, where %d must lack a third", counts, least)
			}
			if lacking := short - counts[2]; deleted-deletedBefore > int64(lacking) {
				t.Errorf("%d copies made way for %d", deleted-deletedBefore, lacking)
			}
			b.run(10 * time.Minute)
			if deletedSince, copiedSince := work(); deletedSince != deleted || copiedSince != copied {
				t.Errorf("it goes on, with %d deletions and %d copies", deletedSince-deleted, copiedSince-copied)
			}
		})
	}
}

func TestASmallerFifthKeeperStopsNoPuts(t *testing.T) {
	t.Parallel()
	b := benchOf(5, 3)
	each(b.hosts[4:], func(h *host) { h.env.Bodies = smallStore{h} })
	each(b.hosts[:4], func(h *host) { h.env.Bodies = sizedStore{h, 250} })
	b.run(time.Minute)
	if taken := len(b.offer(180)); taken < 180 {
		t.Errorf("only %d puts were taken", taken)
	}
}

type unequal struct{ labs, larger, room int }

func loseTwoLargerDisksOfEach(t *testing.T, fleets ...unequal) {
	for _, c := range fleets {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			loseTwoLargerDisks(t, c.labs, c.larger, c.room)
		})
	}
}

func TestFarSmallerDisksStopNoPutsAmongThreeThatHaveRoom(t *testing.T) {
	t.Parallel()
	b := benchOf(6, 3)
	each(b.hosts[3:], func(h *host) { h.env.Bodies = smallStore{h} })
	each(b.hosts[:3], func(h *host) { h.env.Bodies = sizedStore{h, 500} })
	b.run(time.Minute)
	if taken := len(b.offer(400)); taken < 400 {
		t.Errorf("only %d puts were taken", taken)
	}
}

// filledFleet has some labs with more room than a smallStore. They come first.
func filledFleet(c unequal) (*bench, []blob.Key) {
	b := benchOf(c.labs, 3)
	each(b.hosts[c.larger:], func(h *host) { h.env.Bodies = smallStore{h} })
	each(b.hosts[:c.larger], func(h *host) { h.env.Bodies = sizedStore{h, int64(c.room)} })
	b.run(time.Minute)
	return b, b.offer(500)
}

func loseTwoLargerDisks(t *testing.T, labs, larger, room int) {
	b, keys := filledFleet(unequal{labs, larger, room})
	left := (labs-larger)*100 + (larger-2)*room
	if b.switchOff(2); 3*len(keys) > left {
		t.Fatalf("there is no room for three copies of %d blobs", len(keys))
	}
	if 3*len(keys) < left/2 {
		t.Fatalf("only %d puts were taken", len(keys))
	}
	b.run(2 * time.Minute)
	if blobs := b.health().Blobs; blobs.OneCopy+blobs.TwoCopies > 0 {
		t.Errorf("%d of %d blobs have under three copies", blobs.OneCopy+blobs.TwoCopies, len(keys))
	}
}

// The record of a blob that was taken down stays, but no store will ever have to take that blob.
func TestTakedownsLeaveTheirRoomToNewBlobs(t *testing.T) {
	for labs, least := range map[int]int{4: 90, 5: 85} {
		t.Run(fmt.Sprint(labs, " labs"), func(t *testing.T) {
			b := benchOf(labs, 3)
			each(b.hosts, func(h *host) { h.env.Bodies = smallStore{h} })
			b.run(time.Minute)
			for _, key := range b.put(60) {
				each(b.hosts, func(h *host) { h.Inventory.Ban(key) })
			}
			b.run(time.Minute)
			if taken := len(b.offer(120)); taken < least {
				t.Errorf("only %d puts were taken", taken)
			}
		})
	}
}
