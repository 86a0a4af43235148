package storage

import (
	"fmt"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// smallStore has room for a hundred blobs of one byte.
type smallStore struct{ *host }

func (s smallStore) Space() (used, limit int64) { return int64(len(s.store)), 100 }

func TestOnePublisherCannotFillTheStores(t *testing.T) {
	known.Issue(t, "another publisher's put is refused")
	fillTheStores(t, func(*bench, []blob.Key) {})
}

// Its blobs were acknowledged, so a revocation alone may delete none.
func TestPutsWorkAgainOnceThePublisherThatFilledTheStoresIsRevokedAndItsBlobsTakenDown(t *testing.T) {
	fillTheStores(t, func(b *bench, keys []blob.Key) {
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

// fillTheStores has the first host put until it is refused, and another put after the operator's remedy.
func fillTheStores(t *testing.T, remedy func(*bench, []blob.Key)) {
	b := newBench()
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
	for taken < 250 && put(b.hosts[0], taken) == nil {
		taken, keys = taken+1, append(keys, blob.KeyOf([]byte{taken}))
	}
	if taken < 10 {
		t.Fatalf("only %d puts were taken", taken)
	}
	other := b.hosts[1]
	remedy(b, keys)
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

func (s sizedStore) Space() (used, limit int64) { return int64(len(s.store)), s.limit }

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

// Four keepers alone would fill their disks, and two crashes would leave two copies. Smaller ones beside them change neither.
func TestThirdCopiesHaveRoomBesideFourLargerDisks(t *testing.T) {
	known.Issue(t, "there is no room for three copies|have under three copies")
	loseTwoLargerDisksOfEach(t, unequal{5, 4, 150}, unequal{6, 4, 250}, unequal{7, 4, 300})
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

// loseTwoLargerDisks fills a fleet in which some labs have more room than a smallStore.
func loseTwoLargerDisks(t *testing.T, labs, larger, room int) {
	b := benchOf(labs, 3)
	each(b.hosts[larger:], func(h *host) { h.env.Bodies = smallStore{h} })
	each(b.hosts[:larger], func(h *host) { h.env.Bodies = sizedStore{h, int64(room)} })
	b.run(time.Minute)
	keys := b.offer(500)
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
