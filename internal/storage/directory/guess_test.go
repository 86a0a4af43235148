package directory

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/upkeep"
)

// home makes a get a second, of keys that lie around the ring's zero.
type home struct {
	*Directory
	now              peer.Time
	dice             *rand.Rand
	truth            peer.Keepers
	lookups, waiting int
}

func newHome(keepers int) *home {
	h := &home{dice: rand.New(rand.NewPCG(1, 2)), truth: peer.Keepers{Arc: ring.Whole}}
	for range keepers {
		id := ring.ID(h.dice.Uint64())
		h.truth.List = slices.Insert(h.truth.List, h.truth.Index(id), peer.Info{Contact: peer.Contact{ID: id, Addr: netip.MustParseAddrPort("192.0.2.1:7400")}})
	}
	h.Directory = &Directory{Env: &env.Env{Peers: new(rpc.Peers), Overlay: overlay{answer: func(target ring.ID) []peer.Info {
		h.lookups++
		return h.truth.From(target, peer.WindowSize)
	}}}}
	return h
}

// serve returns how many of its guesses were not the whole true list.
func (h *home) serve(d time.Duration, partitions int) (wrong int) {
	h.lookups, h.waiting = 0, 0
	for end := h.now + d; h.now < end; h.now += time.Second {
		p := partition.ID(-1 - h.dice.IntN(partitions))
		if guess := h.Guess(h.now, p); guess == nil {
			h.waiting++
			h.Locate(h.now, p, func(peer.Time, Located) {})
		} else if !slices.Equal(guess, h.truth.From(p.Start(), peer.WindowSize)) {
			wrong++
		}
	}
	return wrong
}

func TestAHomeSoonWaitsForNoLookupAndStillHearsOfChanges(t *testing.T) {
	const arc = 500 // partitions, with 30 keepers
	h := newHome(4000)
	h.serve(time.Hour, arc)
	if wrong := h.serve(time.Hour, arc); wrong > 0 || h.waiting > 1 || h.lookups > 3600/20 {
		t.Errorf("of 3,600 gets, %d had a wrong list and %d waited for one; they made %d lookups", wrong, h.waiting, h.lookups)
	}
	h.truth.List = slices.Delete(h.truth.List, len(h.truth.List)-5, len(h.truth.List)-3)
	h.serve(2*staleAfter, arc)
	if wrong := h.serve(time.Minute, arc); wrong > 0 {
		t.Errorf("%d guesses still had keepers that are gone", wrong)
	}
}

func TestTheAtlasIsBounded(t *testing.T) {
	h := newHome(2 * maxCharted)
	h.serve(20*time.Minute, 60_000)
	if len(h.atlas) > maxCharted || len(h.atlas) < maxCharted/2 {
		t.Errorf("it has %d keepers", len(h.atlas))
	}
}

func TestAHomeTellsOnlyItsOwnCampusWhatItRemembers(t *testing.T) {
	const read partition.ID = 0x8000
	h := newHome(4000)
	h.Locate(0, read, func(peer.Time, Located) {})
	for campus, want := range map[peer.Campus]int{h.Self.Campus: peer.WindowSize, h.Self.Campus + 1: 0} {
		h.serveLocate(0, peer.Identity{Campus: campus}, locate{read, fromMemory}, func(_ peer.Time, reply rpc.Message) {
			if got := len(reply.(opinion)); got != want {
				t.Errorf("campus %d is told of %d keepers", campus, got)
			}
		})
	}
}

type labsOverlay struct{ env.Overlay }

func (labsOverlay) Self() peer.Info { return peer.Info{Role: peer.Role{Stable: true}} }

// sessions counts what is sent to each peer.
type sessions map[ring.ID]int

func (s sessions) Send(_ peer.Time, to peer.Contact, _ []byte) int {
	s[to.ID]++
	return 0
}

func TestALabMeetsOneMoreKeeperWithEachGetUntilItKnowsThemAll(t *testing.T) {
	const read partition.ID = 0x8000
	h, met := newHome(4000), sessions{}
	h.Overlay, h.Rand, h.Budget = labsOverlay{h.Overlay}, h.dice, budget.New()
	h.Peers.Sessions = func(_ peer.Time, with peer.Contact) bool { return met[with.ID] > 0 }
	h.Calls = rpc.NewEndpoint(rpc.Config{Sender: met, Alarms: new(rpc.Alarms), Peers: h.Peers, Ceiling: new(upkeep.Ceiling)})
	h.Locate(0, read, func(peer.Time, Located) {})
	for gets := 1; gets <= 2*peer.WindowSize; gets++ {
		h.Guess(0, read)
		if len(met) != min(gets, peer.WindowSize) || slices.Max(slices.Collect(maps.Values(met))) > 1 {
			t.Fatalf("after %d gets it has called %v", gets, met)
		}
	}
}
