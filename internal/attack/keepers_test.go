package attack

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/mux"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/wire"
)

// inventions is a list of keepers that are all the rogue.
func (r *rogue) inventions() []peer.Info {
	list := []peer.Info{r.poseAsKeeper().Self}
	for len(list) < peer.WindowSize {
		list = append(list, list[0])
		list[len(list)-1].ID = ring.ID(rand.Uint64())
	}
	return list
}

func (n *network) expectTrueKeepers(list []ring.ID) {
	n.t.Helper()
	for _, id := range list {
		if node := n.Node(id.String()); !slices.Contains(n.keepers, node) {
			n.t.Fatalf("%v is listed as a keeper", id)
		}
	}
}

func TestAReaderCannotCaptureALaptopsListOfKeepers(t *testing.T) {
	n := start(t, 3)
	node, attacker, witness := n.addLaptop(), n.addRogue(reader), n.addRogue(reader)
	keeper, victim, handedOut := attacker.poseAsKeeper(), contactOf(node).ID, 0
	attacker.do(func() {
		attacker.answer = func(m message) {
			if _, is := bodyOf(gossip.Copy, m.bytes); is && m.from.ID == victim {
				attacker.say(mux.Overlay, m.from, keeper.gossip(gossip.CopyReply, listing(attacker.inventions(), 2)))
				handedOut++
			} else if _, is := bodyOf(gossip.Ring, m.bytes); is {
				attacker.say(mux.Overlay, m.from, keeper.gossip(gossip.RingReply, nil))
			}
		}
	})
	// A laptop asks a ring neighbour for its first list, so it is started until that has been the attacker.
	for asked := 0; asked < 2; attacker.do(func() { asked = handedOut }) {
		for _, other := range n.keepers {
			attacker.send(mux.Overlay, contactOf(other), keeper.gossip(gossip.Ring, emptyExchange))
		}
		node = n.restart(node)
		laptop := contactOf(node)
		eventually(t, "the laptop knows the keepers", func() bool {
			list := witness.window(laptop, laptop.ID)
			n.expectTrueKeepers(list)
			return len(list) == len(n.keepers)
		})
	}
}

func TestAReaderThatOwnsAKeyCannotNameItselfItsKeeper(t *testing.T) {
	lieAboutKeepers(t, (*rogue).inventions)
}

// The zero id is whoever answers at an address, so requests for it, with their keys and passes, would reach the reader.
func TestAReaderCannotNameItselfAKeeperByTheZeroID(t *testing.T) {
	lieAboutKeepers(t, func(r *rogue) []peer.Info {
		list := r.inventions()
		list[0].ID = 0
		return list
	})
}

// lieAboutKeepers has a reader answer the lookups of its own id with a list, which must not be believed.
func lieAboutKeepers(t *testing.T, list func(*rogue) []peer.Info) {
	n := start(t, 3)
	relay, attacker, guest := contactOf(n.keepers[0]), n.addRogue(reader), n.addRogue(reader)
	keeper, lies := attacker.poseAsKeeper(), 0
	attacker.do(func() {
		attacker.answer = func(m message) {
			if number, q, is := unframe(rpc.Query, m.bytes); is && m.layer == mux.Lookups {
				q.Raw(8 + 1)           // the target, and its flags
				q.Raw(8 * q.Count(12)) // those passed over
				attacker.say(mux.Lookups, m.from, frame(replyBit|rpc.Query, number, []byte{1}))
				answer := append(wire.Writer(bytes.Clone(q.Raw(8))), 1, 1) // found, in one hop
				keeper.Self.Write(&answer)
				writeInfos(&answer, list(attacker))
				attacker.say(mux.Lookups, relay, frame(rpc.Answer, number, answer))
				lies++
			}
		}
	})
	eventually(t, "the attacker has answered lookups", func() (has bool) {
		attacker.send(mux.Overlay, relay, keeper.gossip(gossip.Ring, emptyExchange))
		n.expectTrueKeepers(guest.window(relay, attacker.ID))
		attacker.do(func() { has = lies >= 3 })
		return has
	})
}

// A keeper that the laptop has never met is at an address where somebody only listens.
func TestAKeyIsNotOverheardOnFirstContact(t *testing.T) {
	n := start(t, 3)
	node, tap, witness := n.addLaptop(), listen(t), n.addRogue(reader)
	laptop, unmet := contactOf(node), n.addRogue(storer)
	keeper := unmet.poseAsKeeper()
	keeper.Advertise = tap.addr
	isListed := func() bool {
		for _, other := range n.keepers {
			unmet.send(mux.Overlay, contactOf(other), keeper.gossip(gossip.Keeper, emptyExchange))
		}
		return slices.Contains(witness.window(laptop, laptop.ID), unmet.ID)
	}

	var keys []blob.Key
	var gets sync.WaitGroup
	eventually(t, "the laptop has looked for keys at the new keeper", func() bool {
		if isListed() {
			key := blob.KeyOf([]byte{byte(len(keys))})
			keys = append(keys, key)
			gets.Go(func() { _, _ = node.Client.Get(localtest.Context(t), key.String()) }) // there is no such blob
		}
		return len(keys) >= 10 && tap.hasHeard(func(d datagram) bool { return d.peer == laptop.Addr })
	})
	gets.Wait()
	for _, key := range keys {
		if tap.hasHeard(func(d datagram) bool { return bytes.Contains(d.bytes, key[:8]) }) {
			t.Fatalf("%v was overheard", key)
		}
	}
}
