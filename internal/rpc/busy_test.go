package rpc

import (
	"bytes"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

func TestOnlyItsCallsUnderWayLimitAReader(t *testing.T) {
	for _, replySize := range []int{10, 2 * partSize} {
		alarms, endpoints := new(Alarms), map[ring.ID]*Endpoint{}
		for id, self := range []peer.Identity{{}, {MayStore: true}} {
			self.ID = ring.ID(1 + id)
			endpoints[self.ID] = NewEndpoint(Config{Self: self, Sender: post{self, alarms, endpoints}, Alarms: alarms, Peers: new(Peers), Ceiling: new(upkeep.Ceiling)})
		}
		reader, keeper := endpoints[1], endpoints[2]
		Handle(keeper, Ask, func(now peer.Time, _ peer.Identity, _ Raw, respond Respond) { respond(now, make(Raw, replySize)) })
		left, repeated := 4*maxLoadPerPeer, 0
		var next func(peer.Time)
		next = func(now peer.Time) {
			Call(reader, now, keeper.Self.Contact, Ask, Raw{}, func(now peer.Time, _ Raw, reply Reply) {
				if reply.RTT == 0 {
					repeated++
				}
				if left--; left > 0 {
					next(now)
				}
			})
		}
		for range 64 {
			next(0)
		}
		for alarms.Next() != peer.Never {
			alarms.Ring(alarms.Next())
		}
		if repeated > 0 {
			t.Errorf("with replies of %d bytes, %d calls had to be repeated, or failed", replySize, repeated)
		}
	}
}

func TestPartsOfAForgottenReplyAreNotJoinedToTheNext(t *testing.T) {
	var answers byte
	var p *pair
	p = newPair(func(now peer.Time, _ peer.Identity, _ []byte, respond respond, _ *Progress) {
		answers++
		respond(now, bytes.Repeat([]byte{answers}, partSize+100))
		for _, c := range p.callee.served.calls {
			p.callee.forget(c)
		}
	})
	sent := 0
	p.lose = func() bool { sent++; return sent == 2 } // the first part of the first answer
	if reply, _ := p.call(t, calleeID, nil); !bytes.Equal(reply.Body, bytes.Repeat([]byte{2}, partSize+100)) {
		t.Errorf("the reply is not the second answer: %v", reply.Body)
	}
}

func TestMootAlarmsDoNotPileUpBehindALiveOne(t *testing.T) {
	var alarms Alarms
	var rung []peer.Time
	for at := peer.Time(100_000); at > 0; at-- {
		alarms.SetUnless(at, func() bool { return at%1000 != 1 }, func(peer.Time) { rung = append(rung, at) })
	}
	if len(alarms.queue) > 1000 {
		t.Errorf("%d are kept for 100 that will ring", len(alarms.queue))
	}
	alarms.Ring(100_000)
	for i := range 100 {
		if rung[i] != peer.Time(1000*i+1) {
			t.Fatalf("they rang at %v", rung)
		}
	}
}

func TestRequestsThatGetNoReplyUseUpNoShare(t *testing.T) {
	heard := 0
	p := newPair(nil)
	Handle(p.callee, Have, func(peer.Time, peer.Identity, Raw, Respond) { heard++ })
	for range 2 * maxLoadPerPeer {
		p.caller.Tell(0, calleeID.Contact, Have, Raw{})
	}
	p.alarms.Ring(remembered / 2)
	if heard != 2*maxLoadPerPeer {
		t.Errorf("only %d were heard", heard)
	}
}
