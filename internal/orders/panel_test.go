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

// beside returns a fleet whose first node has just started. Some near neighbours take themselves for informed, and are told
// no more orders, as if they had been expelled. The other nodes are far away, and have the missed ones.
func beside(stale int, delay time.Duration, old, missed []member.Order) (*fleet, *node) {
	f := newFleet(5 + stale)
	n := f.nodes[0]
	for _, m := range f.nodes[1:] {
		for _, order := range old {
			m.Restore(f.now, order)
		}
		if m.config.Partner = only(ring.ID(len(f.nodes) - 1)); int(m.id) <= stale {
			m.config.Network = member.Network{1}
			continue
		}
		for _, order := range missed {
			m.Restore(f.now, order)
		}
		m.delay = delay
	}
	n.start(false)
	return f, n
}

func only(id ring.ID) func() (peer.Info, bool) {
	return func() (peer.Info, bool) { return peer.Info{Contact: peer.Contact{ID: id}}, true }
}

// meetsAfter has a node draw only its neighbour for a while, as it has yet to meet the others that it remembers.
func (n *node) meetsAfter(wait time.Duration) {
	anybody, began := n.config.Partner, n.fleet.now
	n.config.Acquaintances = func() []ring.ID { return []ring.ID{1, 2, 3, 4, 5} }
	n.config.Partner = func() (peer.Info, bool) {
		if n.fleet.now-began < wait {
			return only(1)()
		}
		return anybody()
	}
}

func TestANodeThatStartsBelievesNoStaleNeighbourWhileOthersOweAnswers(t *testing.T) {
	takedown, revocation := takedowns(5000, 1)[0], issuer.Order(member.Revocation(77), time.UnixMilli(5))
	serves := func(n *node) bool { return n.InformedOf(n.fleet.now, takedown.Key()) || n.Offline(n.fleet.now) }
	dealsWith := func(n *node) bool { return n.InformedAbout(n.fleet.now, 77) }
	for name, c := range map[string]struct {
		old    []member.Order
		missed member.Order
		goesOn func(*node) bool
	}{
		"a takedown":                        {nil, takedown, serves},
		"a revocation":                      {nil, revocation, dealsWith},
		"a takedown, amid many":             {takedowns(0, 1000), takedown, serves},
		"a takedown, amid many revocations": {leavers(3000, 100), takedown, serves},
		"a revocation, amid many":           {leavers(3000, 100), revocation, dealsWith},
	} {
		for _, delay := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 1400 * time.Millisecond} {
			for _, meeting := range []time.Duration{0, 2 * delay} {
				t.Run(fmt.Sprint(name, delay, meeting), func(t *testing.T) {
					f, n := beside(1, delay, c.old, []member.Order{c.missed})
					n.meetsAfter(meeting)
					if took := f.awaitNode(t, n, time.Minute, func() bool { return c.goesOn(n) }); !n.book.has(c.missed) {
						t.Error("it goes on without the order after", took)
					}
				})
			}
		}
	}
}

func TestTwoStaleNeighboursDoNotOutvoteAnAnswerThatTakesASecond(t *testing.T) {
	missed := takedowns(0, 1)
	f, n := beside(2, 500*time.Millisecond, nil, missed)
	if f.awaitNode(t, n, time.Minute, func() bool { return f.informed(n) }); n.Len() == 0 {
		t.Error("it would serve the blob")
	}
}

func TestTwoStaleNeighboursOfOneCampusCountAsOne(t *testing.T) {
	f, n := beside(2, 1400*time.Millisecond, nil, takedowns(0, 1))
	f.nodes[2].campus = f.nodes[1].campus
	if f.awaitNode(t, n, time.Minute, func() bool { return f.informed(n) }); n.Len() == 0 {
		t.Error("it would serve the blob")
	}
}

func TestThreeStaleNeighboursDoNotOutvoteAnAnswerThatIsOwed(t *testing.T) {
	known.Issue(t, "it would serve the blob")
	f, n := beside(witnesses, 1400*time.Millisecond, nil, takedowns(0, 1))
	if f.awaitNode(t, n, time.Minute, func() bool { return f.informed(n) }); n.Len() == 0 {
		t.Error("it would serve the blob")
	}
}

func TestHowLongTheDeadHoldUpAStart(t *testing.T) {
	for _, c := range []struct {
		alive, dead     int
		joinIsDead      bool
		gets, following time.Duration
	}{
		{alive: 3, dead: 2, joinIsDead: true, gets: 0, following: 0},
		{alive: 2, gets: witnessTime, following: witnessTime},
		{alive: 1, gets: witnessTime, following: witnessTime},
		{alive: 1, joinIsDead: true, gets: promptTrip, following: promptTrip},
		{alive: 2, dead: 2, gets: sparePatience, following: promptTrip},
		{alive: 1, dead: 2, gets: reachTime, following: promptTrip},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			f := newFleet(1 + c.alive + c.dead)
			for _, m := range f.nodes[1+c.alive:] {
				m.asleep = true
			}
			n, began := f.nodes[0], f.now
			n.start(false)
			n.calling, n.config.Partner = c.joinIsDead, inTurn(f.nodes[1:])
			const slack = eagerPeriod + 4*step // a second round of asks
			f.awaitNode(t, n, c.following+slack, func() bool { return n.MayServeFollowed(f.now, blob.Key{}, f.now) })
			f.awaitNode(t, n, c.gets+slack-(f.now-began), func() bool {
				if !f.informed(n) && f.now-began > pulse+slack && !n.AwaitsTheSilent(f.now) {
					t.Fatal("a client would be refused, though the wait is about to end")
				}
				return f.informed(n)
			})
		})
	}
}

func inTurn(nodes []*node) func() (peer.Info, bool) {
	return func() (peer.Info, bool) {
		nodes = append(slices.Clone(nodes[1:]), nodes[0])
		return only(nodes[0].id)()
	}
}

// On a starved machine the first call leaves late, or the node has yet to call any of the members that it remembers.
func TestANodeThatIsSlowToCallIsNotOfflineBeforeAnAnswerCanCome(t *testing.T) {
	for _, remembers := range []bool{false, true} {
		f := newFleet(1)
		n := f.nodes[0]
		n.start(false)
		if remembers {
			n.config.Acquaintances = func() []ring.ID { return []ring.ID{7} }
		}
		f.run(offlineAfter - eagerPeriod)
		n.calling = !remembers
		if took := f.awaitNode(t, n, 2*reachTime, func() bool { return n.Offline(f.now) }); took < reachTime-offlineAfter {
			t.Errorf("it is offline after %v more (it remembers somebody: %t)", took, remembers)
		}
	}
}
