// Package gossip is what the overlay's layers have in common: how a peer is described, the header of
// every message, and the port through which a node sends, counts bytes and keeps time.
package gossip

import (
	"encoding/binary"
	"net/netip"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Descriptor is word of a peer. It proves nothing: only the peer's own messages do.
type Descriptor struct {
	peer.Info
	Heard peer.Time // when somebody last heard from it directly, on our clock
}

const (
	// ageUnit is the grain of an age on the wire. Each passing-on adds one, to cover the time in flight,
	// so that a rumour never grows younger.
	ageUnit = 100 * time.Millisecond
	// maxAge is the most units that fit in two bytes: 27 minutes.
	maxAge = 1<<14 - 1
	// GivenUp is the age at which a descriptor is only word of a peer that has fallen silent.
	GivenUp = maxAge * ageUnit
)

// WriteDescriptors appends a list. It sends ages, not times, since clocks do not agree.
func WriteDescriptors(w *wire.Writer, now peer.Time, list []Descriptor) {
	w.Uvarint(uint64(len(list)))
	for i := range list {
		list[i].Info.Write(w)
		w.Uvarint(uint64(min((now-list[i].Heard)/ageUnit+1, maxAge)))
	}
}

// ReadDescriptors takes a list of at most limit, and leaves out those that nobody could dial.
func ReadDescriptors(r *wire.Reader, now peer.Time, limit int) []Descriptor {
	count := r.Count(limit)
	list := make([]Descriptor, 0, count)
	for range count {
		info := peer.ReadInfo(r)
		age := time.Duration(min(r.Uvarint(), maxAge)) * ageUnit
		if info.ID != 0 && Dialable(info.Addr) {
			list = append(list, Descriptor{info, now - age})
		}
	}
	return list
}

// Hash covers all that is said of a peer, so that two nodes notice if they disagree on its role or its address.
// It is salted with a message's stamp, so that a collision hides a peer only once.
func Hash(info *peer.Info, salt uint16) uint64 {
	var role [8]byte
	w, ip := wire.Writer(role[:0]), info.Addr.Addr().As16()
	info.Role.Write(&w)
	w.U16(info.Addr.Port())
	w.U16(salt)
	return Mix(Mix(uint64(info.ID)^binary.BigEndian.Uint64(w[:8])) ^ binary.BigEndian.Uint64(ip[8:]))
}

// Dialable reports whether addr could be one node's socket.
func Dialable(addr netip.AddrPort) bool {
	ip := addr.Addr()
	return ip.IsValid() && addr.Port() != 0 && !ip.IsUnspecified() && !ip.IsMulticast()
}

// Source stands for the member that a descriptor came from. Tables count by it, so that no one member can
// fill them. A member cannot choose its id, and so cannot choose this either.
type Source uint16

// SourceOf abbreviates an id by its low bits, which neighbours do not share.
func SourceOf(id ring.ID) Source { return Source(id) }

// Rumours is where a layer passes on what it finds out, for all the others to use.
type Rumours interface {
	// Offer brings word of a peer, from the given member.
	Offer(now peer.Time, d Descriptor, from ring.ID)
	// Silent says that a peer which used to answer has stopped.
	Silent(now peer.Time, info peer.Info)
}
