package core

import (
	"cmp"
	"net/netip"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Views, lists and referrals name a member by its IPv4 address if it has one. A node whose network has only IPv6
// asks each such member for its other address, by a lookup, and sends there. No layer knows of that.

const (
	// A node lacks IPv4 once it has heard only IPv6 for ipv4Silence.
	ipv4Silence = 5 * time.Second
	// It forgets its detours if nothing at all comes by IPv6 for ipv6Patience after it took one, since it may have moved.
	ipv6Patience = 2 * time.Second
	// A member is asked again after detourRetry if it gave no address, and after detourLife if it did.
	detourRetry, detourLife = 3 * time.Second, time.Minute
	// maxDetours is more than the keepers of a large network.
	maxDetours = 8192
)

type detours struct {
	ipv4Until, ipv6At peer.Time
	unansweredFrom    peer.Time // the first detour since ipv6At, or zero
	of                map[ring.ID]detour
}

type detour struct {
	addr  netip.AddrPort // not valid until the member has given one
	askAt peer.Time
}

func (d *detours) note(now peer.Time, from netip.AddrPort) {
	if from.Addr().Unmap().Is4() {
		d.ipv4Until = now + ipv4Silence
	} else if isIPv6(from) {
		d.ipv6At, d.unansweredFrom = now, 0
	}
}

// overhear spares a lookup. Where members advertise IPv4, the node could not even begin one without this.
func (d *detours) overhear(now peer.Time, from peer.Contact) {
	if d.ipv6At > d.ipv4Until && isIPv6(from.Addr) {
		d.set(from.ID, detour{from.Addr, now + detourLife})
	}
}

func isIPv6(addr netip.AddrPort) bool {
	return addr.Addr().Unmap().Is6() && !peer.StandIns.Contains(addr.Addr())
}

func (d *detours) set(id ring.ID, to detour) {
	if d.of == nil || len(d.of) >= maxDetours {
		d.of = map[ring.ID]detour{}
	}
	d.of[id] = to
}

func (d *detours) isNeeded(to peer.Contact) bool {
	return d.ipv6At > d.ipv4Until && to.Addr.Addr().Is4() && to.ID != 0
}

// met has no layer tap at an address that the node cannot reach: a tap names no member, and so takes no detour.
func (n *Node) met(now peer.Time, with peer.Contact) bool {
	return n.detours.isNeeded(with) || n.Link.Met(now, with)
}

// detour keeps to IPv4 while it knows no other way, and so finds out if that works again.
// It begins its lookup later, since the layer that is sending must not be entered again.
func (n *Node) detour(now peer.Time, to peer.Contact) netip.AddrPort {
	d := &n.detours
	if !d.isNeeded(to) {
		return to.Addr
	}
	if d.unansweredFrom = cmp.Or(d.unansweredFrom, now); now-d.unansweredFrom > ipv6Patience {
		d.unansweredFrom = now
		clear(d.of)
	}
	known := d.of[to.ID]
	addr := cmp.Or(known.addr, to.Addr)
	if now < known.askAt {
		return addr
	}
	d.set(to.ID, detour{known.addr, now + detourRetry})
	n.alarms.Set(now, func(now peer.Time) {
		n.Overlay.AskForIPv6(now, to.ID, func(now peer.Time, found peer.Found) {
			if found.Owner.ID == to.ID && isIPv6(found.Owner.Addr) {
				d.set(to.ID, detour{found.Owner.Addr, now + detourLife})
			}
		})
	})
	return addr
}
