package rpc

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

func TestAStandingQueueIsCongestionButPausesAreNot(t *testing.T) {
	var p Peers
	var now peer.Time
	hear := func(messages int, gap, waited time.Duration) {
		for range messages {
			now += gap
			p.NoteLag(now, waited)
		}
	}
	for range 10 {
		hear(5, sampleGap, time.Millisecond)
		now += time.Second
		if hear(1000, 10*time.Microsecond, time.Second); p.Congested(now) || p.standingLag(now) > time.Millisecond || p.told(now) > lagUnit {
			t.Fatalf("a pause left a lag of %v", p.standingLag(now))
		}
	}
	if hear(4, sampleGap, 2*congestedLag); !p.Congested(now) || p.standingLag(now) > 2*congestedLag {
		t.Errorf("a standing queue shows as %v", p.standingLag(now))
	}
	if p.Congested(now + fade*maxLag) {
		t.Error("a node that hears nothing stays congested")
	}
	if hear(4, sampleGap, 0); p.Congested(now) {
		t.Error("the queue has gone, but not the congestion")
	}
}

// lagging delivers each message as if it had waited for long.
type lagging struct{ meshSender }

func (s lagging) Send(now peer.Time, to peer.Contact, message []byte) int {
	s.Set(now+10*time.Millisecond, func(now peer.Time) {
		s.nodes[to.ID-1].Peers.NoteLag(now, 2*staleRequest)
		s.nodes[to.ID-1].Receive(now, s.from, message)
	})
	return len(message)
}

func TestANodeThatIsBehindTakesRepliesButNoNewRequests(t *testing.T) {
	for slowSender, want := range []bool{false, true} { // first the requests are stale, and then the replies
		m := newMesh(2, Answer, atOnce)
		m.nodes[slowSender].Sender = lagging{m.nodes[slowSender].Sender.(meshSender)}
		answered := false
		Call(m.nodes[0], m.now, member(2).Contact, Answer, Raw{}, func(_ peer.Time, _ Raw, reply Reply) { answered = reply.OK })
		if m.run(10 * time.Second); answered != want {
			t.Errorf("with stale messages from node %d, answered is %v", slowSender+1, answered)
		}
	}
}

func TestACallerHearsOfTheLagOfMostKeepersButNotOfOne(t *testing.T) {
	for _, c := range []struct {
		called []ring.ID
		behind int // so many keepers, from the first
		want   bool
	}{
		{[]ring.ID{2, 3, 4, 5}, 4, true},
		{[]ring.ID{2, 2, 2, 2, 2, 2, 2}, 1, false},
		{[]ring.ID{2, 3, 2, 4, 2, 5, 2, 2, 2}, 1, false},
	} {
		m := newMesh(5, Ask, atOnce)
		for range 2 {
			m.run(sampleGap)
			for _, keeper := range m.nodes[1 : 1+c.behind] {
				keeper.Peers.NoteLag(m.now, maxLag)
			}
		}
		for _, id := range c.called {
			Call(m.nodes[0], m.now, member(id).Contact, Ask, Raw{}, func(peer.Time, Raw, Reply) {})
			m.run(50 * time.Millisecond)
		}
		if lag := m.nodes[0].Peers.standingLag(m.now); lag > maxLag/2 != c.want {
			t.Errorf("after calls to %v, of whom %d are behind, the lag is %v", c.called, c.behind, lag)
		}
	}
}

func TestANodeThatSeldomGetsTheProcessorKnowsThatItLags(t *testing.T) {
	const turn = 2 * time.Second
	var p Peers
	for i := range peer.Time(10) {
		p.NoteLag(i*turn, turn)
	}
	if lag := p.standingLag(10 * turn); lag < turn/2 {
		t.Errorf("its lag is %v", lag)
	}
}

func TestKeepersThatDropEveryRequestTellOfTheirLagAndLookupsDoNotHideIt(t *testing.T) {
	m := newMesh(9, Ask, atOnce)
	caller := m.nodes[0]
	for _, laptop := range m.nodes[5:] {
		Handle(laptop, Query, atOnce)
	}
	for range 2 {
		m.run(sampleGap)
		for _, keeper := range m.nodes[1:5] {
			keeper.Peers.NoteLag(m.now, 2*staleRequest)
		}
	}
	prompt := caller.Sender
	for id := ring.ID(2); id <= 5; id++ {
		caller.Sender = lagging{prompt.(meshSender)}
		Call(caller, m.now, member(id).Contact, Ask, Raw{}, func(peer.Time, Raw, Reply) {})
		caller.Sender = prompt
		for range 3 {
			Call(caller, m.now, member(id+4).Contact, Query, Raw{}, func(peer.Time, Raw, Reply) {})
		}
		m.run(30 * time.Millisecond)
	}
	if lag := caller.Peers.standingLag(m.now); lag < maxLag/2 || !caller.Peers.Congested(m.now) {
		t.Errorf("the lag is %v", lag)
	}
}

// On waking, a node's timers may come before the replies that have waited for it.
func TestAHeartbeatsReplyOutlastsItsCallersShortSleep(t *testing.T) {
	var reply Respond
	p, answered := newPair(nil), false
	p.keepers = true
	Handle(p.callee, Heartbeat, func(_ peer.Time, _ peer.Identity, _ Raw, r Respond) { reply = r })
	Maintain(p.caller, 0, calleeID.Contact, Heartbeat, upkeep.Holders, Raw{}, 0, func(_ peer.Time, _ Raw, r Reply) { answered = r.OK })
	p.alarms.Ring(10 * time.Millisecond)
	p.lose = func() bool { return true }
	p.alarms.Ring(2 * time.Second)
	p.lose = func() bool { return false }
	reply(2*time.Second, Raw{})
	if p.alarms.Ring(2*time.Second + 10*time.Millisecond); !answered {
		t.Error("the reply was ignored")
	}
}
