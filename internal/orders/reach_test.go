package orders

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// onSlowLinks tries some delays each way.
func onSlowLinks(t *testing.T, test func(*testing.T, time.Duration)) {
	for _, delay := range []time.Duration{700 * time.Millisecond, 1200 * time.Millisecond, 2800 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) { test(t, delay) })
	}
}

func TestEveryKindOfOrderCrossesASlowLinkBothWays(t *testing.T) {
	onSlowLinks(t, func(t *testing.T, delay time.Duration) {
		for desk := range 2 {
			f := newFleet(7)
			f.nodes[0].delay = delay
			orders := append(member.WriteOffsOf([]ring.ID{90}), member.Revocation(91), member.WithdrawalOf(1), member.TakedownOf(blob.Key{1}))
			for _, order := range orders {
				f.nodes[desk].Submit(f.now, f.sign(order))
			}
			writ := f.erasure(someKeys(100))
			f.nodes[desk].SubmitWrit(f.now, writ)
			t.Log(f.await(t, 40*time.Second, func(n *node) bool { return n.Len() == len(orders)+1 && hasList(writ)(n) }))
		}
	})
}

// The oldest of many takedowns comes last, so the node must ask about that key.
func TestANodeThatReturnsOnASlowLinkServesNothingThatWasTakenDown(t *testing.T) {
	onSlowLinks(t, func(t *testing.T, delay time.Duration) {
		for _, all := range [][]member.Order{takedowns(0, 1), backlog()} {
			f := newFleet(6)
			f.restoreEverywhere(all)
			n, began := f.add(), f.now
			n.delay, n.calling = delay, true
			for !n.Offline(f.now) && !n.InformedOf(f.now, all[0].Key()) {
				if f.step(); f.now-began > time.Minute {
					t.Fatalf("with %d takedowns it never answers", len(all))
				}
			}
			if !n.book.has(all[0]) {
				t.Errorf("with %d takedowns it serves the blob after %v", len(all), f.now-began)
			}
			f.await(t, 30*time.Second, func(n *node) bool { return n.InformedOf(f.now, blob.Key{0, 200}) })
		}
	})
}

func TestAMemberThatSpeaksAndNeverAnswersHoldsANodeUpOnlyForAWhile(t *testing.T) {
	f := newFleet(2)
	n, began := f.nodes[0], f.now
	f.nodes[1].asleep = true
	for n.start(false); !n.Offline(f.now); f.step() {
		if n.Guard(new(listener)).Receive(f.now, peer.Identity{Contact: peer.Contact{ID: 1}}, nil); n.Briefed(f.now) {
			t.Fatal("it is briefed, and has compared its orders with nobody")
		}
		if f.now-began > promiseLife+pulse {
			t.Fatal("its own user still waits")
		}
	}
}

func TestANodeThatKeepsFreezingHearsOthersAndStillLearnsOrders(t *testing.T) {
	f := newFleet(6)
	n := f.nodes[0]
	hearsAfter := func(sleep time.Duration) bool {
		n.asleep = true
		f.run(sleep)
		n.asleep = false
		var layer listener
		n.Guard(&layer).Receive(f.now, peer.Identity{Contact: peer.Contact{ID: 1}}, nil)
		if n.InformedOf(f.now, blob.Key{}) {
			t.Error("it serves its own user before it has asked anybody")
		}
		if n.MayOffer(f.now, blob.Key{}, false) || n.MayOffer(f.now, blob.Key{}, true) != (layer.heard > 0) {
			t.Error("it should offer its durable copies to those that it hears, and no cached one")
		}
		f.run(4 * step)
		return layer.heard > 0
	}
	const freeze = 3500 * time.Millisecond
	for i, want := range []bool{false, false, false, true, true} {
		f.nodes[1].Submit(f.now, f.sign(member.Revocation(ring.ID(90+i))))
		if got := hearsAfter(freeze); got != want || n.Len() != i+1 {
			t.Errorf("after freeze %d it has %d orders, and hears: %v", i+1, n.Len(), got)
		}
	}
	if hearsAfter(15 * time.Second) {
		t.Error("it hears at once after a long sleep")
	}
}

// The node's other partners are near, and as far behind as it is.
func TestALeadThatHasBecomeSlowIsAwaited(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f := amidTakedowns(seed)
		unspread := slices.DeleteFunc(slices.Clone(backlog()[1000:]), func(o member.Order) bool {
			return slices.ContainsFunc(f.nodes[1:], func(n *node) bool { return n.book.has(o) })
		})
		f.nodes[0].delay = 1200 * time.Millisecond
		f.awaitEach(t, 10*time.Second, func(n *node) bool {
			order := unspread[10*n.id]
			serves := n.InformedOf(f.now, order.Key())
			if serves && !n.book.has(order) {
				t.Errorf("seed %d: node %d would serve a blob that is down", seed, n.id)
			}
			return serves
		})
	}
}

func TestANodeWithNoNetworkServesItsUserWithinTwoSeconds(t *testing.T) {
	f := newFleet(6)
	n, began := f.add(), f.now
	n.delay, n.calling = time.Hour, true
	f.await(t, time.Minute, func(m *node) bool { return m != n || m.Unanswered(f.now) })
	if f.now-began > 2*time.Second {
		t.Error("its user waits", f.now-began)
	}
}

func TestANodeWithNoNetworkServesADurableCopyWithinTwoSeconds(t *testing.T) {
	known.Issue(t, "its user waits")
	f := newFleet(6)
	n, began := f.add(), f.now
	n.delay, n.calling = time.Hour, true
	f.await(t, time.Minute, func(m *node) bool { return m != n || m.Offline(f.now) })
	if f.now-began > 2*time.Second {
		t.Error("its user waits", f.now-began)
	}
}

func TestOnALinkThatWorksAFollowedCourseWaitsForTakedowns(t *testing.T) {
	order := takedowns(0, 1)[0]
	for delay := time.Duration(0); delay <= 400*time.Millisecond; delay += 50 * time.Millisecond {
		f := newFleet(6)
		f.nodes[1].Submit(f.now, f.sign(order))
		f.run(20 * time.Second)
		n := f.add()
		n.delay = delay
		f.await(t, time.Minute, func(m *node) bool { return m != n || m.Unanswered(f.now) || m.Len() == 1 })
		if n.Len() == 0 {
			t.Error("it would serve the file at a delay of", delay)
		}
	}
}

func TestANodeWhoseFirstHelloLeavesLateStillAwaitsItsAnswer(t *testing.T) {
	f := newFleet(6)
	n := f.add()
	partner := n.config.Partner
	n.delay, n.config.Partner = time.Hour, func() (peer.Info, bool) { return peer.Info{}, false }
	f.run(time.Second)
	n.calling, n.config.Partner = true, partner
	called := f.now
	f.await(t, time.Minute, func(m *node) bool { return m != n || m.Offline(f.now) })
	if waited := f.now - called; waited < reachTime || waited > reachTime+pulse {
		t.Error("it serves its user", waited, "after its hello")
	}
}

func TestANodeThatWakesWithItsSessionsOnASlowLinkServesNothingThatWasTakenDown(t *testing.T) {
	f := newFleet(6)
	n, order := f.nodes[0], takedowns(0, 1)[0]
	n.asleep = true
	f.nodes[1].Submit(f.now, f.sign(order))
	f.run(20 * time.Second)
	n.asleep, n.delay = false, 2800*time.Millisecond
	for _, other := range f.nodes[1:] { // nobody calls a laptop
		partner := other.config.Partner
		other.config.Partner = func() (peer.Info, bool) { p, ok := partner(); return p, ok && p.ID != 0 }
	}
	f.await(t, time.Minute, func(m *node) bool { return m != n || m.Offline(f.now) || m.Len() == 1 })
	if n.Len() == 0 {
		t.Error("it would serve the blob")
	}
}

// The node's answers come late, or never. It starts, or it wakes, after a takedown.
func TestANodeServesNoCachedCopyThatWasTakenDownAtAnyDelay(t *testing.T) {
	order := takedowns(0, 1)[0]
	delays := []time.Duration{time.Hour}
	for delay := time.Duration(0); delay <= 20*time.Second; delay += 250 * time.Millisecond {
		delays = append(delays, delay)
	}
	for _, delay := range delays {
		for _, starts := range []bool{true, false} {
			f := newFleet(6)
			n := f.nodes[0]
			n.asleep = true
			f.nodes[1].Submit(f.now, order)
			f.run(20 * time.Second)
			if n.asleep, n.delay, n.calling = false, delay, starts; starts {
				n.start(false)
			}
			for range time.Minute / step {
				if n.MayServeCached(f.now, order.Key()) && n.Len() == 0 {
					t.Fatalf("at %v each way it would serve the blob (it has started: %t)", delay, starts)
				}
				f.step()
			}
			if delay == time.Hour && !n.Offline(f.now) {
				t.Error("with no network its followed courses stay shut")
			}
			n.delay = 0
			f.await(t, 15*time.Second, func(n *node) bool { return n.MayServeCached(f.now, blob.Key{9}) })
		}
	}
}

func TestANodeThatIsCutOffKeepsServingItsCacheUntilItSleeps(t *testing.T) {
	f := newFleet(6)
	n := f.nodes[0]
	n.cutOff = true
	if f.run(time.Minute); !n.Offline(f.now) || !n.MayServeCached(f.now, blob.Key{}) {
		t.Error("it has compared orders, and serves no cached copy")
	}
	n.asleep = true
	f.run(time.Minute)
	n.asleep = false
	if f.run(time.Minute); n.MayServeCached(f.now, blob.Key{}) {
		t.Error("it serves a cached copy after a sleep")
	}
}

// turnsToTCP adds a node that gets pongs from its fourth second, and whose messages pass after a while. It returns once that has the takedown, or is offline.
func turnsToTCP(t *testing.T, after time.Duration) *node {
	f := newFleet(6)
	f.restoreEverywhere(takedowns(0, 1))
	n, began := f.add(), f.now
	partner := n.config.Partner
	n.calling = true
	n.config.Signs = func() int64 { return int64((f.now - began) / (4 * time.Second)) }
	n.config.Partner = func() (peer.Info, bool) { p, ok := partner(); return p, ok && f.now-began > after }
	for _, other := range f.nodes[:6] { // nobody calls a laptop
		partner := other.config.Partner
		other.config.Partner = func() (peer.Info, bool) { p, ok := partner(); return p, ok && p.ID != 6 }
	}
	f.await(t, time.Minute, func(m *node) bool { return m.Offline(f.now) || m.Len() == 1 })
	return n
}

func TestANodeThatTurnsToTCPServesNothingThatWasTakenDown(t *testing.T) {
	if turnsToTCP(t, 14*time.Second).Len() == 0 {
		t.Error("it would serve the blob")
	}
	if n := turnsToTCP(t, time.Hour); n.MayServeCached(n.fleet.now, takedowns(0, 1)[0].Key()) {
		t.Error("its tunnels never open, and it would serve a cached copy")
	}
}

func TestPongsFromBeforeASleepDoNotHoldAnOfflineNodesUserBack(t *testing.T) {
	f := newFleet(6)
	n := f.nodes[0]
	n.asleep, n.delay, n.config.Signs = true, time.Hour, func() int64 { return 9 }
	f.run(20 * time.Second)
	n.asleep = false
	f.await(t, reachTime+2*pulse, func(m *node) bool { return m != n || m.Offline(f.now) })
}
