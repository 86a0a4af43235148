package attack

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/host"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/mux"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

// Every real keeper is up, and nothing is cut. The attacker gives a laptop its list of keepers, and finds it two honest voters.
func TestOneKeeperCannotCauseA404WithTheVotesOfFarKeepers(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts 72 nodes")
	}
	const fleet, blobs = 72, 10 // a keeper's view has 52, so some keepers are far from any one key
	n := start(t, 1)
	n.Grow(fleet, "--always-on")
	n.keepers = slices.DeleteFunc(n.Nodes(), func(k *localnet.Node) bool { return !slices.Contains(k.Flags, "--always-on") })
	node, witness := n.addLaptop(), n.addRogue(reader)
	laptop := contactOf(node)
	time.Sleep(25 * time.Second)
	var keys []string
	for i := range 2 * blobs {
		keys = append(keys, n.Put(n.keepers[i], fmt.Append(nil, "lecture ", i)).Key)
	}
	time.Sleep(10 * time.Second)
	for _, key := range keys[blobs:] {
		if _, err := node.Client.Get(localtest.Context(t), key); err != nil {
			t.Fatal("before the attack:", err)
		}
	}
	after := func(position ring.ID, skip int) *localnet.Node {
		i := max(0, slices.IndexFunc(n.keepers, func(k *localnet.Node) bool { return contactOf(k).ID >= position }))
		return n.keepers[(i+skip)%fleet]
	}

	// A laptop takes its first list from one of its successors on the ring, so the attacker becomes one.
	attacker := n.addCaller(storer)
	for laptop.ID.DistanceTo(attacker.ID) > laptop.ID.DistanceTo(contactOf(after(laptop.ID, 3)).ID) {
		attacker = n.addCaller(storer)
	}
	var lies atomic.Int64
	keeper, list := attacker.poseAsKeeper(), attacker.inventions()
	attacker.do(func() {
		storage := attacker.answer
		attacker.answer = func(m message) {
			if _, is := bodyOf(gossip.Copy, m.bytes); is && m.layer == mux.Overlay {
				attacker.say(mux.Overlay, m.from, keeper.gossip(gossip.CopyReply, listing(list, 120)))
			} else if _, is := bodyOf(gossip.Ring, m.bytes); is && m.layer == mux.Overlay {
				attacker.say(mux.Overlay, m.from, keeper.gossip(gossip.RingReply, nil))
			}
			storage(m)
		}
		// It alone has room, so a get asks it first, and it denies having heard of the key.
		list[0].Weight = 1
		rpc.Handle(attacker.calls, rpc.Ask, func(now peer.Time, _ peer.Identity, _ rpc.Raw, respond rpc.Respond) {
			respond(now, fetch.Answer{})
		})
		// Asked about a key, it has two honest keepers on the far side of the ring take a configuration
		// of the three of them, and names those as the others to ask.
		rpc.Handle(attacker.calls, rpc.Read, func(_ peer.Time, _ peer.Identity, request rpc.Raw, respond rpc.Respond) {
			var q fetch.Question
			r := wire.NewReader(request)
			if q.Read(r); r.U8() != 0 {
				q.Key = partition.Fallback(q.Key)
			}
			go func() {
				p := partition.Of(q.Key)
				dupes := []*localnet.Node{after(p.Start(), fleet/2), after(p.Start(), fleet/2+1)}
				members, leads := []quorum.Member{attacker.member()}, rpc.Contacts{attacker.Contact} // it claims to be on the list
				for _, dupe := range dupes {
					members, leads = append(members, attacker.read(dupe, q.Key).Member), append(leads, contactOf(dupe))
				}
				h := attacker.forged(dupes[0], 0, members...)
				for _, dupe := range dupes {
					attacker.call(dupe, rpc.Report, histories(partition.Span{First: p, Last: p}, 0, h))
				}
				w := make(wire.Writer, 2*4)
				keyindex.State{History: h}.Write(&w, new(quorum.Known))
				keyindex.Records{}.Write(&w)
				fetch.Answer{}.Write(&w)
				leads.Write(&w)
				rpc.Contacts{}.Write(&w) // the lost
				attacker.do(func() { respond(host.Steady(), rpc.Raw(w)) })
				lies.Add(1)
			}()
		})
	})
	// The laptop draws that successor at random, so it is started until it has drawn the attacker.
	for starts := 1; !slices.Contains(witness.window(laptop, laptop.ID), list[1].ID); starts++ {
		if starts > 250 { // about one in fifteen succeeds
			t.Fatal("the laptop never copied the attacker's list")
		}
		for _, other := range n.keepers {
			attacker.send(mux.Overlay, contactOf(other), keeper.gossip(gossip.Ring, emptyExchange))
		}
		attacker.announce(n.keepers)
		node = n.restart(node)
		laptop = contactOf(node)
		time.Sleep(time.Second)
	}

	for _, key := range keys[:blobs] {
		if _, err := node.Client.Get(localtest.Context(t), key); errors.Is(err, client.ErrNotFound) {
			t.Errorf("%.12s was acknowledged, and the laptop says: %v", key, err)
		}
	}
	if lies.Load() == 0 {
		t.Error("the attacker was never asked")
	}
}
