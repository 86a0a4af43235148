package rpc

import (
	"testing"
	"time"

	"driftwood/internal/peer"
)

// A query names its origin, and a reader can give a keeper's id with an address at which nobody answers.
func TestAnAnswerThatGoesAstrayMakesNobodySilent(t *testing.T) {
	m := newMesh(2, Answer, func(peer.Time, peer.Identity, Raw, Respond) {})
	m.dead[2] = true
	ended := false
	Call(m.nodes[0], m.now, member(2).Contact, Answer, Raw{}, func(now peer.Time, _ Raw, _ Reply) {
		if ended = true; m.nodes[0].Peers.Silent(now, 2) {
			t.Error("the keeper is now passed over")
		}
	})
	if m.run(10 * time.Second); !ended {
		t.Error("the call never ended")
	}
}

func TestOneReaderCannotStretchItsCampusTimeout(t *testing.T) {
	var p Peers
	honest, liar := peer.Identity{Contact: peer.Contact{ID: 1}}, peer.Identity{Contact: peer.Contact{ID: 2}}
	for i := range 10_000 {
		now := time.Duration(i) * 10 * time.Millisecond
		if i%100 == 0 {
			p.NoteRoundTrip(now, honest, 5*time.Millisecond)
		}
		if p.NoteRoundTrip(now, liar, p.Timeout(0)); p.Timeout(0) > 100*time.Millisecond {
			t.Fatalf("after %v the time-out is %v", now, p.Timeout(0))
		}
	}
}

func TestACallerCannotFreeThePlaceOfACallThatIsAtWork(t *testing.T) {
	atWork := 0
	p := newPair(func(peer.Time, peer.Identity, []byte, respond, *Progress) { atWork++ })
	for number := range uint32(2 * maxLoadPerPeer) {
		p.caller.send(0, calleeID.Contact, frameRequest, kind, number, nil)
		p.caller.send(0, calleeID.Contact, frameWaiting, kind, number, []byte{noteReceived})
	}
	if p.alarms.Ring(time.Second); atWork == 0 || atWork > maxLoadPerPeer {
		t.Errorf("%d of its calls are at work", atWork)
	}
}
