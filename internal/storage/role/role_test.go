package role

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
)

// noKeepers is the overlay of a laptop that knows of no keeper.
type noKeepers struct{ env.Overlay }

func (noKeepers) Ready() bool              { return true }
func (noKeepers) Guest() bool              { return false }
func (noKeepers) Keepers() peer.Keepers    { return peer.Keepers{Arc: ring.Whole} }
func (noKeepers) KeepersVersion() uint64   { return 0 }
func (noKeepers) Boom(peer.Time) peer.Boom { return peer.Boom{} }
func (noKeepers) Population() float64      { return 50 }

func TestALaptopThatIsItselfLateIsNotDrafted(t *testing.T) {
	e := &env.Env{Overlay: noKeepers{}, Peers: new(rpc.Peers)}
	r, now := New(e), time.Second
	run := func(d, lag time.Duration) {
		for end := now + d; now < end; now += 50 * time.Millisecond {
			e.Peers.NoteLag(now, lag)
			r.Review(now, true)
		}
	}
	if run(time.Minute, 400*time.Millisecond); r.Drafted() {
		t.Error("it was drafted in an overload")
	}
	if run(time.Minute, 0); !r.Drafted() {
		t.Error("it was not drafted after it")
	}
}

// someLabs is the overlay of a laptop that knows of so many lab machines.
type someLabs struct {
	noKeepers
	count  int
	weight uint8
}

func (o *someLabs) KeepersVersion() uint64 { return uint64(o.count) }

func (o *someLabs) Keepers() peer.Keepers {
	view := peer.Keepers{Arc: ring.Whole}
	for i := range o.count {
		view.List = append(view.List, peer.Info{Contact: peer.Contact{ID: ring.ID(1 + i)}, Role: peer.Role{Keeper: true, Stable: true, Weight: o.weight}})
	}
	return view
}

func TestALaptopIsSpareWhileItWaitsForLabsToReturn(t *testing.T) {
	labs := &someLabs{count: 40}
	r := New(&env.Env{Overlay: labs, Peers: new(rpc.Peers)})
	r.Review(time.Second, true)
	labs.count = 2
	r.Review(2*time.Second, true)
	if r.Idle() || !r.Spare() {
		t.Errorf("as it waits it is idle: %t, and spare: %t", r.Idle(), r.Spare())
	}
}

func TestALaptopWaitsMinutesForLostLabsOnlyIfTheRestHaveRoom(t *testing.T) {
	for _, weight := range []uint8{0, 100} {
		labs := &someLabs{count: 15, weight: weight}
		r := New(&env.Env{Overlay: labs, Peers: new(rpc.Peers)})
		r.Review(time.Second, true)
		labs.count = 10
		for now := 2 * time.Second; now < time.Minute; now += time.Second {
			r.Review(now, true)
		}
		if full := weight == 0; r.Drafted() != full {
			t.Errorf("the labs are full: %t, and it is drafted: %t", full, r.Drafted())
		}
	}
}

func TestANewLaptopGivesTheLabsThatStartWithItTime(t *testing.T) {
	r := New(&env.Env{Overlay: &someLabs{count: 1}, Peers: new(rpc.Peers)})
	r.Arrive()
	now := time.Second
	for ; !r.Drafted() && now < time.Minute; now += time.Second {
		r.Review(now, true)
	}
	if now < 10*time.Second || !r.Drafted() {
		t.Errorf("among 50 nodes it waited %v", now)
	}
}

// crowdedOut is the overlay of a laptop whose full list has one lab, since other laptops were drafted.
type crowdedOut struct{ noKeepers }

func (crowdedOut) Keepers() peer.Keepers {
	view := (&someLabs{count: peer.WindowSize}).Keepers()
	for i := range view.List[1:] {
		view.List[1+i].Stable = false
	}
	return view
}

func TestALaptopWaitsForDraftedOnesToResignBeforeItJoinsThem(t *testing.T) {
	r := New(&env.Env{Overlay: crowdedOut{}, Peers: new(rpc.Peers)})
	now := time.Second
	for ; !r.Drafted() && now < time.Minute; now += time.Second {
		r.Review(now, true)
	}
	if now < 20*time.Second || !r.Drafted() {
		t.Errorf("it waited %v", now)
	}
}
