// Package core is a node without its I/O: all the protocols, joined to each other and to the rules for a client's call.
// Package node runs it on sockets, a disk and a clock, and the simulators run it on seeded ones.
//
// As in a peer.Layer, calls are never concurrent, and each is told the time. A callback may come before its call returns.
package core

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/blob"
	"driftwood/internal/link"
	"driftwood/internal/member"
	"driftwood/internal/mux"
	"driftwood/internal/orders"
	"driftwood/internal/overlay"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/upkeep"
)

// Config joins a Node to its host. In the layers' own configurations, New fills in who the node is,
// and whatever one layer needs of another.
type Config struct {
	Link    link.Config
	Overlay overlay.Config
	// Storage is nil for a node that is only on the ring. Such a node has no orders, and takes no client's call.
	Storage *storage.Config
	// Authority is whose orders the node obeys, and Host does the part of that which takes I/O.
	Authority member.Network
	Host      Host

	// Spent is the last that Statement returned in an earlier run.
	Spent upkeep.Statement
	// Send must neither keep the datagram nor call the Node.
	Send func(to netip.AddrPort, datagram []byte)
	// Pongs is that of orders.Config.
	Pongs func() int64
	// NewRand is called once for each layer.
	NewRand func() *rand.Rand
	// Outgoing and Incoming, if set, put something between a layer and the link, to watch or to change its messages.
	Outgoing func(mux.LayerID, peer.Sender) peer.Sender
	Incoming func(mux.LayerID, peer.Layer) peer.Layer
}

// Node is one member's protocols. Make it with New, give Storage what the disk holds, call Start,
// and then give Orders what the disk holds.
type Node struct {
	Link    *link.Link
	Mux     *mux.Mux
	Overlay *overlay.Overlay
	Storage *storage.Node
	Orders  *orders.Gossip // nil before Start

	// Founded and Revoked say that the node has the order that founded the network, and one that expels it.
	Founded, Revoked bool

	config     Config
	peers      *rpc.Peers
	alarms     rpc.Alarms // of clients' calls
	searches   map[blob.Key]*search
	find       func(peer.Time, blob.Key, func(peer.Time, blobs.Got)) blobs.Pending // blobs.Service.Get
	silentFrom peer.Time                                                           // when the first search began that no lab has answered, or zero
	silentAt   peer.Time                                                           // when no lab was last seen to answer
	heardAt    peer.Time                                                           // when a datagram last came
	detours    detours
	taps       int64 // and answers to them, that came while it could not route
	writeOffs  member.WriteOffCount
}

// New joins the layers.
func New(now peer.Time, config Config) *Node {
	config.Link.Trusted = config.Overlay.Join
	n := &Node{config: config, Link: link.New(now, config.Link), peers: new(rpc.Peers)}
	n.Mux = mux.New(n.Link, config.Send)
	n.peers.Sessions, n.Mux.Detour = n.met, n.detour
	n.Mux.Ceiling.Resume(now, n.Link.Wall(now), config.Spent)
	credential := config.Link.Credential
	self := peer.Identity{
		Contact: peer.Contact{ID: credential.ID, Addr: cmp.Or(config.Overlay.Advertise, config.Overlay.Listen)},
		Campus:  peer.CampusOf(credential.Campus), CampusName: credential.Campus,
		MayPublish: credential.MayPublish, MayStore: credential.MayStore,
	}
	n.addOverlay(now, self, config.Overlay)
	if config.Storage != nil {
		n.addStorage(self, *config.Storage)
		n.Storage.Recall(now, config.Overlay.Remembered)
	}
	return n
}

func (n *Node) addOverlay(now peer.Time, self peer.Identity, c overlay.Config) {
	c.ID, c.Campus, c.MayStore, c.Owns, c.Tag = self.ID, self.Campus, self.MayStore, n.Link.Owns, n.Link.Tag
	c.Rand, c.Ceiling, c.Peers, c.IPv6 = n.config.NewRand(), n.Mux.Ceiling, n.peers, n.Link.IPv6
	c.Sender, c.Lookups, c.SendTap = n.sender(mux.Overlay), n.sender(mux.Lookups), n.config.Send
	c.Date = n.Link.Wall(now)
	c.Private = c.Private || n.config.Storage != nil && n.config.Storage.Private
	if n.config.Storage != nil {
		c.Young = func(id ring.ID) { n.Storage.Young(id) }
		c.Silent = func(id ring.ID) { n.Storage.Silent(id) }
	}
	n.Overlay = overlay.New(now, c)
	n.peers.Keeps = func() bool { return n.Overlay.Self().Keeper }
	n.Mux.Stray = n.Overlay.CountStray
	n.attach(mux.Overlay, overheard{n.Overlay, n})
	n.attach(mux.Lookups, n.Overlay.Router())
}

func (n *Node) addStorage(self peer.Identity, c storage.Config) {
	c.Self, c.Overlay, c.Wall = self, n.Overlay, n.Link.Wall
	c.Rand, c.Ceiling, c.Peers = n.config.NewRand(), n.Mux.Ceiling, n.peers
	c.Sender = n.sender(mux.Storage)
	c.InformedOf = func(now peer.Time, key blob.Key) bool {
		return n.Orders.MayOffer(now, key, n.Storage.Inventory.Has(key))
	}
	c.Briefed = func(now peer.Time) bool { return n.Orders != nil && n.Orders.Briefed(now) }
	n.Storage, n.searches = storage.New(c), map[blob.Key]*search{}
	n.Storage.Health.Warranted, n.Storage.Freeing.Authority = authority{n}.Warranted, authority{n}
	n.Storage.Blobs.Door.Searches = n.countSearches
	n.find, n.Storage.Campus.Get = n.Storage.Blobs.Get, n.getForCampus
}

// Start sets storage and the orders going. Storage hears nobody until the node has caught up with the orders.
func (n *Node) Start(now peer.Time, boot storage.Boot) {
	n.Storage.Start(now, boot)
	n.Storage.Inventory.LogStored()
	n.Orders = orders.New(now, orders.Config{
		Self: n.Link.Credential.ID, Network: n.config.Authority, Sender: n.sender(mux.Orders), Rand: n.config.NewRand(), Ceiling: n.Mux.Ceiling,
		Partner: n.Overlay.RandomMember, Acquaintances: n.Overlay.Acquaintances, Calling: n.calling,
		Signs: n.signs, Unread: n.Mux.NoteUnread, Founder: boot.Founding == keyindex.Founder,
		Keep: n.config.Host.KeepOrder, KeepSheet: n.config.Host.KeepSheet, Obey: n.obey,
	})
	n.attach(mux.Storage, n.Orders.Guard(n.Storage))
	n.attach(mux.Orders, n.Orders)
}

func (n *Node) sender(id mux.LayerID) peer.Sender {
	if n.config.Outgoing != nil {
		return n.config.Outgoing(id, n.Mux.Sender(id))
	}
	return n.Mux.Sender(id)
}

func (n *Node) attach(id mux.LayerID, layer peer.Layer) {
	if n.config.Incoming != nil {
		layer = n.config.Incoming(id, layer)
	}
	n.Mux.Attach(id, layer)
}

// NoteWait is told how long a datagram lay unread, which is how the node knows that it is overloaded.
func (n *Node) NoteWait(now peer.Time, datagram []byte, waited time.Duration) {
	n.Mux.Overdue = waited > admission.OverdueAfter
	if !link.IsHello(datagram) { // or a flood of them would have the node turn its clients away
		n.peers.NoteLag(now, waited)
	}
}

// Receive handles a datagram from anybody, and does not keep it.
func (n *Node) Receive(now peer.Time, from netip.AddrPort, datagram []byte) {
	if n.heardAt = now; n.peers.Unanswered(now) { // this may be the datagram that ends it
		n.silentAt = now
	}
	switch {
	case overlay.IsProbe(datagram):
		n.Mux.NoteDatagram(from, datagram)
		n.Overlay.ReceiveProbe(now, datagram)
	case overlay.IsTap(datagram):
		if !n.Overlay.Ready() {
			n.taps++
		}
		n.Overlay.ReceiveTap(now, from, datagram)
	default:
		n.detours.note(now, from)
		n.Mux.Receive(now, from, datagram)
	}
	if n.Orders != nil && !n.Overlay.Ready() { // it catches up while it joins, or its first client would wait for that
		n.Orders.Hasten(now)
	}
}

// Tick does what has fallen due.
func (n *Node) Tick(now peer.Time) {
	n.Mux.Tick(now)
	n.alarms.Ring(now)
}

// Deadline is when Tick must next be called. Any call into the node or a layer may move it.
func (n *Node) Deadline() peer.Time { return min(n.Mux.Deadline(), n.alarms.Next()) }

// Statement is for the host to call every few seconds, and to save for Config.Spent if it is news.
func (n *Node) Statement(now peer.Time) (spent upkeep.Statement, isNews bool) {
	return n.Mux.Ceiling.Statement(now, n.Link.Wall(now))
}

// SetJoin replaces the addresses that the operator has given.
func (n *Node) SetJoin(join []netip.AddrPort) {
	n.Link.Trusted = join
	n.Overlay.SetJoin(join)
}
