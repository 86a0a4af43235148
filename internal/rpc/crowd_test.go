package rpc

import (
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

// A post carries one member's messages to the endpoints of others, in 10 ms.
type post struct {
	from      peer.Identity
	alarms    *Alarms
	endpoints map[ring.ID]*Endpoint
}

func (p post) Send(now peer.Time, to peer.Contact, message []byte) int {
	p.alarms.Set(now+10*time.Millisecond, func(now peer.Time) { p.endpoints[to.ID].Receive(now, p.from, message) })
	return len(message)
}

// One reader after another makes as many small calls as it may, and each is given half of the room that is left.
func TestTwentyReadersCannotDeafenAKeeper(t *testing.T) {
	known.Issue(t, `another keeper's call goes unanswered`)
	const readers, beat = 20, 25 * time.Millisecond
	alarms, endpoints := new(Alarms), map[ring.ID]*Endpoint{}
	join := func(mayStore bool) *Endpoint {
		self := peer.Identity{Contact: peer.Contact{ID: ring.ID(1 + len(endpoints))}, MayStore: mayStore}
		endpoints[self.ID] = NewEndpoint(Config{Self: self, Sender: post{self, alarms, endpoints}, Alarms: alarms, Peers: new(Peers), Ceiling: new(upkeep.Ceiling)})
		return endpoints[self.ID]
	}
	victim, honest := join(true), join(true)
	Handle(victim, kind, func(now peer.Time, _ peer.Identity, _ Raw, respond Respond) { respond(now, Raw{}) })
	for i := range readers {
		reader := join(false)
		alarms.Set(peer.Time(i)*beat, func(now peer.Time) {
			for range maxLoadPerPeer {
				Call(reader, now, victim.Self.Contact, kind, Raw{}, func(peer.Time, Raw, Reply) {})
			}
		})
	}
	answered := false
	alarms.Set(readers*beat, func(now peer.Time) {
		Call(honest, now, victim.Self.Contact, kind, Raw{}, func(_ peer.Time, _ Raw, reply Reply) { answered = reply.OK })
	})
	for alarms.Next() < remembered {
		alarms.Ring(alarms.Next())
	}
	if !answered {
		t.Error("another keeper's call goes unanswered")
	}
}
