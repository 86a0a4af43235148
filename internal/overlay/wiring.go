package overlay

import (
	"net/netip"
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/tman"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// wiring is the overlay as its own layers see it: a tman.Host, a roster.Host, a reach.Host and a clones.Host.
type wiring Overlay

func (w *wiring) Offer(now peer.Time, d gossip.Descriptor, from ring.ID) {
	if w.port.Credit.Believes(now, gossip.SourceOf(from)) {
		if w.port.Standing != gossip.Guest {
			w.table.Ring.Offer(now, d, from)
		}
		w.keepers.Offer(now, d, from)
		w.roster.Offer(now, d.Info)
	}
}

func (w *wiring) Silent(now peer.Time, info peer.Info) {
	w.reservoir.Add(info, w.port.Rand)
	w.samples.Drop(info.ID)
	w.table.Doubt(now, info.ID)
	w.table.Fingers.Stir(now)
	w.samples.Stir(now)
	w.keepers.Stir(now)
	w.keepers.Doubt(now, info.ID)
	w.roster.Doubt(now, info.ID)
	if w.silent != nil {
		w.silent(info.ID)
	}
}

func (w *wiring) Known() []tman.Table {
	w.known = [...]tman.Table{w.table.Fingers.Members(), w.table.Ring.Members(), w.keepers.Members()}
	return w.known[:]
}

// Everybody lists all whom the node knows of, the likeliest to be alive first. Some come twice.
func (w *wiring) Everybody() []peer.Info {
	known := slices.Concat(w.keepers.Current().List, w.table.Ring.Members().Infos(), w.table.Fingers.Members().Infos())
	for i := range w.samples.Len() {
		known = append(known, w.samples.At(i).Info)
	}
	return known
}

func (w *wiring) CampusSize() float64 {
	o := (*Overlay)(w)
	around := o.around()
	all := float64(len(around))
	own := float64(len(slices.DeleteFunc(around, func(p peer.Info) bool { return p.Campus != w.port.Self.Campus })))
	return o.size(o.now) * (own - 1) / max(1, all-1) // this node is no sample
}

// guide picks a neighbour on the ring, and if it can a keeper among the successors, which the node must meet anyway.
func (w *wiring) guide(keeper bool) (peer.Info, bool) {
	near := w.table.Ring.Members()
	if keeper {
		self := w.port.Self.ID
		ahead := slices.DeleteFunc(slices.Concat(near, w.table.Ring.Hearsay()), func(e tman.Entry) bool {
			return !e.Keeper || e.Missed() || self.DistanceTo(e.ID) > e.ID.DistanceTo(self)
		})
		if len(ahead) > 0 {
			near = ahead
		}
	}
	if len(near) == 0 {
		return peer.Info{}, false
	}
	return near[w.port.Rand.IntN(len(near))].Info, true
}

func (w *wiring) Helper() (peer.Contact, bool) { return (*Overlay)(w).anybody() }

func (w *wiring) Keeper() (peer.Contact, bool) {
	list := w.keepers.Current().List
	if len(list) == 0 {
		return peer.Contact{}, false
	}
	return list[w.port.Rand.IntN(len(list))].Contact, true
}

func (w *wiring) Owns(addr netip.AddrPort) bool { return w.owns == nil || w.owns(addr) }

func (w *wiring) Third(outside peer.Campus) (peer.Info, bool) {
	return (*Overlay)(w).preferMember(func(p peer.Info) bool { return p.Campus != outside })
}

func (w *wiring) SendProbe(to netip.AddrPort, datagram []byte) { w.sendProbe(to, datagram) }

func (w *wiring) Judged(now peer.Time, standing gossip.Standing, addr netip.AddrPort) {
	o := (*Overlay)(w)
	if standing == gossip.Member && addr != o.port.Self.Addr && !o.port.Advertise.IsValid() {
		o.port.Self.Addr = addr
		o.refresh(now)
	}
	o.clones.Undialable = standing == gossip.Guest
	if !o.port.SetAside {
		o.stand(now, standing)
	}
}

func (w *wiring) StepAside(now peer.Time) { (*Overlay)(w).stand(now, gossip.Guest) }

func (w *wiring) StepBack(now peer.Time) { w.reach.Retest(now) }

func (w *wiring) LookUpSelf(now peer.Time) { (*Overlay)(w).lookUpSelf(now, false, w.foundSelf) }

// foundSelf takes the outcome of a guest's lookup of its own id, which only a clone can own.
func (w *wiring) foundSelf(now peer.Time, found peer.Found) {
	if found.Owner.ID == w.port.Self.ID {
		w.clones.Suspect(now, found.Owner.Addr)
	}
}

func (w *wiring) Mend(now peer.Time) { (*Overlay)(w).refresh(now) }

func (o *Overlay) stand(now peer.Time, standing gossip.Standing) {
	if standing == o.port.Standing {
		return
	}
	if standing == gossip.Guest {
		o.table.Unplace(now)
	}
	o.port.Standing, o.seekAt = standing, now
	o.applyRole(now)
	o.port.WakeAt(now)
}
