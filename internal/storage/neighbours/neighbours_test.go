package neighbours

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

func randomKeepers(count int) (keepers []peer.Info) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range count {
		keepers = append(keepers, peer.Info{Contact: peer.Contact{ID: ring.ID(dice.Uint64())}})
	}
	return keepers
}

func TestEveryPartitionOfALeastBlockIsGivenTheSameOne(t *testing.T) {
	keepers := randomKeepers(300)
	for first := 0; first < partition.Everything.Len(); {
		size := LeastBlock(keepers, partition.ID(first))
		block := partition.Block(partition.ID(first), size)
		outside := func(k peer.Info) bool { return !block.Contains(partition.At(k.ID)) }
		inside := len(slices.DeleteFunc(slices.Clone(keepers), outside))
		if int(block.Roundest()) != first || LeastBlock(keepers, block.Last) != size || inside > BlockKeepers {
			t.Fatalf("after partition %d comes %v, with %d keepers", first-1, block, inside)
		}
		first += size
	}
}

func TestAConfigurationIsSharedOutByItsWidth(t *testing.T) {
	at := func(first, step partition.ID, count int) (c quorum.Config) {
		for i := range partition.ID(count) {
			c.Members = append(c.Members, quorum.Member{ID: (first + i*step).Start()})
		}
		return c
	}
	for name, c := range map[string]struct {
		quorum.Config
		p    partition.ID
		want int
	}{
		"the founder, next door":  {at(101, 0, 1), 100, 4096},
		"a pilot round the ring":  {at(0, 5000, 12), 100, 4096},
		"a head's list, far off":  {at(0, 10, 24), 4000, 256},
		"a list that goes past 0": {at(65500, 10, 24), 65500, 16},
	} {
		if got := ShareOf(c.Config, c.p); got != c.want {
			t.Errorf("%s: blocks of %d, not %d", name, got, c.want)
		}
	}
}

func TestOnlyAStreamOfNewcomersIsGrowth(t *testing.T) {
	for gap, want := range map[time.Duration]bool{time.Second: true, 10 * time.Second: false} {
		var g Growth
		view, now := peer.Keepers{Arc: ring.Whole}, time.Hour
		for id := ring.ID(100); id > 50; id-- {
			now += gap
			view.List = slices.Insert(view.List, 0, peer.Info{Contact: peer.Contact{ID: id}})
			g.Note(now, view, 1, func(peer.Info) bool { return false })
		}
		if g.Lately(now+time.Second, 0) != want || g.Lately(now+time.Minute, 0) {
			t.Errorf("with a newcomer every %v, growth goes on for %v", gap, g.Until-now)
		}
	}
}

func TestTheLeaderIsTheFirstKeeperNearTheStartWhoseJournalWorks(t *testing.T) {
	for failing, want := range map[int]int{0: 0, 1: 1, MayLead - 1: MayLead - 1, MayLead: 0} {
		list := randomKeepers(peer.WindowSize)
		for i := range failing {
			list[i].Failing = true
		}
		if got := LeaderOf(list); got.ID != list[want].ID {
			t.Errorf("with the first %d failing, keeper %d does not lead", failing, want)
		}
	}
}
