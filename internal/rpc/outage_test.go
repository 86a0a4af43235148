package rpc

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

func TestKeepersThatAreAllSilentAreAnOutageUntilOneAnswers(t *testing.T) {
	m := newMesh(2+outageMisses, Ask, atOnce)
	caller, live := m.nodes[0], ring.ID(len(m.nodes))
	ask := func(first, last ring.ID) bool {
		for id := first; id <= last; id++ {
			m.dead[id] = id != live
			Call(caller, m.now, member(id).Contact, Ask, Raw{}, func(peer.Time, Raw, Reply) {})
		}
		m.run(2 * time.Second)
		return caller.Peers.Troubled(m.now)
	}
	m.run(time.Second)
	if ask(2, live) {
		t.Error("it is troubled, though a keeper answered while the others were silent")
	}
	if !ask(2, live-1) {
		t.Error("it is not troubled, though none answered")
	}
	if ask(live, live) {
		t.Error("an answer has not ended the trouble")
	}
	ask(2, live-1)
	end := m.now + outageMemory
	for m.now < end-2*time.Second {
		ask(2, live-1)
	}
	if caller.Peers.Troubled(end) {
		t.Error("further silence has prolonged the trouble, so no other way is ever tried")
	}
}

// queued delivers each message after it has waited for a processor.
type queued struct {
	meshSender
	wait time.Duration
}

func (s queued) Send(now peer.Time, to peer.Contact, message []byte) int {
	s.datagrams[to.ID]++
	s.Set(now+s.wait, func(now peer.Time) {
		s.nodes[to.ID-1].Peers.NoteLag(now, s.wait)
		s.nodes[to.ID-1].Receive(now, s.from, message)
	})
	return len(message)
}

func TestANearCallThatWaitsForProcessorsIsNeitherRepeatedNorGivenUp(t *testing.T) {
	const patience, wait = 200 * time.Millisecond, 300 * time.Millisecond
	m := newMesh(2, Want, atOnce)
	for _, node := range m.nodes {
		node.Sender = queued{node.Sender.(meshSender), wait}
	}
	for range 4 {
		m.run(sampleGap)
		m.nodes[0].Peers.NoteLag(m.now, wait)
	}
	answered := false
	CallNear(m.nodes[0], m.now, member(2).Contact, Want, patience, Raw{}, func(_ peer.Time, _ Raw, reply Reply) { answered = reply.OK })
	if m.run(2 * time.Second); !answered || m.datagrams[2] != 1 {
		t.Errorf("after %d requests, answered is %v", m.datagrams[2], answered)
	}
}

// lagAt has keepers 2 to 5 fall behind, and node 1 call each with some patience.
func (m *mesh) lagAt(patience time.Duration) {
	for id := ring.ID(2); id <= 5; id++ {
		for range 2 {
			m.run(sampleGap)
			m.nodes[id-1].Peers.NoteLag(m.now, maxLag)
		}
		CallNear(m.nodes[0], m.now, member(id).Contact, Ask, patience, Raw{}, func(peer.Time, Raw, Reply) {})
	}
	m.run(sampleGap)
}

func TestRepliesThatComeTooLateStillTellOfTheLag(t *testing.T) {
	m := newMesh(5, Ask, atOnce)
	if m.lagAt(5 * time.Millisecond); !m.nodes[0].Peers.Lagging(m.now) {
		t.Error("the keepers were taken for silent")
	}
}

func TestOldNewsOfTheKeepersLagRefusesNoGet(t *testing.T) {
	m := newMesh(5, Ask, atOnce)
	m.lagAt(time.Second)
	p, later := m.nodes[0].Peers, m.now+freshFor
	if p.LagNow(m.now) < maxLag/2 || p.LagNow(later) > 0 || p.PeakLag(later) < maxLag/2 {
		t.Errorf("a get would meet %v, and later %v; a put %v", p.LagNow(m.now), p.LagNow(later), p.PeakLag(later))
	}
}

func TestIdleLaptopsDoNotHideTheKeepersLag(t *testing.T) {
	m := newMesh(12, Ask, atOnce)
	m.lagAt(time.Second)
	for _, laptop := range m.nodes[5:] {
		laptop.Peers.Keeps = func() bool { return false }
		Call(m.nodes[0], m.now, laptop.Self.Contact, Ask, Raw{}, func(peer.Time, Raw, Reply) {})
	}
	if m.run(sampleGap); !m.nodes[0].Peers.Lagging(m.now) {
		t.Error("it has forgotten the keepers' lag")
	}
}

func TestTwoKeepersThatLagHoldBackHedgesBeforeTheMedianHasMoved(t *testing.T) {
	var p Peers
	now := time.Minute
	for id := ring.ID(1); id <= 9; id++ {
		told := lagUnit
		if id > 7 {
			told = maxLag
		}
		if p.lag.noteKeeper(now, id, told); p.Congested(now) != (id == 9) || p.Lagging(now) {
			t.Errorf("after keeper %d, congested is %v, and lagging %v", id, p.Congested(now), p.Lagging(now))
		}
	}
	p.lag.noteKeeper(now, 10, lagUnit)
	if p.Congested(now) || p.PeakLag(now) != congestedLag {
		t.Errorf("after a lull congested is %v, and a put would meet %v", p.Congested(now), p.PeakLag(now))
	}
}

func TestANodeWhoseHomesAreSilentAffordsLittleUntilItIsHelped(t *testing.T) {
	var p Peers
	now := time.Minute
	for range darkHomes {
		p.NoteSilentHome(now)
	}
	calls := 0
	for p.Afford(now, 1) {
		calls++
	}
	if calls != darkBurst || !p.Troubled(now) || p.Troubled(now+darkFor) {
		t.Errorf("it affords %d calls; troubled is %v, and later %v", calls, p.Troubled(now), p.Troubled(now+darkFor))
	}
	if p.NoteHelp(); !p.Afford(now, LookupCalls) {
		t.Error("an answer has not given it its budget back")
	}
}
