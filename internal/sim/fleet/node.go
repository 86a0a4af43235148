package fleet

import (
	"fmt"
	"math/rand/v2"
	"net/netip"

	"driftwood/internal/core"
	"driftwood/internal/link/fake"
	"driftwood/internal/mux"
	"driftwood/internal/overlay"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/engine"
)

// Node is a machine with a credential. It runs a real node's core, with no storage.
type Node struct {
	ID      ring.ID
	Role    peer.Role // what it starts with
	Host    *engine.Host
	Overlay *overlay.Overlay // nil unless it is running or asleep

	core  *core.Node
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
func (n *Node) Spend(now peer.Time, bytes int) { n.core.Mux.Ceiling.Charge(now, bytes) }

func (n *Node) campus() string { return fmt.Sprint("campus-", n.Host.Campus) }

func (n *Node) boot(f *Fleet, config overlay.Config) {
	now, seed := f.Now(), f.Rand.Uint64()
	n.Host.Bytes = 0
	linkConfig := fake.Config(n.ID, n.campus(), seed)
	linkConfig.Addresses = []netip.AddrPort{n.Host.Addr()}
	config.Role = n.Role
	config.Listen = netip.AddrPortFrom(netip.IPv4Unspecified(), engine.Port) // so it must learn its address
	config.SendProbe = func(to netip.AddrPort, datagram []byte) { n.Host.SendFromSpare(to, datagram) }
	n.core = core.New(now, core.Config{
		Link: linkConfig, Overlay: config, Outgoing: f.muffle,
		Send:    func(to netip.AddrPort, datagram []byte) { n.Host.Send(to, datagram) },
		NewRand: func() *rand.Rand { return rand.New(rand.NewPCG(seed, uint64(n.ID))) },
	})
	n.Overlay = n.core.Overlay
}

func (f *Fleet) muffle(id mux.LayerID, sender peer.Sender) peer.Sender {
	if id == mux.Overlay {
		return muffled{sender, f}
	}
	return sender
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
	p.core.Receive(now, from, datagram)
	p.noteReady(now)
}

func (p *program) Tick(now peer.Time) {
	p.core.Tick(now)
	p.noteReady(now)
}

func (p *program) Deadline() peer.Time { return p.core.Deadline() }

func (p *program) noteReady(now peer.Time) {
	if p.stint.ready == peer.Never && p.Overlay.Ready() {
		p.stint.ready = now
	}
}
