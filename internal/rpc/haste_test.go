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
