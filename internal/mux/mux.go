// Package mux carries the protocol layers over one link: a first byte says which layer a message is for.
// It does no I/O: a real node and the simulator drive the same Mux with datagrams and time.
package mux

import (
	"fmt"
	"net/netip"

	"driftwood/internal/link"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/upkeep"
)

// LayerID says which layer a message is for. It shares the first byte with the sender's upkeep.Shortage.
type LayerID uint8

const (
	Overlay LayerID = iota
	Storage
	Orders
	Lookups

	layerCount
)

const shortageShift = 3

// This fails to compile if there are more layers than the rest of that byte can tell apart.
const _ = uint(1<<shortageShift - layerCount)

func layerOf(message []byte) LayerID { return LayerID(message[0] % (1 << shortageShift)) }

func (id LayerID) String() string {
	return [layerCount]string{"overlay", "storage", "orders", "lookups"}[id]
}

// longest is the size of a layer's largest message. Gossip must fit a hello.
func (id LayerID) longest() int {
	if id == Overlay || id == Orders {
		return peer.MaxMessage
	}
	return peer.MaxSealed
}

// This fails to compile if a layer's largest message and its first byte do not fit a datagram.
const _, _ = uint(link.MaxMessage - (1 + peer.MaxMessage)), uint(link.MaxSealed - (1 + peer.MaxSealed))

// Meter counts IP bytes, headers and all.
type Meter struct{ Sent, Received uint64 }

// Mux carries the messages of several layers over one link. Calls must not be concurrent.
type Mux struct {
	// Ceiling is for the layers to charge. The Mux tells others of its room, and it of theirs.
	Ceiling *upkeep.Ceiling
	// Crossed counts the IP bytes of messages from other campuses.
	Crossed int64
	// Stray, if set, is told of IP bytes that were put down to no message, such as bounces and hellos that came to nothing.
	Stray func(now peer.Time, bytes int)
	// Detour, if set, gives the address to which a message for a member really goes. It must not call the Mux.
	Detour func(now peer.Time, to peer.Contact) netip.AddrPort
	// Overdue says that the datagram which comes next has waited so long that only a vital message is worth reading.
	Overdue bool

	link     *link.Link
	campus   peer.Campus
	transmit func(to netip.AddrPort, datagram []byte)
	layers   [layerCount]peer.Layer
	meters   [layerCount]Meter
	message  []byte // the one being sent
	excused  int    // bytes of replies to the one being received

	strays          strays
	upkeep, replies debtors
	crowd           debt // of all readers together
}

// New returns a Mux with no layers. transmit must neither keep the datagram nor call the Mux.
func New(l *link.Link, transmit func(to netip.AddrPort, datagram []byte)) *Mux {
	return &Mux{Ceiling: new(upkeep.Ceiling), link: l, campus: peer.CampusOf(l.Credential.Campus), transmit: transmit, strays: newStrays()}
}

// Sender is what the layer id is to be made with.
func (m *Mux) Sender(id LayerID) peer.Sender { return sender{m, id} }

// Attach starts giving a layer its messages and its ticks.
func (m *Mux) Attach(id LayerID, layer peer.Layer) { m.layers[id] = layer }

// Receive handles a datagram from anybody, and does not keep it.
func (m *Mux) Receive(now peer.Time, from netip.AddrPort, datagram []byte) {
	m.excused = 0
	m.NoteDatagram(from, datagram)
	m.link.Receive(now, netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), datagram, port{m})
	m.Overdue = false
}

// Tick ticks the layers from the bottom up. Those that are not due get their turn too, which may save them a wake-up of their own.
func (m *Mux) Tick(now peer.Time) {
	m.countStrays(now)
	for _, layer := range m.layers {
		if layer != nil {
			layer.Tick(now)
		}
	}
}

// Deadline is when Tick must next be called. Any call into the Mux or a layer may move it.
func (m *Mux) Deadline() peer.Time {
	deadline := peer.Never
	for _, layer := range m.layers {
		if layer != nil {
			deadline = min(deadline, layer.Deadline())
		}
	}
	return deadline
}

// Meter counts the datagrams that carried one layer's messages.
func (m *Mux) Meter(id LayerID) Meter { return m.meters[id] }

type sender struct {
	*Mux
	id LayerID
}

func (s sender) Send(now peer.Time, to peer.Contact, message []byte) int {
	if len(message) > s.id.longest() {
		panic(fmt.Sprintf("mux: the %v layer sent %d bytes at once", s.id, len(message)))
	}
	if s.Detour != nil {
		to.Addr = s.Detour(now, to)
	}
	head := byte(s.Ceiling.Shortage(now))<<shortageShift | byte(s.id)
	s.message = append(append(s.message[:0], head), message...)
	cost := s.link.Send(now, to, s.message, port{s.Mux})
	s.meters[s.id].Sent += uint64(cost)
	s.strays.bytes -= cost
	return cost
}

// port is the Mux as its link sees it.
type port struct{ *Mux }

func (p port) Transmit(to netip.AddrPort, datagram []byte) {
	p.NoteDatagram(to, datagram)
	p.transmit(to, datagram)
}

// IsPublic is true only of gossip and of a lookup's answer: whatever else is said may hold a key, or the start of one.
func (port) IsPublic(message []byte) bool {
	return layerOf(message) == Overlay || layerOf(message) == Lookups && rpc.IsPublic(message[1:])
}

func (port) IsForKeepers(message []byte) bool {
	return layerOf(message) == Storage && rpc.IsForKeepers(message[1:])
}

// Deliver drops messages for layers that we lack, as a later version may have more.
// Only the overlay hears a clone of this node, which the other layers would take for themselves.
func (p port) Deliver(now peer.Time, from peer.Identity, message []byte) {
	if from.ID == p.link.Credential.ID && layerOf(message) != Overlay {
		return
	}
	if p.Overdue && (layerOf(message) != Storage || !rpc.IsVital(message[1:])) {
		return
	}
	if from.Campus != p.campus {
		p.Crossed += int64(from.Cost)
	}
	if id := layerOf(message); id < layerCount && p.layers[id] != nil && len(message) <= 1+id.longest() {
		p.meters[id].Received += uint64(from.Cost)
		p.strays.bytes -= from.Cost
		p.Ceiling.NoteShortage(now, from.ID, upkeep.Shortage(message[0]>>shortageShift))
		p.deliverWithinShares(now, id, from, message[1:])
	}
}
