package overlay_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/overlay"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/sim/engine"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

type senderFunc func(to peer.Contact, message []byte)

func (f senderFunc) Send(_ peer.Time, to peer.Contact, message []byte) int {
	f(to, message)
	return len(message)
}

func TestALiarNeitherFillsViewsNorEvicts(t *testing.T) {
	w := grown(t, 60, 1, 0)
	victim, liar := w.Running()[10], w.Running()[11]
	port := gossip.Port{Standing: gossip.Member, Self: liar.Info(), Rand: w.Rand}
	port.Sender = senderFunc(func(_ peer.Contact, message []byte) {
		victim.Overlay.Receive(w.Now(), peer.Identity{Contact: port.Self.Contact, Campus: port.Self.Campus, MayStore: true}, message)
		victim.Host.Poke()
	})
	nowhere := w.AddHost(0).Addr()
	inventions := func(count int) (list []gossip.Descriptor) {
		for range count {
			contact := peer.Contact{ID: victim.ID + ring.ID(w.Rand.Int64N(1<<20)-1<<19), Addr: nowhere}
			list = append(list, gossip.Descriptor{Info: peer.Info{Contact: contact, Role: peer.Role{Keeper: true}}, Heard: w.Now()})
		}
		return list
	}
	wholeRing := []byte{0, 0, 0, 0, 255, 255, 255, 255}
	lie := func() {
		to := victim.Info().Contact
		port.Send(w.Now(), to, gossip.Shuffle, func(m *wire.Writer) { gossip.WriteDescriptors(m, w.Now(), inventions(5)) })
		for _, kind := range []gossip.Kind{gossip.Ring, gossip.Keeper} {
			port.Send(w.Now(), to, kind, func(m *wire.Writer) { m.Raw(wholeRing); m.Raw(wholeRing) }) // there is nobody at all
		}
		for _, kind := range []gossip.Kind{gossip.RingReply, gossip.KeeperReply, gossip.FingerReply} {
			port.Send(w.Now(), to, kind, func(m *wire.Writer) {
				m.U8(0)
				gossip.WriteDescriptors(m, w.Now(), inventions(16))
			})
		}
	}
	mostInvented := 0
	unharmed := func() bool {
		lie()
		invented := 0
		for _, sample := range victim.Overlay.Status().Samples {
			if sample.Addr == nowhere {
				invented++
			}
		}
		mostInvented = max(mostInvented, invented)
		return w.right()
	}
	// The liar's share may at first be full of true samples, which it gave as the fleet grew.
	for i := 0; i < 10 && mostInvented == 0; i++ {
		w.throughout(20*time.Second, "the ring and the keepers are right", unharmed)
	}
	// The liar has a share of six, and honest peers may hand back some that they got from the victim.
	if mostInvented == 0 || mostInvented > 12 {
		t.Errorf("up to %d of the victim's 24 samples were invented", mostInvented)
	}
	newcomer := w.NewMember()
	newcomer.ID = victim.ID + 1<<30
	w.join(newcomer)
	w.within(2*time.Second, "a true neighbour still gets in", func() bool { lie(); return w.ringRight() })
}

// bare is a fleet with no link, loss or delay, on IPv6 and with advertised addresses: its messages are the largest.
type bare struct {
	now           peer.Time
	nodes         []*overlay.Overlay
	queue         []func()
	longestLookup int
	onSend        func(message []byte)
}

func bareAddr(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0: 0x20, 1: 1, 15: byte(i)}), 7471)
}

func newBare(nodes int, onSend func([]byte)) *bare {
	b, random := &bare{onSend: onSend}, rand.New(rand.NewPCG(1, 2))
	for i := range nodes {
		self := peer.Contact{ID: ring.ID(random.Uint64()), Addr: bareAddr(i)}
		at := func(addr netip.AddrPort, do func(*overlay.Overlay)) {
			if j := int(addr.Addr().As16()[15]); j < len(b.nodes) && addr == bareAddr(j) {
				b.queue = append(b.queue, func() { do(b.nodes[j]) })
			}
		}
		b.nodes = append(b.nodes, overlay.New(b.now, overlay.Config{
			ID: self.ID, Role: peer.Role{Keeper: i%4 != 1}, Advertise: self.Addr, Join: []netip.AddrPort{bareAddr(0)}, Rand: random,
			Ceiling: new(upkeep.Ceiling), Peers: new(rpc.Peers),
			Lookups: senderFunc(func(to peer.Contact, message []byte) {
				b.longestLookup, message = max(b.longestLookup, len(message)), bytes.Clone(message)
				at(to.Addr, func(o *overlay.Overlay) {
					o.Router().Receive(b.now, peer.Identity{Contact: self, MayStore: true}, message)
				})
			}),
			Sender: senderFunc(func(to peer.Contact, message []byte) {
				b.onSend(message)
				message = bytes.Clone(message)
				at(to.Addr, func(o *overlay.Overlay) { o.Receive(b.now, peer.Identity{Contact: self, MayStore: true}, message) })
			}),
			SendTap: func(to netip.AddrPort, datagram []byte) {
				at(to, func(o *overlay.Overlay) { o.ReceiveTap(b.now, self.Addr, datagram) })
			},
			SendProbe: func(to netip.AddrPort, datagram []byte) {
				at(to, func(o *overlay.Overlay) { o.ReceiveProbe(b.now, datagram) })
			},
		}))
		b.run(beat)
	}
	for _, o := range b.nodes {
		o.Lookup(b.now, ring.ID(random.Uint64()), true, func(peer.Time, peer.Found) {})
	}
	b.nodes[0].SetRole(b.now, peer.Role{Keeper: true, Stable: true})
	b.run(7 * time.Second)
	return b
}

func (b *bare) run(d time.Duration) {
	for range d / beat {
		b.now += beat
		for _, o := range b.nodes {
			o.Tick(b.now)
			o.Router().Tick(b.now)
		}
		b.deliver()
	}
}

func (b *bare) deliver() {
	for ; len(b.queue) > 0; b.queue = b.queue[1:] {
		b.queue[0]()
	}
}

func TestTheLargestMessagesFit(t *testing.T) {
	largest := map[gossip.Kind]int{}
	b := newBare(80, func(message []byte) {
		largest[gossip.Kind(message[0])] = max(largest[gossip.Kind(message[0])], len(message))
	})
	const keeperOnIPv6 = 31
	if b.longestLookup < 24*keeperOnIPv6 || b.longestLookup >= peer.MaxMessage || largest[gossip.CopyReply] < 27*keeperOnIPv6 {
		t.Errorf("no full window or copy was sent: %v", largest)
	}
	for kind, size := range largest {
		if size > peer.MaxMessage {
			t.Errorf("a message of kind %d had %d bytes", kind, size)
		}
	}
}

// FuzzReceive gives any bytes, as a member's message and as a probe, to a keeper and to a node that is none.
// Once that member falls silent, the ring must be as it was.
func FuzzReceive(f *testing.F) {
	const nodes = 4
	seeded := map[[2]int]bool{}
	newBare(nodes, func(message []byte) {
		if shape := [2]int{int(message[0]), len(message) / 64}; !seeded[shape] {
			seeded[shape] = true
			f.Add(bytes.Clone(message))
		}
	})
	f.Fuzz(func(t *testing.T, message []byte) {
		b := newBare(nodes, func(sent []byte) {
			if len(sent) > peer.MaxMessage {
				t.Fatalf("sent %d bytes", len(sent))
			}
		})
		var successors []ring.ID
		for _, o := range b.nodes {
			successors = append(successors, o.Successor())
		}
		for _, o := range b.nodes[:2] {
			o.Receive(b.now, peer.Identity{Contact: peer.Contact{ID: o.Self().ID + 1, Addr: bareAddr(99)}, MayStore: true}, message)
			o.ReceiveProbe(b.now, message)
			o.ReceiveTap(b.now, bareAddr(99), message)
		}
		b.run(10 * time.Second)
		for i, o := range b.nodes {
			if s := o.Status(); !s.Ready || s.Guest || s.Successors[0].ID != successors[i] {
				t.Fatalf("node %d is left as %+v", i, s)
			}
		}
	})
}

// The liar names ever new neighbours and keepers, all at its victim's address.
func TestInventedPeersAreSoonNoLongerAsked(t *testing.T) {
	for _, keeperShare := range []float64{0, 1} {
		t.Run(fmt.Sprint("keepers ", keeperShare), func(t *testing.T) {
			w := grown(t, 60, keeperShare, 0)
			tool, liar, victim := w.Running()[10], w.Running()[40], w.AddHost(0)
			asked := 0
			w.Blocked = func(from, to *engine.Host) bool {
				if from == tool.Host && to == victim {
					asked++
				}
				return false
			}
			port := gossip.Port{Standing: gossip.Member, Self: liar.Info(), Rand: w.Rand}
			port.Sender = senderFunc(func(_ peer.Contact, message []byte) {
				tool.Overlay.Receive(w.Now(), peer.Identity{Contact: port.Self.Contact, Campus: port.Self.Campus}, message)
				tool.Host.Poke()
			})
			lie := func() bool {
				var list []gossip.Descriptor
				for range 16 {
					contact := peer.Contact{ID: tool.ID + ring.ID(w.Rand.Int64N(1<<20)), Addr: victim.Addr()}
					list = append(list, gossip.Descriptor{Info: peer.Info{Contact: contact, Role: peer.Role{Keeper: true}}, Heard: w.Now()})
				}
				port.Send(w.Now(), tool.Info().Contact, gossip.RingReply, func(m *wire.Writer) {
					m.U8(0)
					gossip.WriteDescriptors(m, w.Now(), list)
				})
				return w.ringRight()
			}
			w.throughout(30*time.Second, "the ring is right", lie)
			atFirst := asked
			w.throughout(2*time.Minute, "the ring is right", lie)
			if t.Logf("%d asks in 30 s, and then %d in 120", atFirst, asked-atFirst); atFirst == 0 || asked-atFirst > 120 {
				t.Error("the victim gets more than one datagram a second")
			}
		})
	}
}

func TestAStrangersTapsDrawNoMoreThanTheyAreAndTakeLittleRoom(t *testing.T) {
	ceiling, returned := new(upkeep.Ceiling), 0
	o := overlay.New(0, overlay.Config{
		ID: 1, Rand: rand.New(rand.NewPCG(1, 2)), Ceiling: ceiling, Peers: new(rpc.Peers),
		SendTap: func(_ netip.AddrPort, datagram []byte) { returned += len(datagram) },
	})
	const taps, tap = 10_000, "\x7cabcd\x01"
	for range taps {
		o.ReceiveTap(0, bareAddr(9), []byte(tap))
		o.ReceiveTap(0, bareAddr(9), []byte("\x7babcd\x01"))
	}
	if returned != taps*len(tap) || ceiling.Total() > 6000 {
		t.Errorf("it has returned %d bytes, and charged %d", returned, ceiling.Total())
	}
}
