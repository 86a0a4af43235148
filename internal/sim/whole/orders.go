package whole

import (
	"slices"
	"time"

	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/reconfig"
)

// An order is a write-off, with its roll call, a vouch or a revocation. Nodes keep it on their disks, and it spreads as package orders would spread it.
type order struct {
	gone, revoked   []ring.ID
	issued          time.Time
	called, vouched []uint32 // runs
	standing        bool
	withdrawn       []int64 // standing vouches

	cutShort bool // a vouch that some running machine was out of reach of

	givenTo *Machine
	at      time.Duration
}

// Calendar is what a right calendar clock reads.
func (w *World) Calendar() time.Time { return fake.Wall(w.now) }

// Missing lists the machines that any running node reports as missing.
func (w *World) Missing() (ids []ring.ID) {
	for _, m := range w.Select((*Machine).Running) {
		ids = append(ids, m.Process.Storage.Missing()...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// OrderWriteOff has the operator write off all that are Missing.
func (w *World) OrderWriteOff() {
	if m := w.Pick((*Machine).Running); m != nil {
		m.Process.WriteOff(w.Missing())
	}
}

// WriteOff hands a node the operator's word that these machines will not come back.
func (p *Process) WriteOff(gone []ring.ID) {
	w := p.m.w
	if len(gone) == 0 {
		return
	}
	w.Tell("the operator writes off %.4s at %v", gone, p.m)
	o := &order{gone: gone}
	if roll := p.callRoll(); roll.Lacking {
		o.called = roll.Running
	}
	p.give(o)
}

// Expel revokes a member, and ends it, since no link would hear it any more. It is for machines with no Host.
func (w *World) Expel(m *Machine) {
	m.Destroy()
	w.Pick((*Machine).Running).Process.give(&order{revoked: []ring.ID{m.ID}})
}

// Revoke expels a member that lives on. The story must keep it from those who know of that, as their links would.
func (p *Process) Revoke(m *Machine) { p.give(&order{revoked: []ring.ID{m.ID}}) }

// Vouch hands a node the operator's word that the machines which have restarted did so on their own latest disks.
func (p *Process) Vouch() {
	p.m.w.Tell("the operator vouches at %v", p.m)
	p.give(&order{
		vouched:  p.Storage.Vouchable(p.callRoll()),
		cutShort: slices.ContainsFunc(p.m.w.Machines, func(m *Machine) bool { return m.Process != nil && !p.reaches(m) }),
	})
}

// VouchStanding hands a node a standing vouch, or the withdrawal of all that were ever given.
func (p *Process) VouchStanding(on bool) {
	p.m.w.Tell("the operator's standing vouch is %t from now, at %v", on, p.m)
	o := &order{standing: on}
	for _, earlier := range p.m.w.orders {
		if earlier.standing && !on {
			o.withdrawn = append(o.withdrawn, earlier.issued.UnixMilli())
		}
	}
	p.give(o)
}

// LastVouchWasCutShort reports whether the operator was told to vouch again, since some machines were out of reach.
func (w *World) LastVouchWasCutShort() (was bool) {
	for _, o := range w.orders {
		if len(o.vouched) > 0 {
			was = o.cutShort
		}
	}
	return was
}

func (p *Process) reaches(m *Machine) bool {
	return m.Running() && !m.w.severed(m, p.m) && !m.w.severed(p.m, m)
}

// callRoll has every node in reach answer at once.
func (p *Process) callRoll() (roll reconfig.Roll) {
	for _, m := range p.m.w.Select(p.reaches) {
		roll = roll.With(m.Process.Storage.Roll())
	}
	return roll
}

func (p *Process) give(o *order) {
	w := p.m.w
	o.issued, o.givenTo, o.at = w.Calendar(), p.m, w.now
	if w.orders = append(w.orders, o); p.m.Host != nil {
		p.submit(o)
		return
	}
	if len(w.orders) == 1 {
		w.spreadOrders()
	}
	p.take(w.orders[len(w.orders)-1:])
}

// spreadOrders has each node that lacks an order ask one other, again and again.
func (w *World) spreadOrders() {
	const gap = 250 * time.Millisecond
	for _, m := range w.Machines {
		if m.Running() && len(m.disk.orders) < len(w.orders) {
			if other := w.Pick((*Machine).Running); !w.severed(m, other) && !w.severed(other, m) {
				m.Process.take(other.disk.orders)
			}
		}
	}
	w.After(gap, w.spreadOrders)
}

func (p *Process) take(orders []*order) {
	for _, o := range orders {
		if !slices.Contains(p.m.disk.orders, o) {
			p.m.disk.orders = append(p.m.disk.orders, o)
			p.Do(func(now peer.Time) { p.obey(now, o) })
		}
	}
}

func (p *Process) obey(now peer.Time, o *order) {
	for _, id := range o.gone {
		p.Storage.WriteOff(now, id, o.issued)
	}
	for _, id := range o.revoked {
		p.Storage.Revoke(now, id, o.issued)
	}
	if o.standing {
		p.Storage.VouchAlways(o.issued.UnixMilli())
	}
	for _, name := range o.withdrawn {
		p.Storage.WithdrawVouch(name)
	}
	if p.Storage.RollCalled(now, o.called, o.issued); len(o.vouched) > 0 {
		p.Storage.Vouch(o.vouched)
	}
}

// SomeDiskWasRestored reports whether a disk has been rolled back or cloned, so that an honest operator cannot vouch.
func (w *World) SomeDiskWasRestored() bool { return len(w.rollbacks) > 0 }

func (w *World) writtenOff(id ring.ID) bool {
	return slices.ContainsFunc(w.orders, func(o *order) bool { return slices.Contains(o.gone, id) })
}

// Replay hands a node every order that was ever given, as a laptop that has long been in a drawer might.
func (p *Process) Replay() { p.take(p.m.w.orders) }
