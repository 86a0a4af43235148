package rpc

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

// pair is a caller and a callee with one clock, 10 ms apart.
type pair struct {
	alarms         Alarms
	caller, callee *Endpoint
	keepers        bool // the callee may store too
	lose           func() bool
}

var callerID, calleeID = peer.Identity{Contact: peer.Contact{ID: 1}, MayStore: true}, peer.Identity{Contact: peer.Contact{ID: 2}}

func (p *pair) Send(now peer.Time, to peer.Contact, message []byte) int {
	if len(message) > peer.MaxSealed {
		panic("message too long")
	}
	from, endpoint := callerID, p.callee
	if to == callerID.Contact {
		from, endpoint = calleeID, p.caller
		from.MayStore = p.keepers
	}
	if !p.lose() {
		p.alarms.Set(now+10*time.Millisecond, func(now peer.Time) { endpoint.Receive(now, from, message) })
	}
	return len(message)
}

// kind is one that anybody may ask.
const kind = Suspect

// respond sends a reply as it is.
type respond = func(peer.Time, []byte)

func newPair(serve handler) *pair {
	p := &pair{lose: func() bool { return false }}
	p.caller, p.callee = p.endpoint(callerID, &p.alarms, serve), p.endpoint(calleeID, &p.alarms, serve)
	return p
}

func (p *pair) endpoint(self peer.Identity, alarms *Alarms, serve handler) *Endpoint {
	e := NewEndpoint(Config{Self: self, Sender: p, Alarms: alarms, Peers: new(Peers), Ceiling: new(upkeep.Ceiling)})
	e.handlers[kind] = serve
	return e
}

// call sends a request as it is.
func (e *Endpoint) call(now peer.Time, to peer.Contact, kind Kind, request []byte, done func(peer.Time, Reply)) {
	e.begin(now, &outgoing{to: peer.Info{Contact: to}, kind: kind, request: request, done: done})
}

// call runs one call until nothing is left to do.
func (p *pair) call(t *testing.T, to peer.Identity, request []byte) (reply Reply, took time.Duration) {
	ends := 0
	p.caller.call(0, to.Contact, kind, request, func(now peer.Time, r Reply) { reply, took, ends = r, now, ends+1 })
	for p.alarms.Next() != peer.Never {
		p.alarms.Ring(p.alarms.Next())
	}
	if ends != 1 || len(p.caller.open)+len(p.callee.served.calls)+len(p.callee.served.load)+p.callee.served.total[keepers]+p.callee.served.total[readers] != 0 {
		t.Fatalf("the call ended %d times, or left something behind", ends)
	}
	return reply, took
}

func TestLongBodiesSurviveLossAndAreHandledOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	request := make([]byte, 20_000)
	for i := range request {
		request[i] = byte(random.Int())
	}
	handled := 0
	p := newPair(func(now peer.Time, _ peer.Identity, request []byte, respond respond, _ *Progress) {
		handled++
		respond(now, request)
	})
	sent := 0
	p.lose = func() bool { sent++; return sent%10 == 0 }
	if reply, _ := p.call(t, calleeID, request); !bytes.Equal(reply.Body, request) || handled != 1 {
		t.Errorf("got %d bytes, handled %d times", len(reply.Body), handled)
	}
}

func TestOnlyTheLostPartOfAReplyIsSentAgain(t *testing.T) {
	const parts = 10
	body := bytes.Repeat([]byte("0123456789"), partSize)[sumSize:]
	p := newPair(func(now peer.Time, _ peer.Identity, _ []byte, respond respond, _ *Progress) { respond(now, body) })
	sent := 0
	p.lose = func() bool { sent++; return sent == 5 }
	const others = 4 // the request, the note of what is lacking, that part, and the receipt
	if reply, _ := p.call(t, calleeID, nil); !bytes.Equal(reply.Body, body) || sent != parts+others {
		t.Errorf("got %d bytes in %d datagrams", len(reply.Body), sent)
	}
}

func TestAHandshakeIsNoPartOfTheRoundTrip(t *testing.T) {
	const trip = 30 * time.Millisecond
	p, callee := newPair(nil), calleeID
	p.lose, callee.Welcomed = func() bool { return true }, trip
	p.alarms.Set(2*trip, func(now peer.Time) {
		p.caller.Receive(now, callee, []byte{byte(frameReply) | byte(kind), 0, 0, 0, 1, 0, 1})
	})
	if reply, _ := p.call(t, callee, nil); reply.RTT != trip {
		t.Errorf("the round trip is put at %v", reply.RTT)
	}
}

func TestCallToSelfNeedsNoNetwork(t *testing.T) {
	p := newPair(func(now peer.Time, _ peer.Identity, request []byte, respond respond, _ *Progress) {
		respond(now, request)
	})
	p.lose = func() bool { return true }
	if reply, _ := p.call(t, callerID, []byte("me")); string(reply.Body) != "me" {
		t.Errorf("reply %+v", reply)
	}
}

func TestOnePeerCannotCrowdOthersOut(t *testing.T) {
	p := newPair(func(now peer.Time, _ peer.Identity, _ []byte, respond respond, _ *Progress) { respond(now, nil) })
	flooder := peer.Identity{Contact: peer.Contact{ID: 3}, MayStore: true}
	for i := range 10_000 {
		p.callee.Receive(0, flooder, []byte{byte(frameRequest) | byte(kind), 0, 0, byte(i >> 8), byte(i), 0, maxParts})
	}
	if p.callee.served.total[keepers] > maxLoadPerPeer+maxParts {
		t.Errorf("one peer tied up %d parts", p.callee.served.total)
	}
	if reply, _ := p.call(t, calleeID, nil); !reply.OK {
		t.Error("an honest call was refused")
	}
}

func TestADozenReadersCannotFillTheTableWithRequestsThatTheyNeverFinish(t *testing.T) {
	p := newPair(func(now peer.Time, _ peer.Identity, _ []byte, respond respond, _ *Progress) { respond(now, nil) })
	for id := range ring.ID(12) {
		for i := range byte(22) {
			p.callee.Receive(0, peer.Identity{Contact: peer.Contact{ID: 3 + id}}, []byte{byte(frameRequest) | byte(kind), 0, 0, 0, i, 0, maxParts})
		}
	}
	if reply, _ := p.call(t, calleeID, nil); !reply.OK {
		t.Error("an honest call was refused")
	}
}

func TestAKeepersRunOfCallsNeverUsesUpItsRoom(t *testing.T) {
	for name, c := range map[string]struct{ atOnce, replySize int }{"long replies": {1, MaxBody}, "many calls": {64, 10}} {
		p := newPair(func(now peer.Time, _ peer.Identity, _ []byte, respond respond, _ *Progress) {
			respond(now, make([]byte, c.replySize))
		})
		left, repeated := 128*c.atOnce, 0
		var next func(peer.Time)
		next = func(now peer.Time) {
			p.caller.call(now, calleeID.Contact, kind, nil, func(now peer.Time, r Reply) {
				if r.RTT == 0 {
					repeated++
				}
				if left--; left > 0 {
					next(now)
				}
			})
		}
		for range c.atOnce {
			next(0)
		}
		for p.alarms.Next() != peer.Never {
			p.alarms.Ring(p.alarms.Next())
		}
		if repeated > 0 {
			t.Errorf("%s: %d had to be repeated, or failed", name, repeated)
		}
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{byte(frameRequest) | byte(kind), 0, 0, 0, 1, 0, 2, 9}, []byte{byte(frameReply) | byte(kind), 0, 0, 0, 1, 1, 2, 9})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		p := newPair(func(now peer.Time, _ peer.Identity, request []byte, respond respond, _ *Progress) {
			respond(now, request)
		})
		for _, message := range [][]byte{first, second} {
			p.alarms.Set(1, func(now peer.Time) {
				p.callee.Receive(now, callerID, message)
				p.caller.Receive(now, calleeID, message)
			})
		}
		p.call(t, calleeID, nil)
	})
}

// A callee that has restarted, or has forgotten the call while the caller slept, answers it afresh.
func TestPartsOfTwoAnswersAreNeverJoined(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*pair)
		sleep     time.Duration
	}{
		"restart": {meanwhile: func(p *pair) { p.callee = p.endpoint(calleeID, &p.alarms, p.callee.handlers[kind]) }},
		"sleep":   {meanwhile: func(p *pair) { clear(p.callee.served.calls) }, sleep: 2 * remembered},
	} {
		var answers byte
		p := newPair(func(now peer.Time, _ peer.Identity, _ []byte, respond respond, _ *Progress) {
			answers++
			respond(now, bytes.Repeat([]byte{answers}, 2*partSize))
		})
		sent := 0
		p.lose = func() bool { sent++; return sent == 2 } // the first part of the first answer
		var reply Reply
		p.caller.call(0, calleeID.Contact, kind, nil, func(_ peer.Time, r Reply) { reply = r })
		p.alarms.Ring(10 * time.Millisecond)
		c.meanwhile(p)
		for now := c.sleep; p.alarms.Next() != peer.Never; p.alarms.Ring(now) {
			now = max(now, p.alarms.Next())
		}
		if !bytes.Equal(reply.Body, bytes.Repeat([]byte{2}, 2*partSize)) {
			t.Errorf("%s: the reply is made of the answers %v", name, slices.Compact(reply.Body))
		}
	}
}

func TestSlowRepliesAreCongestionAndSilenceIsNot(t *testing.T) {
	for name, c := range map[string]struct {
		lost      func(call, datagram int) bool
		congested bool
	}{
		"most peers are cut off": {func(call, _ int) bool { return call%4 != 0 }, false},
		"it has become slow":     {func(call, datagram int) bool { return call >= 20 && datagram == 1 }, true},
		"it was always slow":     {func(_, datagram int) bool { return datagram == 1 }, false},
	} {
		p := newPair(func(now peer.Time, _ peer.Identity, _ []byte, respond respond, _ *Progress) { respond(now, nil) })
		p.keepers = true
		var now peer.Time
		for call := range 40 {
			datagrams, over := 0, false
			p.lose = func() bool { datagrams++; return c.lost(call, datagrams) }
			p.caller.call(now, calleeID.Contact, kind, nil, func(peer.Time, Reply) { over = true })
			for !over {
				now = p.alarms.Next()
				p.alarms.Ring(now)
			}
		}
		if p.caller.Peers.Congested(now) != c.congested {
			t.Errorf("%s: congested is %v", name, !c.congested)
		}
	}
}

func TestAnAnsweredCallWakesNobody(t *testing.T) {
	var own Alarms
	p := newPair(func(now peer.Time, _ peer.Identity, _ []byte, respond respond, _ *Progress) { respond(now, nil) })
	p.caller = p.endpoint(callerID, &own, nil)
	if p.call(t, calleeID, nil); own.Next() != peer.Never {
		t.Errorf("the caller is to be woken at %v", own.Next())
	}
}
