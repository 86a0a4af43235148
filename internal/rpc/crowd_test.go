package rpc

import (
	"testing"
	"time"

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

func TestTwentyReadersCannotDeafenAKeeper(t *testing.T) {
	deafen(t, 20, maxLoadPerPeer, peer.Identity{}, 25*time.Millisecond)
}

func TestHundredsOfMembersCannotDeafenAKeeper(t *testing.T) {
	for _, rights := range []peer.Identity{{}, {MayPublish: true}, {MayStore: true}} {
		deafen(t, 400, 128, rights, time.Millisecond)
	}
}

// deafen has one member after another make as many calls as it may. Then one of each kind makes a few.
func deafen(t *testing.T, members, calls int, rights peer.Identity, beat time.Duration) {
	alarms, endpoints := new(Alarms), map[ring.ID]*Endpoint{}
	join := func(self peer.Identity) *Endpoint {
		self.ID = ring.ID(1 + len(endpoints))
		endpoints[self.ID] = NewEndpoint(Config{Self: self, Sender: post{self, alarms, endpoints}, Alarms: alarms, Peers: new(Peers), Ceiling: new(upkeep.Ceiling)})
		return endpoints[self.ID]
	}
	victim := join(peer.Identity{MayStore: true})
	Handle(victim, kind, func(now peer.Time, _ peer.Identity, _ Raw, respond Respond) { respond(now, Raw{}) })
	for i := range members {
		rogue := join(rights)
		alarms.Set(peer.Time(i)*beat, func(now peer.Time) {
			for range calls {
				Call(rogue, now, victim.Self.Contact, kind, Raw{}, func(peer.Time, Raw, Reply) {})
			}
		})
	}
	const few = 16
	honest, answered := []peer.Identity{{}, {MayPublish: true}, {MayStore: true}}, 0
	alarms.Set(peer.Time(members)*beat, func(now peer.Time) {
		for _, rights := range honest {
			caller := join(rights)
			for range few {
				Call(caller, now, victim.Self.Contact, kind, Raw{}, func(_ peer.Time, _ Raw, reply Reply) {
					if reply.OK {
						answered++
					}
				})
			}
		}
	})
	for alarms.Next() < remembered {
		alarms.Ring(alarms.Next())
	}
	if answered < few*len(honest) {
		t.Errorf("%d of %d calls of others were answered", answered, few*len(honest))
	}
}
