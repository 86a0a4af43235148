package pull

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/shift"
	"driftwood/internal/traffic"
	"driftwood/internal/uplink"
)

const (
	ms     = time.Millisecond
	laptop = 100e6 // bits a second
	lab    = 1000e6
)

// content is the start of every body.
var content = func() []byte {
	b := make([]byte, blob.MaxSize)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// A network joins simulated nodes in a star, under a simulated clock.
type network struct {
	now    peer.Time
	events events
	order  int
	random *rand.Rand
	nodes  map[netip.AddrPort]*node
	loss   float64
	jitter time.Duration // the most, each way
	// reorders lets the jitter change the order of packets.
	reorders bool
	// tamper, if set, sees each datagram and says how many copies of it go on.
	tamper func(from, to *node, datagram []byte) int
	bytes  int
	sealed [MaxBatch * peer.MaxDatagram]byte
}

func newNetwork(seed uint64) *network {
	return &network{random: rand.New(rand.NewPCG(shift.Seed(seed), 0)), nodes: map[netip.AddrPort]*node{}, jitter: ms / 2}
}

func (n *network) after(d time.Duration, do func()) {
	n.order++
	n.events.push(event{n.now + max(d, 0), n.order, do})
}

func (n *network) runUntil(done func() bool) {
	for len(n.events) > 0 && !done() {
		e := n.events.pop()
		n.now = e.at
		e.do()
	}
}

func (n *network) runFor(d time.Duration) {
	over := false
	n.after(d, func() { over = true })
	n.runUntil(func() bool { return over })
}

// A queue is a drop-tail buffer in front of a rate.
type queue struct {
	rate    float64
	polices bool // it is a token bucket of that depth instead, and delays nothing
	depth   time.Duration
	emptyAt peer.Time
	drops   int
	passed  int // bytes
	longest time.Duration
}

func (q *queue) pass(n *network, size int, then func()) {
	wait := max(q.emptyAt-n.now, 0)
	if wait > q.depth {
		q.drops++
		return
	}
	q.longest, q.passed = max(q.longest, wait), q.passed+size
	q.emptyAt = n.now + wait + wireTime(size, q.rate)
	if q.polices {
		n.after(0, then)
	} else {
		n.after(q.emptyAt-n.now, then)
	}
}

// wait is how long a packet would queue.
func (q *queue) wait(now peer.Time) time.Duration {
	if q.polices {
		return 0
	}
	return max(q.emptyAt-now, 0)
}

func wireTime(size int, rate float64) time.Duration {
	return time.Duration(float64(size) * 8 / rate * float64(time.Second))
}

type node struct {
	*network
	addr     netip.AddrPort
	rtt      time.Duration // to the middle of the star
	up, down queue
	site     *campus // nil if it has no trunk to share
	arrival  map[*node]peer.Time
	reader   *Reader
	server   *Server
	timer    peer.Time
	gone     bool
	readOnly bool
	claims   uplink.Lab
	gossips  bool          // and so knows how far each campus is
	diskTime time.Duration // for each batch
	diskBad  bool
	opensAt  peer.Time // before which it is reading and checking the body

	starved              time.Duration // the mean wait for a core, which the process then has for a millisecond
	wakesAt, runsUntil   peer.Time
	naps, napping, heard bool
}

func (n *network) add(rate float64, rtt time.Duration) *node {
	addr := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(len(n.nodes)+1))
	link := queue{rate: rate, depth: 50 * ms}
	h := &node{network: n, addr: addr, rtt: rtt, up: link, down: link, arrival: map[*node]peer.Time{}, timer: peer.Never}
	h.reader = NewReader(h.Send, 0)
	h.server = NewServer(h, rand.NewChaCha8([32]byte{byte(len(n.nodes))}), 0)
	h.reader.Locate(rate >= lab)
	h.server.Locate(onSite, rate >= lab)
	n.nodes[addr] = h
	return h
}

// warm adds a node that has learnt its link's rate both ways.
func (n *network) warm(rate float64, rtt time.Duration) *node {
	h, partner := n.add(rate, 0), n.add(lab, ms)
	for _, pair := range [][2]*node{{h, partner}, {partner, h}} {
		pair[0].get(int(rate/25), pair[1]).wait()
		n.runFor(time.Second)
	}
	h.rtt, h.up.drops, h.up.longest, h.down.drops, h.down.longest, n.bytes = rtt, 0, 0, 0, 0, 0
	return h
}

const onSite = 1000

// campusID puts all nodes of one distance on one campus, but for those behind a trunk.
func (h *node) campusID() peer.Campus {
	if h.site != nil {
		return h.site.id
	}
	return peer.Campus(h.rtt / ms)
}

// distance is the round trip to another node, without queues.
func (h *node) distance(to *node) time.Duration {
	rtt := h.rtt + to.rtt
	if h.site != nil && to.site != nil && h.site != to.site {
		rtt += h.site.rtt + to.site.rtt
	}
	return rtt
}

// offerTime is the round trip of a call to another node.
func (h *node) offerTime(from *node) time.Duration {
	rtt := h.distance(from) + ms + h.down.wait(h.now)
	if h.site != nil && h.site != from.site {
		rtt += h.site.trunk.wait(h.now)
	}
	return rtt
}

func (h *node) usualTime(from *node) time.Duration {
	if !h.gossips {
		return 0
	}
	return h.distance(from) + 2*ms
}

func (h *node) contact() peer.Identity {
	return peer.Identity{Campus: h.campusID(), Contact: peer.Contact{ID: ring.ID(h.addr.Port()), Addr: h.addr}, MayStore: !h.readOnly}
}

func (h *node) Send(addr netip.AddrPort, datagram []byte) {
	to, copies := h.nodes[addr], 1
	datagram = bytes.Clone(datagram)
	if h.tamper != nil {
		copies = h.tamper(h, to, datagram)
	}
	for range copies {
		h.carry(to, len(datagram)+ipHeader, func() { to.receive(datagram) })
	}
}

// carry takes a packet through the queues of both ends and of their campuses, with a little jitter.
func (h *node) carry(to *node, size int, deliver func()) {
	if h.gone {
		return
	}
	travel := func() {
		if h.bytes += size; h.random.Float64() < h.loss {
			return
		}
		if h.reorders {
			delete(h.arrival, to)
		}
		h.arrival[to] = max(h.arrival[to], h.now+h.distance(to)/2+time.Duration(h.random.Int64N(int64(h.jitter))))
		h.after(h.arrival[to]-h.now, func() {
			enter := func() { to.down.pass(h.network, size, deliver) }
			if to.site != nil && to.site != h.site {
				to.site.trunk.pass(h.network, size, enter)
			} else {
				enter()
			}
		})
	}
	if h.site != nil && h.site != to.site && h.site.out != nil {
		h.up.pass(h.network, size, func() { h.site.out.pass(h.network, size, travel) })
	} else {
		h.up.pass(h.network, size, travel)
	}
}

func (h *node) receive(datagram []byte) {
	arrived := h.now
	if h.naps && h.wakesAt <= h.now && !h.napping {
		h.napping = true
		h.after(0, h.nap)
	}
	h.heard = true
	h.schedule(func() {
		if IsPull(datagram) {
			h.server.Receive(h.now, h.now-arrived, datagram)
		} else {
			h.reader.Receive(h.now, h.now-arrived, datagram, len(datagram))
		}
		h.arm()
	})
}

// nap leaves the socket alone for as long as the reader allows, and until the next timer, as package datagram does while a body streams.
func (h *node) nap() {
	if h.napping = h.heard; h.napping {
		h.heard, h.wakesAt = false, h.now+h.reader.Rest(h.now)
		if h.wakesAt > h.now {
			h.wakesAt += time.Duration(h.random.Int64N(int64(ms)))
		}
		h.after(h.wakesAt-h.now, func() { h.after(0, h.nap) })
	}
}

// schedule runs a step of the node's process once that has a core.
func (h *node) schedule(step func()) {
	if h.now > h.runsUntil && h.starved > 0 {
		h.wakesAt = h.now + time.Duration(h.random.ExpFloat64()*float64(h.starved))
		h.runsUntil = h.wakesAt + ms
	}
	h.after(h.wakesAt-h.now, step)
}

// arm sets a timer that fires up to a millisecond late, as real ones do.
func (h *node) arm() {
	at := min(h.reader.Deadline(), h.server.Deadline())
	if at >= h.timer {
		return
	}
	h.timer = at
	tick := func() {
		if h.timer != at {
			return
		}
		if h.timer = peer.Never; h.reader.Deadline() <= h.now {
			h.reader.Tick(h.now)
		}
		h.server.Tick(h.now)
		h.arm()
	}
	h.after(at-h.now+time.Duration(h.random.Int64N(int64(ms))), func() { h.schedule(tick) })
}

func (h *node) Transmit(u *Upload, batch Batch) {
	h.after(max(h.diskTime, h.opensAt-h.now), func() {
		defer h.arm()
		if h.diskBad {
			h.server.Fail(u)
			return
		}
		for rest := u.Seal(h.now, &h.sealed, batch, content[batch.Offset:][:batch.Size]); len(rest) > 0; {
			size := min(len(rest), peer.MaxDatagram)
			h.Send(batch.To, rest[:size])
			rest = rest[size:]
		}
		h.server.Sent(h.now, u)
	})
}

func (h *node) End(*Upload) {}

// A transfer is a fetch and its caller, who checks every byte.
type transfer struct {
	*Fetch
	at     *node
	got    int
	most   int64 // that its first source had sent, which a failure takes back
	paused bool
	grew   func() // may be nil
	ended  func() // and so may this
	over   bool
	took   time.Duration
}

func (h *node) get(size int, sources ...*node) *transfer {
	return h.start(size, traffic.Client, sources...)
}

func (h *node) start(size int, class traffic.Class, sources ...*node) *transfer {
	t := &transfer{at: h}
	t.Fetch = h.reader.Start(h.now, int64(size), class, func() { h.after(0, t.drain) })
	t.add(sources...)
	return t
}

func (t *transfer) add(sources ...*node) {
	h := t.at
	for _, s := range sources {
		h.reader.AddSource(h.now, t.Fetch, h.offerOf(s, t.size, h.offerTime(s)))
	}
	h.reader.Tick(h.now)
	h.arm()
}

func (h *node) offerOf(s *node, size int64, rtt time.Duration) Source {
	if h.site != s.site {
		h.wake()
		s.wake()
	}
	return Source{
		ID: s.contact().ID, Addr: s.addr, Ticket: s.server.Grant(h.now, blob.Key{}, size, h.contact()),
		RTT: rtt, UsualRTT: h.usualTime(s), Campus: s.campusID(), Near: h.site != nil && h.site == s.site,
	}
}

func (t *transfer) drain() {
	if t.over || t.paused {
		return
	}
	for block := t.Take(); block != nil; block = t.Take() {
		if !bytes.HasPrefix(content[t.got:], block.Bytes()) {
			panic("wrong bytes were delivered")
		}
		t.got += len(block.Bytes())
		block.Release()
		if t.grew != nil {
			t.grew()
		}
	}
	if t.whole() || t.Stalled() {
		t.over, t.took = true, t.at.now-t.began
		t.at.reader.Stop(t.at.now, t.Fetch)
		if t.ended != nil {
			t.ended()
		}
	}
}

func (t *transfer) whole() bool { return int64(t.got) == t.size }

func (t *transfer) wait() *transfer {
	t.at.runUntil(func() bool { return t.over })
	return t
}
