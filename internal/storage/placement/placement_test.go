package placement

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
)

const terabyte = 1 << 40

func keyOf(n int) blob.Key { return blob.KeyOf(binary.BigEndian.AppendUint64(nil, uint64(n))) }

// labs returns empty lab machines that are evenly spaced on the ring, and take turns among the campuses.
func labs(count, campuses int) []peer.Info {
	keepers := make([]peer.Info, count)
	for i := range keepers {
		keepers[i].ID, keepers[i].Campus = ring.ID(math.MaxUint64/uint64(count)*uint64(i)+1), peer.Campus(i%campuses)
		keepers[i].Role = peer.Role{Keeper: true, Stable: true, Weight: Weight(0, 0, terabyte)}
	}
	return keepers
}

func campusesOf(keepers []peer.Info) map[peer.Campus]bool {
	campuses := map[peer.Campus]bool{}
	for _, k := range keepers {
		campuses[k.Campus] = true
	}
	return campuses
}

func TestAPreferenceListIsCompleteOnlyIfTheViewCoversIt(t *testing.T) {
	keepers := labs(64, 4)
	whole := peer.Keepers{Arc: ring.Whole, List: keepers}
	part := peer.Keepers{Arc: ring.Arc{First: keepers[10].ID, Last: keepers[40].ID}, List: keepers[10:41]}
	before := func(i int) partition.ID { return partition.At(keepers[i].ID) }
	for _, c := range []struct {
		name     string
		known    peer.Keepers
		p        partition.ID
		want     []peer.Info
		complete bool
	}{
		{"round the end", whole, before(60), slices.Concat(keepers[60:], keepers[:20]), true},
		{"inside a view", part, before(12), keepers[12:36], true},
		{"near its end", part, before(30), keepers[30:41], false},
		{"outside it", part, before(50), nil, false},
		{"few keepers", peer.Keepers{Arc: ring.Whole, List: keepers[:3]}, 0, keepers[:3], true},
	} {
		if list, complete := PreferenceList(c.known, c.p); !slices.Equal(list, c.want) || complete != c.complete {
			t.Errorf("%s: got %d keepers, complete %v", c.name, len(list), complete)
		}
	}
}

func TestAKeepersRangesAreThePartitionsThatListIt(t *testing.T) {
	known := peer.Keepers{Arc: ring.Whole, List: labs(50, 4)}
	id := known.List[5].ID
	ranges := RangesOf(known, id)
	for n := range partition.Everything.Len() {
		list, _ := BlockList(known, partition.ID(n))
		if r := ranges.At(partition.ID(n)); (r != nil) != Includes(list, id) || r != nil && !slices.Equal(r.Keepers, list) {
			t.Fatalf("partition %d is in range %v", n, r)
		}
	}
}

func TestRankDoesNotDependOnTheOrderOfTheKeepers(t *testing.T) {
	keepers := labs(24, 6)
	reversed := slices.Clone(keepers)
	slices.Reverse(reversed)
	for n := range 100 {
		if !slices.Equal(Rank(keyOf(n), keepers, nil, 24), Rank(keyOf(n), reversed, nil, 24)) {
			t.Fatalf("key %d is ranked in two ways", n)
		}
	}
}

func TestRankGoesOnWhereTheHoldersLeftOff(t *testing.T) {
	keepers := labs(24, 6)
	for n := range 100 {
		all := Rank(keyOf(n), keepers, nil, Copies)
		if rest := Rank(keyOf(n), keepers, all[:2], 2); !slices.Equal(rest, all[2:]) {
			t.Fatalf("key %d: %v follow, want %v", n, rest, all[2:])
		}
	}
}

func TestRankPrefers(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(i int, k *peer.Info)
		good  func(first []peer.Info) bool
	}{
		"other campuses, however small": {
			func(i int, k *peer.Info) { k.Campus = peer.Campus(min(i, 3)) },
			func(first []peer.Info) bool { return len(campusesOf(first)) == Copies },
		},
		"room, even on one campus": {
			func(_ int, k *peer.Info) { k.Weight *= uint8(count(k.Campus == 0)) },
			func(first []peer.Info) bool {
				return !slices.ContainsFunc(first, func(k peer.Info) bool { return k.Weight == 0 })
			},
		},
		"two that stay on": {
			func(i int, k *peer.Info) { k.Nightly = i >= 2 },
			func(first []peer.Info) bool { return StaysOn(first[0].Role) && StaysOn(first[1].Role) },
		},
		"lab machines, where laptops are about to resign": {
			func(i int, k *peer.Info) { k.Stable = k.Campus < 3 },
			func(first []peer.Info) bool {
				return !slices.ContainsFunc(first, func(k peer.Info) bool { return !k.Stable })
			},
		},
	} {
		keepers := labs(24, 6)
		for i := range keepers {
			c.spoil(i, &keepers[i])
		}
		for n := range 100 {
			if first := Rank(keyOf(n), keepers, nil, Copies); !c.good(first) {
				t.Fatalf("%s: key %d goes to %v", name, n, first)
			}
		}
	}
}

func TestAStoreWinsKeysInProportionToItsSize(t *testing.T) {
	const keys = 20_000
	keepers, wins := labs(5, 5), 0
	keepers[0].Weight = Weight(0, 0, 4*terabyte)
	for n := range keys {
		wins += count(Rank(keyOf(n), keepers, nil, 1)[0] == keepers[0])
	}
	if share := float64(wins) / keys; math.Abs(share-0.5) > 0.02 {
		t.Errorf("a store with half of the room won %.3f of the keys", share)
	}
}

func TestWeightFallsAsAStoreFills(t *testing.T) {
	for _, limit := range []int64{64 << 20, terabyte, 500 * terabyte} {
		at := func(percent int64) uint8 { return Weight(1, limit/100*percent, limit) }
		for percent := int64(20); percent < 90; percent += 10 {
			if at(percent) == 0 || at(percent) >= at(percent-10) {
				t.Errorf("%d bytes: %d at %d%%, and %d just before", limit, at(percent), percent, at(percent-10))
			}
		}
		if at(91) != 0 {
			t.Errorf("%d bytes: a full store has weight", limit)
		}
	}
	if Weight(1, 0, 0) != 0 {
		t.Error("a store of no size has weight")
	}
}

func TestWeightDoesNotFlap(t *testing.T) {
	const limit, wobble = terabyte, terabyte / 1000
	for used := int64(0); used < limit; used += wobble {
		up := Weight(Weight(1, used, limit), used+wobble, limit)
		if down := Weight(up, used, limit); down != up {
			t.Fatalf("at %.3f full it goes from %d back to %d", Fill(used, limit), up, down)
		}
	}
	if Weight(0, 80, 100) == 0 {
		t.Error("a store that has made room stays without weight")
	}
}

func TestTheFullerAStoreTheBetterTheReasonMustBe(t *testing.T) {
	for used, least := range map[int64]Reason{50: MakeRoom, 85: Routine, 92: Night, 98: Night, 99: Drain, 100: Put + 1} {
		for why := MakeRoom; why <= Put; why++ {
			if got := Takes(why, 1, used, 100, 0); got != (why >= least) {
				t.Errorf("%d%% full, reason %d: takes is %v", used, why, got)
			}
		}
	}
}

func TestNoCopyForANightReachesIntoTheLastHundredth(t *testing.T) {
	if Takes(Night, 20, 980, 1000, 0) || !Takes(Night, 10, 980, 1000, 0) || !Takes(Urgent, 20, 980, 1000, 0) {
		t.Error("a store that is 98% full should have 1% for a night, and 2% for a certain loss")
	}
}
