package attack

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/mux"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
)

func TestFalseReportsDoNotSlowAHolderForOthers(t *testing.T) {
	// A holder heeds a complaint only while its pace is what holds it back. On a busy machine it cannot keep up with a pace that it learnt on an idle one.
	n := start(t, 3, "--upload-limit", "10MB")
	liar, honest := n.addRogue(reader), n.addRogue(reader)
	holder, key := n.holderOf(honest)
	before := honest.ticket(holder, key).rate

	// A ticket says what pace its reader may expect.
	ticket, its := liar.ticket(holder, key), before
	for ctx := localtest.Context(t); its > before/16; its = liar.ticket(holder, key).rate {
		if ctx.Err() != nil {
			t.Fatal("the liar was not believed even about itself, so the attack has missed")
		}
		// A holder ignores a report of more than it has sent, so each claims one datagram, which its slowest pace outruns.
		// It judges by two samples of 16 with no pause in them, so nothing else comes between these.
		for range 50 {
			lie := report{arrived: ticket.pulls, lost: 100 * ticket.pulls, queue: 3 * time.Second}
			liar.do(func() { liar.write(holder.Addr, ticket.pull(8000, lie)) })
			time.Sleep(10 * time.Millisecond) // reports that come together would show a fast link
		}
	}

	after := honest.ticket(holder, key).rate // of which the liar may still be having its half
	if t.Logf("datagrams a second: %d before; then %d for the liar and %d for another", before, its, after); after < before/4 {
		t.Error("the holder has slowed down for another reader")
	}
}

// Loopback has no queue to overflow, so the losses are only reported. TestExperimentDenial in package bulk has real ones.
func TestAReaderThatIgnoresLossIsRationed(t *testing.T) {
	n := start(t, 3)
	greedy, crowded := n.addRogue(reader), n.addRogue(reader)
	body := make([]byte, 120_000) // too small to show the holder that its link carries over 40 Mbit/s
	n.Put(n.keepers[0], body)
	holder, key := contactOf(n.keepers[1]), blob.KeyOf(body)
	eventually(t, "the node offers the blob", func() bool { return crowded.ticket(holder, key) != nil })
	much, little := greedy.ticket(holder, key), crowded.ticket(holder, key)

	// second returns the datagrams that the greedy reader gets in a second, in which it asks for 10,000.
	second := func(meanwhile func()) float64 {
		began := time.Now()
		_, before := greedy.traffic()
		for range 100 {
			greedy.do(func() { greedy.write(holder.Addr, much.pull(100, report{arrived: uint32(greedy.received / 1300)})) })
			meanwhile()
			time.Sleep(10 * time.Millisecond)
		}
		_, after := greedy.traffic()
		return float64(after-before) / peer.MaxDatagram / time.Since(began).Seconds()
	}
	const ration = 2000
	var free, rationed float64
	eventually(t, "the greedy reader takes far more than a ration", func() bool { free = second(func() {}); return free > 2*ration })
	eventually(t, "it is rationed once another complains", func() bool {
		rationed = second(func() {
			crowded.do(func() { crowded.write(holder.Addr, little.pull(2, report{arrived: little.pulls, lost: little.pulls})) })
		})
		return rationed < 1.2*ration
	})
	t.Logf("datagrams a second: %.0f, and then %.0f", free, rationed)
}

// A node that is busy with forgeries makes every caller prove its address first, which costs a round trip.
func TestAStrangersFloodCostsMembersNothing(t *testing.T) {
	n := start(t, 3)
	target := contactOf(n.keepers[0])
	isChallenged := func(caller *rogue) bool {
		const challenge = 4
		caller.ping(target)
		return caller.hasHeard(func(d datagram) bool { return d.bytes[0]&0xf == challenge })
	}
	eventually(t, "the node has got over its start", func() bool { return !isChallenged(n.addRogue(reader)) })

	var ports []*socket
	for range 100 {
		ports = append(ports, listen(t))
	}
	for range 10 {
		// The stranger has overheard a hello, and changes its signature.
		caller, overheard := n.addRogue(reader), n.addRogue(reader).prepare(mux.Overlay, target, pose{}.gossip(gossip.Shuffle, nil))
		for i := range 250 {
			forged, port := bytes.Clone(overheard), ports[i%len(ports)]
			forged[len(forged)-40] += byte(1 + i)
			port.do(func() { port.write(target.Addr, forged) })
		}
		if isChallenged(caller) {
			t.Fatal("a member had to call twice")
		}
	}
}

func TestAMembersFloodOfHellosIsMostlyDropped(t *testing.T) {
	n := start(t, 3)
	target, flooder := contactOf(n.keepers[0]), n.addRogue(reader)
	const welcome, eachSecond = 1, 256
	welcomes := func() (count int) {
		flooder.do(func() {
			for _, d := range flooder.heard {
				if d.bytes[0]&0xf == welcome {
					count++
				}
			}
		})
		return count
	}
	// It takes no welcome, so each of its messages goes in a hello with a true signature.
	flooder.do(func() { flooder.handle = nil })
	hello := func() { flooder.send(mux.Overlay, target, pose{}.gossip(gossip.Shuffle, nil)) }
	eventually(t, "the node has got over its start", func() bool { hello(); return welcomes() > 0 })

	began := time.Now()
	var flooding sync.WaitGroup
	flooding.Go(func() {
		for range 40_000 {
			hello()
		}
	})
	var waits []time.Duration
	for range 10 {
		caller, called := n.addRogue(reader), time.Now()
		caller.ping(target)
		waits = append(waits, time.Since(called).Round(time.Millisecond))
	}
	flooding.Wait()
	got, seconds := welcomes(), int(time.Since(began).Seconds())+2
	if t.Logf("%d welcomes in %v, and others' first contacts took %v", got, time.Since(began), waits); got > eachSecond*seconds {
		t.Error("the node spent its time on one member's hellos")
	}
}
