package overlay

import (
	"net/netip"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// wiring is the overlay as its own layers see it: a gossip.Rumours and a reach.Host.
type wiring Overlay

func (w *wiring) Offer(_ peer.Time, d gossip.Descriptor, from ring.ID) {
	w.topology.Offer(d, from)
	w.keepers.Offer(d, from)
}

func (w *wiring) Silent(now peer.Time, info peer.Info) {
	w.reservoir.Add(info, w.port.Rand)
	w.samples.Drop(info.ID)
	w.topology.Doubt(now, info.ID)
	w.keepers.Doubt(now, info.ID)
}

func (w *wiring) hint(asker ring.ID) (gossip.Descriptor, bool) { return w.keepers.Hint(w.now, asker) }

func (w *wiring) Helper() (peer.Contact, bool) { return (*Overlay)(w).anybody() }

func (w *wiring) Third() (peer.Contact, bool) {
	d, ok := w.topology.Random()
	return d.Contact, ok
}

func (w *wiring) SendProbe(to netip.AddrPort, datagram []byte) { w.sendProbe(to, datagram) }

func (w *wiring) Judged(now peer.Time, standing gossip.Standing, addr netip.AddrPort) {
	o := (*Overlay)(w)
	if standing == gossip.Member && addr != o.port.Self.Addr && !o.port.Advertise.IsValid() {
		o.port.Self.Addr = addr
		o.refresh(now)
	}
	if standing == o.port.Standing {
		return
	}
	if standing == gossip.Guest {
		o.topology.Unplace()
	}
	o.port.Standing, o.seekAt = standing, now
	o.applyRole()
}
