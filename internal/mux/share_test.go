package mux

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/link"
	"driftwood/internal/link/fake"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/upkeep"
)

// server is a layer that counts whom it hears, and then does some work.
type server struct {
	recorder
	heard map[ring.ID]int
	work  func(now peer.Time, from peer.Identity)
}

func (s *server) Receive(now peer.Time, from peer.Identity, _ []byte) {
	s.heard[from.ID]++
	s.work(now, from)
}

const greedy = ring.ID(2)

// crowd has one reader send a message in every step of a minute, and a new reader in every hundredth.
// It checks that all of those others are heard, and returns how often the first was.
func crowd(t *testing.T, m *Mux, id LayerID, step time.Duration, work func(peer.Time, peer.Identity)) int {
	s := &server{heard: map[ring.ID]int{}, work: work}
	m.Attach(id, s)
	for i := range int(time.Minute / step) {
		say := func(from ring.ID) {
			contact := peer.Contact{ID: from, Addr: netip.MustParseAddrPort("10.0.0.1:1")}
			port{m}.Deliver(time.Duration(i)*step, peer.Identity{Contact: contact, Cost: 60}, []byte{byte(id), 0})
		}
		if say(greedy); i%100 == 0 {
			if say(ring.ID(100 + i)); s.heard[ring.ID(100+i)] == 0 {
				t.Fatalf("step %d: a modest reader was not heard", i)
			}
		}
	}
	return s.heard[greedy]
}

func newMux() *Mux {
	return New(link.New(0, fake.Config(1, "north", 0)), func(netip.AddrPort, []byte) {})
}

func TestAReadersGossipCannotUseUpTheCeiling(t *testing.T) {
	m := newMux()
	crowd(t, m, Overlay, 10*time.Millisecond, func(now peer.Time, _ peer.Identity) {
		if m.Ceiling.Charge(now, 300); !m.Ceiling.Fits(now, upkeep.Routine, 1000) {
			t.Fatalf("after %v there is no room for the least urgent work", now)
		}
	})
}

func TestAReadersStorageFramesCannotUseUpTheCeiling(t *testing.T) {
	m := newMux()
	crowd(t, m, Storage, 10*time.Millisecond, func(now peer.Time, _ peer.Identity) {
		if m.Ceiling.Charge(now, 300); !m.Ceiling.Fits(now, upkeep.Absence, 1000) {
			t.Fatalf("after %v there is no room for reports", now)
		}
	})
}

func TestAReaderMayGossipFreelyWhileThereIsRoom(t *testing.T) {
	m := newMux()
	if heard := crowd(t, m, Overlay, 100*time.Millisecond, func(now peer.Time, _ peer.Identity) { m.Ceiling.Charge(now, 200) }); heard != 600 {
		t.Errorf("%d of its 600 messages were heard", heard)
	}
}

func TestAReaderCannotFillTheUplinkWithReplies(t *testing.T) {
	const reply = 20_000
	m := newMux()
	heard := crowd(t, m, Storage, time.Millisecond, func(peer.Time, peer.Identity) { m.meters[Storage].Sent += reply })
	if rate := heard * reply / 60; rate > replyShare.rate*11/10 || rate < replyShare.rate {
		t.Errorf("it drew %d bytes a second", rate)
	}
}

// hollow is a message that a hollowSuite seals as if it were empty.
var hollow = []byte("nothing")

type hollowSuite struct{ fake.Suite }

func (s hollowSuite) Seal(dst []byte, key link.Key, nonce link.Nonce, message []byte) []byte {
	if bytes.HasSuffix(message, hollow) {
		message = nil
	}
	return s.Suite.Seal(dst, key, nonce, message)
}

// The link counts empty datagrams with the next message of their session.
func TestAReaderCannotSaveUpACostWithEmptyDatagrams(t *testing.T) {
	addr, config := netip.MustParseAddrPort("10.0.0.1:1"), fake.Config(greedy, "north", 0)
	config.Credential, config.Suite = fake.Credential(greedy, member.Terms{Campus: "north"}), hollowSuite{}
	var asks, answers [][]byte
	reader := New(link.New(0, config), func(_ netip.AddrPort, d []byte) { asks = append(asks, bytes.Clone(d)) })
	m := New(link.New(0, fake.Config(1, "north", 0)), func(_ netip.AddrPort, d []byte) { answers = append(answers, bytes.Clone(d)) })
	s := &server{heard: map[ring.ID]int{}, work: func(now peer.Time, from peer.Identity) { m.Ceiling.Charge(now, from.Cost) }}
	m.Attach(Overlay, s)
	for i := range 3*5400 + 1 {
		now, message := time.Minute+time.Duration(i)*10*time.Millisecond, hollow
		if i%5400 == 0 {
			message = []byte("a word")
		}
		reader.Sender(Overlay).Send(now, peer.Contact{ID: 1, Addr: addr}, message)
		for _, d := range asks {
			m.Receive(now, addr, d)
		}
		asks = nil
		for _, d := range answers {
			reader.Receive(now, addr, d)
		}
		if answers = nil; !m.Ceiling.Fits(now, upkeep.Absence, upkeep.MaxExchange) {
			t.Fatalf("after %d datagrams the ceiling has room for %d bytes", i, m.Ceiling.Room(now, upkeep.Ring))
		}
	}
	if s.heard[greedy] < 4 {
		t.Errorf("%d of its 4 words were heard", s.heard[greedy])
	}
}

func TestSixReadersCannotUseUpTheCeiling(t *testing.T) { gossipOf(t, 6) }

func TestHundredsOfReadersCannotUseUpTheCeiling(t *testing.T) { gossipOf(t, 300) }

// gossipOf has some readers gossip in turn for three minutes. A modest one must be heard all the while.
func gossipOf(t *testing.T, readers int) {
	const step, modest = 10 * time.Millisecond, ring.ID(1 << 20)
	m := newMux()
	s := &server{heard: map[ring.ID]int{}, work: func(now peer.Time, _ peer.Identity) { m.Ceiling.Charge(now, 300) }}
	m.Attach(Overlay, s)
	for i := range int(3 * time.Minute / step) {
		now, contact := time.Duration(i)*step, peer.Contact{ID: greedy + ring.ID(i%readers), Addr: netip.MustParseAddrPort("10.0.0.1:1")}
		if i%200 == 0 {
			contact.ID = modest
		}
		port{m}.Deliver(now, peer.Identity{Contact: contact, Cost: 60}, []byte{byte(Overlay), 0})
		if !m.Ceiling.Fits(now, upkeep.Routine, 1000) {
			t.Fatalf("after %v there is no room for the least urgent work", now)
		}
		if s.heard[modest] != i/200+1 {
			t.Fatalf("after %v a modest reader is not heard", now)
		}
	}
}

func TestHundredsOfReadersCannotFillTheUplinkWithReplies(t *testing.T) {
	const readers, reply, step = 300, 20_000, 100 * time.Microsecond
	m := newMux()
	s := &server{heard: map[ring.ID]int{}, work: func(_ peer.Time, from peer.Identity) {
		if from.ID >= greedy {
			m.meters[Storage].Sent += reply
		}
	}}
	m.Attach(Storage, s)
	say := func(now peer.Time, from ring.ID) {
		port{m}.Deliver(now, peer.Identity{Contact: peer.Contact{ID: from}, Cost: 60}, []byte{byte(Storage), 0})
	}
	for i := range int(20 * time.Second / step) {
		if say(time.Duration(i)*step, greedy+ring.ID(i%readers)); time.Duration(i)*step == 10*time.Second {
			m.meters[Storage].Sent = 0
		}
	}
	if rate := int(m.meters[Storage].Sent / 10); rate > 2*replyShares*replyShare.rate {
		t.Errorf("they drew %d bytes a second", rate)
	}
	if say(20*time.Second, greedy-2); s.heard[greedy-2] == 0 {
		t.Error("another reader is not heard")
	}
}

// A vote waits for a sync, and the answer to a lookup for other nodes.
func TestAReaderCannotFillTheUplinkWithRepliesThatComeLater(t *testing.T) {
	addr, config := netip.MustParseAddrPort("10.0.0.1:1"), fake.Config(greedy, "north", 0)
	config.Credential = fake.Credential(greedy, member.Terms{Campus: "north"})
	var alarms rpc.Alarms
	var now peer.Time
	var reader, m *Mux
	drawn := 0
	carry := func(to *Mux, d []byte) {
		d = bytes.Clone(d)
		alarms.Set(now+time.Millisecond, func(now peer.Time) { to.Receive(now, addr, d) })
	}
	reader = New(link.New(0, config), func(_ netip.AddrPort, d []byte) { carry(m, d) })
	m = New(link.New(0, fake.Config(1, "north", 0)), func(_ netip.AddrPort, d []byte) { drawn += len(d); carry(reader, d) })
	endpoint := func(of *Mux, id ring.ID) *rpc.Endpoint {
		e := rpc.NewEndpoint(rpc.Config{
			Self: peer.Identity{Contact: peer.Contact{ID: id}}, Sender: of.Sender(Storage), Alarms: &alarms, Peers: new(rpc.Peers), Ceiling: of.Ceiling,
		})
		of.Attach(Storage, &calls{Endpoint: e})
		return e
	}
	asker, callee := endpoint(reader, greedy), endpoint(m, 1)
	rpc.Handle(callee, rpc.Borrow, func(now peer.Time, _ peer.Identity, _ rpc.Raw, respond rpc.Respond) {
		alarms.Set(now+time.Millisecond, func(now peer.Time) { respond(now, make(rpc.Raw, 20_000)) })
	})
	const began, span = time.Minute, 2 * time.Second
	for now = began; now < began+span; now += time.Millisecond {
		alarms.Ring(now)
		rpc.Call(asker, now, peer.Contact{ID: 1, Addr: addr}, rpc.Borrow, rpc.Raw{}, func(peer.Time, rpc.Raw, rpc.Reply) {})
	}
	if share := replyShare.rate * int((span + replyShare.burst).Seconds()); drawn > share*11/10 || drawn < share/2 {
		t.Errorf("it drew %d bytes, and its share is %d", drawn, share)
	}
}

// calls is a layer of nothing but an endpoint.
type calls struct {
	*rpc.Endpoint
	server
}

func (c *calls) Receive(now peer.Time, from peer.Identity, message []byte) {
	c.Endpoint.Receive(now, from, message)
}

func TestAKeeperCannotUseUpTheCeiling(t *testing.T) {
	m := newMux()
	m.Attach(Storage, &server{heard: map[ring.ID]int{}, work: func(now peer.Time, _ peer.Identity) { m.Ceiling.Charge(now, 300) }})
	for now := peer.Time(0); now < time.Minute; now += 10 * time.Millisecond {
		port{m}.Deliver(now, peer.Identity{Contact: peer.Contact{ID: greedy}, MayStore: true, Cost: 60}, []byte{byte(Storage), 0})
		if !m.Ceiling.Fits(now, upkeep.Absence, 1000) {
			t.Fatalf("after %v there is no room for reports", now)
		}
	}
}
