package overlay

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/upkeep"
)

// DefaultRound is the longest that promise T3 allows. Gossip goes faster when there is news, so a shorter
// one buys little but traffic (journal/decisions/round-length.md).
const DefaultRound = 2 * time.Second

// Config is what a node starts from. With neither Join nor Remembered it is a ring of one, and waits to be found.
//
// There is no incarnation number: a peer's own word always overrides hearsay, so a restart needs
// neither a disk nor a right clock.
type Config struct {
	ID       ring.ID
	Campus   peer.Campus
	Role     peer.Role
	MayStore bool
	// Private keeps the node from being one of its campus's homes.
	Private bool

	// Listen is the address of the node's socket. The node calls itself by it until a peer tells it better.
	Listen netip.AddrPort
	// Advertise, if set, is where others should dial the node, wherever its datagrams seem to come from.
	Advertise netip.AddrPort
	// Owns, if set, is link.Link.Owns. The node takes no other address for its own.
	Owns func(netip.AddrPort) bool
	// IPv6, if set, is link.Link.IPv6.
	IPv6 func() netip.AddrPort
	// Tag, if set, is link.Link.Tag. Without it the node names other members to anybody.
	Tag func(text []byte) uint32
	// Young, if set, is told of each message from a member that has just started. A keeper sends one to all of its view.
	Young func(ring.ID)
	// Silent, if set, is told of each member that a view has given up on: it has missed all its tries, while others have answered.
	Silent func(ring.ID)

	Join       []netip.AddrPort
	Sample     []netip.AddrPort // what a node that remembers nobody tries before Join
	Remembered []peer.Info      // what Overlay.Remember returned in an earlier run
	// Roster is what Overlay.SaveRoster returned then, and Date the calendar's time now.
	Roster SavedRoster
	Date   time.Time

	Round time.Duration // zero is DefaultRound
	Rand  *rand.Rand

	// Ceiling limits the maintenance of all the node's layers together.
	Ceiling *upkeep.Ceiling
	// Peers is what the node's calls have taught it about others.
	Peers *rpc.Peers
	// Sender carries the overlay's gossip, and Lookups the messages of its Router.
	Sender, Lookups peer.Sender
	// SendProbe sends a datagram, as it is, from a second socket that is used for nothing else.
	// A firewall that only lets replies in will drop it, which is the point.
	SendProbe func(to netip.AddrPort, datagram []byte)
	// SendTap sends a datagram, as it is, from the node's own socket.
	SendTap func(to netip.AddrPort, datagram []byte)
}
