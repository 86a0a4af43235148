// Package fleet runs a network of overlay nodes in the simulator, does things to them, and knows the
// truth to check them against.
package fleet

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/overlay"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/engine"
	"driftwood/internal/sim/network"
	"driftwood/internal/sim/shift"
)

// Config describes a fleet.
type Config struct {
	Nodes       int
	Seed        uint64
	Network     network.Conditions
	Round       time.Duration // zero is the overlay's default
	KeeperShare float64       // of the nodes that can be dialled
	GuestShare  float64       // of all nodes
}

// Fleet is a set of simulated nodes. Its methods are for use between calls of Run.
type Fleet struct {
	Config
	*engine.Engine
	Rand *rand.Rand
	// Mute, if set, picks out the kinds of gossip that are never sent. It shows what a layer is needed for.
	Mute func(gossip.Kind) bool

	nodes  []*Node // the running ones, with some that have stopped since the last tidy
	tidy   bool
	stints []*stint // of dialable nodes
}

// New makes a fleet with no nodes.
func New(config Config) *Fleet {
	config.Round = cmp.Or(config.Round, overlay.DefaultRound)
	random := rand.New(rand.NewPCG(shift.Seed(config.Seed), 0xd21f7))
	return &Fleet{Config: config, Rand: random, Engine: engine.New(network.New(config.Network, random), config.Nodes, random.Uint64())}
}

// NewNode makes a node that has yet to start. It is a guest or a keeper by the fleet's odds.
func (f *Fleet) NewNode() *Node {
	n := f.NewMember()
	if f.Rand.Float64() < f.GuestShare {
		n.Host.Firewall, n.Role = &network.Firewall{}, peer.Role{}
	}
	return n
}

// NewMember is NewNode for one that can be dialled.
func (f *Fleet) NewMember() *Node {
	keeper := f.Rand.Float64() < f.KeeperShare
	return &Node{
		ID:   ring.ID(f.Rand.Uint64() | 1),
		Role: peer.Role{Keeper: keeper, Stable: keeper},
		Host: f.AddHost(f.Engine.Network.DrawCampus(f.Rand)),
	}
}

// Start starts a node afresh. With nobody to join or remember, it founds a ring.
func (f *Fleet) Start(n *Node, join []netip.AddrPort, remembered []peer.Info) {
	n.boot(f, overlay.Config{Join: join, Remembered: remembered, Round: f.Round})
	f.Wake(n)
}

// Restart starts a node again on what its last process has left on its disk.
func (f *Fleet) Restart(n *Node, join []netip.AddrPort, disk Disk) {
	n.boot(f, overlay.Config{Join: join, Remembered: disk.Members, Roster: disk.Roster, Round: f.Round})
	f.Wake(n)
}

// Disk is what a node's overlay saves.
type Disk struct {
	Members []peer.Info
	Roster  overlay.SavedRoster
}

// Save is what a running node would leave on its disk.
func (f *Fleet) Save(n *Node) Disk {
	return Disk{n.Overlay.Remember(), n.Overlay.SaveRoster(f.Now(), n.core.Link.Wall(f.Now()))}
}

// StartEnrolled starts a newcomer with the two lists that the authority gives it.
func (f *Fleet) StartEnrolled(n *Node, join, sample []netip.AddrPort) {
	n.boot(f, overlay.Config{Join: join, Sample: sample, Round: f.Round})
	f.Wake(n)
}

// Wake carries on a node that was put to sleep, on its Host, which may have been changed.
func (f *Fleet) Wake(n *Node) {
	n.stint = &stint{id: n.ID, began: f.Now(), ready: peer.Never, ended: peer.Never}
	if n.Dialable() {
		f.stints = append(f.stints, n.stint)
	}
	f.nodes, f.tidy = append(f.nodes, n), false
	n.Host.Start((*program)(n))
}

// Sleep silences a running node, which keeps its state.
func (f *Fleet) Sleep(n *Node) {
	n.Host.Stop()
	n.stint.ended = f.Now()
	n.stint, f.tidy = nil, false
}

// Kill silences a running node, which loses its state.
func (f *Fleet) Kill(n *Node) {
	f.Sleep(n)
	n.Overlay, n.core = nil, nil
}

// SetRole changes a running node's role.
func (f *Fleet) SetRole(n *Node, role peer.Role) {
	n.Role = role
	n.Overlay.SetRole(f.Now(), role)
	n.Host.Poke()
}

// Running lists the running nodes in ring order. The list is good until the fleet next changes.
func (f *Fleet) Running() []*Node {
	if !f.tidy {
		running := slices.DeleteFunc(slices.Clone(f.nodes), func(n *Node) bool { return !n.Running() })
		slices.SortFunc(running, func(a, b *Node) int { return cmp.Compare(a.ID, b.ID) })
		f.nodes, f.tidy = slices.Compact(running), true
	}
	return f.nodes
}

// Members is Running without the guests.
func (f *Fleet) Members() []*Node {
	return slices.DeleteFunc(slices.Clone(f.Running()), func(n *Node) bool { return !n.Dialable() })
}

// Pick draws a running node that suits, or returns nil if it finds none in many tries.
func (f *Fleet) Pick(suits func(*Node) bool) *Node {
	for range 10_000 {
		if n := f.nodes[f.Rand.IntN(len(f.nodes))]; n.Running() && suits(n) {
			return n
		}
	}
	return nil
}

// JoinAddrs picks up to three ready members within a newcomer's reach.
func (f *Fleet) JoinAddrs(newcomer *Node) (join []netip.AddrPort) {
	for range 3 {
		n := f.Pick(func(n *Node) bool {
			cutOff := f.Blocked != nil && (f.Blocked(n.Host, newcomer.Host) || f.Blocked(newcomer.Host, n.Host))
			return n.Dialable() && n.Overlay.Ready() && !cutOff
		})
		if n != nil {
			join = append(join, n.Host.Addr())
		}
	}
	return join
}

// Strangers describes some nodes drawn at random, as a node might remember them.
func (f *Fleet) Strangers(among []*Node, count int) []peer.Info {
	infos := make([]peer.Info, count)
	for i := range infos {
		infos[i] = among[f.Rand.IntN(len(among))].Info()
	}
	return infos
}
