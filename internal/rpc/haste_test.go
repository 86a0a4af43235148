package rpc

import (
	"testing"
	"time"

	"driftwood/internal/peer"
)

func TestALostQuestionCostsAboutARoundTrip(t *testing.T) {
	m := newMesh(2, Ask, atOnce)
	m.findOne(Ask, time.Second)
	m.dead[2] = true
	m.Set(m.now+time.Millisecond, func(peer.Time) { m.dead[2] = false })
	if _, answerer := m.findOne(Ask, 3*20*time.Millisecond); answerer != 2 {
		t.Error("there was no answer in three round trips")
	}
}

func TestASlowPeerIsSeldomAskedTwice(t *testing.T) {
	const calls = 1000
	var m *mesh
	m = newMesh(2, Read, func(now peer.Time, _ peer.Identity, _ Raw, respond Respond) {
		m.Set(now+150*time.Millisecond, func(now peer.Time) { respond(now, Raw{}) })
	})
	for range calls {
		m.findOne(Read, time.Second)
	}
	if repeats := m.datagrams[2] - calls; repeats > calls*6/100 {
		t.Errorf("%d of %d requests were repeated", repeats, calls)
	}
}

func TestAPeerThatIsThoughtGoneIsAskedOnlyTwice(t *testing.T) {
	m := newMesh(2, Ask, atOnce)
	m.dead[2] = true
	c := &Canvass[Raw, *Raw]{Endpoint: m.nodes[0], Kind: Ask, Request: func(peer.Contact) Message { return Raw{} }}
	c.Heard = func(peer.Time, peer.Info, Raw, Reply) {}
	c.Ask(m.now, member(2))
	c.Doubt(member(2).Contact)
	if m.run(5 * time.Second); m.datagrams[2] != 2 {
		t.Errorf("it was asked %d times", m.datagrams[2])
	}
}
