package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
)

// settledKeepers have random ids, and each has declared the grain that it needs.
func settledKeepers(seed uint64, count int) peer.Keepers {
	random, all := rand.New(rand.NewPCG(seed, 1)), peer.Keepers{Arc: ring.Whole, Cards: map[ring.ID]peer.Card{}}
	for range count {
		all.List = append(all.List, peer.Info{Contact: peer.Contact{ID: ring.ID(random.Uint64())}})
	}
	slices.SortFunc(all.List, func(a, b peer.Info) int { return cmp.Compare(a.ID, b.ID) })
	for _, k := range all.List {
		least, _ := Grains(all, partition.At(k.ID))
		all.Cards[k.ID] = peer.Card{Grain: least}
	}
	return all
}

// viewOf is the 26 keepers on each side of the i'th.
func viewOf(all peer.Keepers, i int) peer.Keepers {
	const side = peer.WindowSize + 2
	n := len(all.List)
	if n <= 2*side+1 {
		return all
	}
	list := all.From(all.List[(i+n-side)%n].ID, 2*side+1)
	return peer.Keepers{Arc: ring.Arc{First: list[0].ID, Last: list[2*side].ID}, List: list, Cards: all.Cards}
}

var fleetSizes = []int{1, 3, 24, 25, 40, 54, 100, 600}

func TestTheRangesCoverTheRingOnce(t *testing.T) {
	for _, size := range fleetSizes {
		next, ranges := 0, RangesIn(settledKeepers(1, size))
		for _, r := range ranges {
			if int(r.First) != next || len(r.Keepers) != min(size, peer.WindowSize) {
				t.Fatalf("among %d keepers %v follows %d, with a list of %d", size, r.Span, next-1, len(r.Keepers))
			}
			next = int(r.Last) + 1
		}
		if next != partition.Everything.Len() || len(ranges) > max(1, size/5) || size <= peer.WindowSize && len(ranges) > 1 {
			t.Errorf("%d keepers have %d ranges, up to %d", size, len(ranges), next)
		}
	}
}

func TestEveryKeeperFindsItsTrueRangesInItsOwnView(t *testing.T) {
	for seed := range uint64(10) {
		for _, size := range fleetSizes {
			all := settledKeepers(seed, size)
			ranges := RangesIn(all)
			for i, k := range all.List {
				want := slices.DeleteFunc(slices.Clone(ranges), func(r Range) bool { return !Includes(r.Keepers, k.ID) })
				if got := RangesOf(viewOf(all, i), k.ID); !got.Equal(want) {
					t.Fatalf("seed %d, keeper %d of %d: it finds %d ranges, and has %d", seed, i, size, len(got), len(want))
				}
			}
		}
	}
}

func TestAPreferenceListLacksNoQuorumOfItsBlocksList(t *testing.T) {
	for _, size := range fleetSizes {
		all := settledKeepers(2, size)
		for p := 0; p < partition.Everything.Len(); p += 37 {
			list, _ := PreferenceList(all, partition.ID(p))
			keepers, _ := BlockList(all, partition.ID(p))
			lacking := slices.DeleteFunc(slices.Clone(keepers), func(k peer.Info) bool { return Includes(list, k.ID) })
			if len(lacking) > 6 || slices.ContainsFunc(Core(list), func(k peer.Info) bool { return !Includes(keepers, k.ID) }) {
				t.Fatalf("among %d keepers the list of %d lacks %d, or has a stranger in its core", size, p, len(lacking))
			}
		}
	}
}

func TestAFailureMovesNoBorderOfABlockThatKeepsAKeeper(t *testing.T) {
	all, random := settledKeepers(3, 600), rand.New(rand.NewPCG(3, 2))
	half := all
	half.List = slices.DeleteFunc(slices.Clone(all.List), func(peer.Info) bool { return random.IntN(2) == 0 })
	for _, k := range half.List {
		if p := partition.At(k.ID); BlockAt(half, p) != BlockAt(all, p) {
			t.Fatalf("block %v has become %v", BlockAt(all, p), BlockAt(half, p))
		}
	}
}

func TestAtTheFinestGrainABlocksListIsThePreferenceList(t *testing.T) {
	all := settledKeepers(4, 60)
	for id := range all.Cards {
		all.Cards[id] = peer.Card{Grain: peer.FinestGrain}
	}
	for _, r := range RangesIn(all) {
		list, _ := PreferenceList(all, r.First)
		if !slices.Equal(list, r.Keepers) || r.Span != partition.LedFrom(r.First, list[0].ID) {
			t.Fatalf("%v is not the span of its first keeper, %v", r.Span, list[0].ID)
		}
	}
}

func TestEachPartitionIsAuditedByOneKeeperThatHasItsRecords(t *testing.T) {
	for _, size := range fleetSizes {
		all := settledKeepers(5, size)
		var audited partition.Set
		for i, k := range all.List {
			for _, span := range Audited(viewOf(all, i), k.ID) {
				first, _ := BlockList(all, span.First)
				last, _ := BlockList(all, span.Last)
				if audited.Overlaps(span) || !Includes(first, k.ID) || !Includes(last, k.ID) {
					t.Fatalf("among %d keepers %v is audited twice, or by a stranger", size, span)
				}
				audited.Put(span, true)
			}
		}
		if left := audited.Spans(false); len(left) > 0 {
			t.Errorf("among %d keepers nobody audits %v", size, left)
		}
	}
}
