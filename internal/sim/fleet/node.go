package fleet

import (
	"fmt"
	"math/rand/v2"
	"net/netip"

	"driftwood/internal/link"
	"driftwood/internal/link/fake"
	"driftwood/internal/mux"
	"driftwood/internal/overlay"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/sim/engine"
)

// Node is a machine with a credential. It runs a real node's link, mux and overlay, with no storage.
type Node struct {
	ID      ring.ID
	Role    peer.Role // what it starts with
	Host    *engine.Host
	Overlay *overlay.Overlay // nil unless it is running or asleep

	mux   *mux.Mux
	stint *stint // nil unless it is running
}

// stint is a time for which a node ran, as the judge of lookups needs it.
type stint struct {
	id                  ring.ID
	began, ready, ended peer.Time // peer.Never until they happen
}

// Running reports whether the node is neither dead nor asleep.
func (n *Node) Running() bool { return n.stint != nil }

// Dialable reports whether the node ought to be on the ring.
func (n *Node) Dialable() bool { return n.Host.Firewall == nil }

// Began is when a running node started or woke.
func (n *Node) Began() peer.Time { return n.stint.began }

// ReadyAt is when a running node became ready, or peer.Never.
func (n *Node) ReadyAt() peer.Time { return n.stint.ready }

// Maintenance is all the IP bytes that the machine has sent and received, other than lookups' messages.
func (n *Node) Maintenance() uint64 { return n.Host.Bytes - n.Overlay.Traffic().Lookups }

// Info describes the node truly.
func (n *Node) Info() peer.Info {
	return peer.Info{Contact: peer.Contact{ID: n.ID, Addr: n.Host.Addr()}, Campus: peer.CampusOf(n.campus()), Role: n.Role}
}

// Spend charges the node's ceiling, as its storage would.
func (n *Node) Spend(now peer.Time, bytes int) { n.mux.Ceiling.Charge(now, bytes) }

func (n *Node) campus() string { return fmt.Sprint("campus-", n.Host.Campus) }

func (n *Node) boot(f *Fleet, config overlay.Config) {
	now, seed := f.Now(), f.Rand.Uint64()
	n.Host.Bytes = 0
	linkConfig := fake.Config(n.ID, n.campus(), seed)
	linkConfig.Addresses, linkConfig.Trusted = []netip.AddrPort{n.Host.Addr()}, config.Join
	l := link.New(now, linkConfig)
	config.Owns = l.Owns
	n.mux = mux.New(l, func(to netip.AddrPort, datagram []byte) {
		n.Host.Send(to, datagram)
	})
	config.ID, config.Campus, config.Role = n.ID, n.Info().Campus, n.Role
	config.Listen = netip.AddrPortFrom(netip.IPv4Unspecified(), engine.Port) // so it must learn its address
	config.Rand = rand.New(rand.NewPCG(seed, uint64(n.ID)))
	config.Ceiling, config.Peers = n.mux.Ceiling, new(rpc.Peers)
	config.Sender, config.Lookups = muffled{n.mux.Sender(mux.Overlay), f}, n.mux.Sender(mux.Lookups)
	config.SendProbe = func(to netip.AddrPort, datagram []byte) { n.Host.SendFromSpare(to, datagram) }
	config.SendTap = func(to netip.AddrPort, datagram []byte) { n.Host.Send(to, datagram) }
	n.Overlay = overlay.New(now, config)
	n.mux.Attach(mux.Overlay, n.Overlay)
	n.mux.Attach(mux.Lookups, n.Overlay.Router())
}

// muffled is a node's gossip, less what the fleet has muted.
type muffled struct {
	peer.Sender
	fleet *Fleet
}

func (m muffled) Send(now peer.Time, to peer.Contact, message []byte) int {
	if m.fleet.Mute != nil && m.fleet.Mute(gossip.Kind(message[0])) {
		return 0
	}
	return m.Sender.Send(now, to, message)
}

// program is a node as its host sees it.
type program Node

func (p *program) Receive(now peer.Time, from netip.AddrPort, datagram []byte) {
	if overlay.IsProbe(datagram) {
		p.Overlay.ReceiveProbe(now, datagram)
	} else if overlay.IsTap(datagram) {
		p.Overlay.ReceiveTap(now, from, datagram)
	} else {
		p.mux.Receive(now, from, datagram)
	}
	p.noteReady(now)
}

func (p *program) Tick(now peer.Time) {
	p.mux.Tick(now)
	p.noteReady(now)
}

func (p *program) Deadline() peer.Time { return p.mux.Deadline() }

func (p *program) noteReady(now peer.Time) {
	if p.stint.ready == peer.Never && p.Overlay.Ready() {
		p.stint.ready = now
	}
}
