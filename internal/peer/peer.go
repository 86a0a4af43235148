// Package peer is the vocabulary that the protocol layers share: who a node is, how it is described
// to others, and the shape of a layer.
package peer

import (
	"cmp"
	"hash/fnv"
	"net/netip"
	"slices"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Campus stands for a campus's name in gossip, where every byte counts.
type Campus uint16

// CampusOf abbreviates a name. The authority refuses two names with one abbreviation.
func CampusOf(name string) Campus {
	h := fnv.New32a()
	h.Write([]byte(name))
	return Campus(h.Sum32()>>16 ^ h.Sum32())
}

// Contact says where to send something, and to whom. The zero ID stands for whichever member
// answers at Addr, which is all that a newcomer knows.
type Contact struct {
	ID   ring.ID
	Addr netip.AddrPort
}

// Identity is the proven sender of a message: what the authority signed, and where it came from.
type Identity struct {
	Contact
	Campus     Campus
	CampusName string
	MayPublish bool
	MayStore   bool
	Cost       int // the IP bytes that the message took, for layers on a budget
	// Welcomed is when our call to it was answered, and what had waited for that left. It is zero if the peer called us.
	Welcomed Time
}

// Role is what a node declares about its part in storage. The overlay carries it, and keeps a second
// ranked view of the nodes that are keepers.
type Role struct {
	Keeper  bool  // it holds key records and durable copies
	Stable  bool  // it has proved to be a lab machine
	Nightly bool  // it is off for some hours of every day
	Failing bool  // its journal cannot be written, or it rests, so it only serves what it has
	LeftOn  bool  // it is one of a few labs, but only since the others have closed for the night
	Weight  uint8 // how much it attracts new copies, on a log scale; zero if it is nearly full
}

// Info describes a member to the layers above the overlay.
type Info struct {
	Contact
	Campus Campus
	Role
}

// Write appends 19 bytes, or 31 with IPv6.
func (i Info) Write(w *wire.Writer) {
	w.U64(uint64(i.ID))
	w.Addr(i.Addr)
	w.U16(uint16(i.Campus))
	i.Role.Write(w)
}

// Write appends two bytes.
func (r Role) Write(w *wire.Writer) {
	w.Flags(r.Keeper, r.Stable, r.Nightly, r.Failing, r.LeftOn)
	w.U8(r.Weight)
}

// ReadRole takes what Role.Write wrote.
func ReadRole(r *wire.Reader) (role Role) {
	r.Flags(&role.Keeper, &role.Stable, &role.Nightly, &role.Failing, &role.LeftOn)
	role.Weight = r.U8()
	return role
}

// ReadInfo takes what Info.Write wrote.
func ReadInfo(r *wire.Reader) (i Info) {
	i.ID, i.Addr, i.Campus = ring.ID(r.U64()), r.Addr(), Campus(r.U16())
	i.Role = ReadRole(r)
	return i
}

// WindowSize is how many keepers after a position record the keys that lie there: a preference list.
const WindowSize = 24

// Boom is what one node has seen of a fleet that doubles within a minute.
type Boom struct {
	Lately  bool
	Large   bool // the fleet is too large for all to become keepers at once
	Waiting bool // some stable machine in sight has yet to keep
	// Nodes and Labs are about how many members it has, and how many of those are stable, whether they keep yet or not.
	Nodes, Labs float64
}

// Keepers is what one node believes about the keepers around it.
type Keepers struct {
	// Arc is the stretch of the ring on which List is thought to be complete. It is whole when the
	// node knows of no more keepers than its view can hold.
	Arc ring.Arc
	// List runs clockwise from Arc.First, and has the node itself if that is a keeper.
	List []Info
	// Copied says that it is another node's word. A keeper verifies its own, once it has been one for a moment.
	Copied bool
	// Drained are lab machines that have left List by their own word.
	Drained []ring.ID
	// Cards has those that the keepers of List have shown to this node, its own, and perhaps some more.
	Cards map[ring.ID]Card
}

// Count estimates the keepers of the whole ring.
func (k Keepers) Count() float64 { return float64(len(k.List)) / k.Arc.Share() }

// Index is the place in List of the first keeper at or after a position in Arc. It may be one past the end.
func (k Keepers) Index(position ring.ID) int {
	i, _ := slices.BinarySearchFunc(k.List, k.Arc.First.DistanceTo(position), func(keeper Info, distance uint64) int {
		return cmp.Compare(k.Arc.First.DistanceTo(keeper.ID), distance)
	})
	return i
}

// From returns a new list of up to limit keepers, clockwise from a position in Arc.
func (k Keepers) From(position ring.ID, limit int) []Info {
	i := k.Index(position)
	list := slices.Clone(k.List[i:min(len(k.List), i+limit)])
	if k.Arc.IsWhole() {
		list = append(list, k.List[:min(i, limit-len(list))]...)
	}
	return list
}

// Found is the outcome of a lookup.
type Found struct {
	OK     bool // false: no answer in time
	Owner  Info // the first live member at or after the target
	Hops   int
	Window []Info // if asked for: up to WindowSize keepers, clockwise from the target
	// Hearsay is set if Window rests on the word of a member that may only read.
	Hearsay bool
}
