package link

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"driftwood/internal/ring"
)

// Any member can tell a node that a peer is at an address of the member's own, and pass the datagrams on
// between the two. Each would then take that address for the other's. So a hello says which address it was
// sent to, and the callee takes it only if that is its own. A session's address is then never a third
// party's, and a welcome can say where the caller was seen, from which a node behind a NAT learns the
// addresses that its machine does not know (journal/decisions/relays.md).

// A place is a hash of an address, which is shorter than an IPv6 one.
type place uint64

// maxOutside allows for a few NATs, and for moving between them.
const maxOutside = 4

// ownPlaces is where a node can be called.
type ownPlaces struct {
	configured []place
	ipv6       netip.AddrPort // one of those, public if it can be
	outside    []place        // where two keepers or a trusted member have seen it, the latest last

	sighting place // where only one keeper has so far
	witness  ring.ID
}

func (o *ownPlaces) has(p place) bool {
	return len(o.configured) == 0 || slices.Contains(o.configured, p) || slices.Contains(o.outside, p)
}

func (l *Link) placeOf(addr netip.AddrPort) place {
	e := endpointOf(addr)
	mac := l.Suite.MAC(Key(l.Credential.Secret), binary.BigEndian.AppendUint16(e.ip[:], e.port))
	return place(binary.BigEndian.Uint64(mac[:]))
}

// SetAddresses replaces Config.Addresses.
func (l *Link) SetAddresses(addrs []netip.AddrPort) {
	l.own.configured, l.own.ipv6 = nil, netip.AddrPort{}
	for _, addr := range addrs {
		l.own.configured = append(l.own.configured, l.placeOf(addr))
		if ip := addr.Addr().Unmap(); ip.Is6() && ip.IsGlobalUnicast() && (!l.own.ipv6.IsValid() || l.own.ipv6.Addr().IsPrivate()) {
			l.own.ipv6 = addr
		}
	}
}

// IPv6 is one of Config.Addresses at which other machines can call the node by IPv6. It is not valid if there is none.
func (l *Link) IPv6() netip.AddrPort { return l.own.ipv6 }

// Owns reports whether any member that calls the node at an address will be answered.
func (l *Link) Owns(addr netip.AddrPort) bool { return l.own.has(l.placeOf(addr)) }

// dialledUs reports whether a hello came to us directly. A NAT may show each peer another address,
// so a caller's word about where it has seen us is good for its own calls.
func (l *Link) dialledUs(h *hello) bool {
	for s := range l.sessions.with(h.caller.ID) {
		if s.seenAt == h.dialled {
			return true
		}
	}
	return h.trusted || l.own.has(h.dialled)
}

// seen takes a new session's peer at its word about our address. One at a trusted address needs no second,
// or a new network of which all are behind NATs would never have two.
func (l *Link) seen(s *session, at place, trusted bool) {
	switch o := &l.own; {
	case o.has(at), !s.mayStore && !trusted:
	case trusted, o.sighting == at && o.witness != s.peer:
		o.outside = append(o.outside[max(0, len(o.outside)+1-maxOutside):], at)
	default:
		o.sighting, o.witness = at, s.peer
	}
	s.seenAt = at
}
