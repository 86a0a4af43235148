package neighbours

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

func randomKeepers(count int) (keepers []peer.Info) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range count {
		keepers = append(keepers, peer.Info{Contact: peer.Contact{ID: ring.ID(dice.Uint64())}})
	}
	return keepers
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
