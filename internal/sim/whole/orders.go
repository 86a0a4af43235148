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

	// For the judge.
	at       time.Duration
	reached  []*run   // by a vouch's roll call
	cutShort bool     // some running machine was out of its reach
	after    []*order // those that the operator had given before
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
	o.issued, o.at, o.after = w.Calendar(), w.now, slices.Clip(w.orders)
	w.orders = append(w.orders, o)
	if len(w.orders) == 1 && p.m.Host == nil {
		w.spreadOrders()
	}
	p.hand(o)
}

func (p *Process) hand(o *order) {
	if p.m.Host != nil {
		p.submit(o)
	} else {
		p.take([]*order{o})
	}
}

const spreadEvery = 250 * time.Millisecond

// spreadOrders has each node that lacks an order ask one other, again and again.
func (w *World) spreadOrders() {
	for _, m := range w.Machines {
		m.noteStandingVouch()
		if m.Running() && len(m.disk.orders) < len(w.orders) {
			if other := w.Pick((*Machine).Running); !w.severed(m, other) && !w.severed(other, m) {
				m.Process.take(other.disk.orders)
			}
		}
	}
	w.After(spreadEvery, w.spreadOrders)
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
		if id == p.m.ID && o.issued.After(fake.Wall(p.m.disk.copiedAt)) {
			p.m.disk.old = false
		}
	}
	for _, id := range o.revoked {
		p.Storage.Revoke(now, id, o.issued)
	}
	if o.standing {
		p.m.noteStandingVouch()
		p.Storage.VouchAlways(o.issued.UnixMilli())
	}
	for _, name := range o.withdrawn {
		p.Storage.WithdrawVouch(name)
	}
	if p.Storage.RollCalled(now, o.called, o.issued); len(o.vouched) > 0 {
		p.Storage.Vouch(o.vouched)
	}
}

// orders are those that a machine has. One with a Host is taken to have them all.
func (m *Machine) orders() []*order {
	if m.Host != nil {
		return m.w.orders
	}
	return m.disk.orders
}

// writesOff reports whether one of some orders, given in a stretch of time, names a node.
func writesOff(orders []*order, id ring.ID, from, until time.Duration) bool {
	return slices.ContainsFunc(orders, func(o *order) bool { return from <= o.at && o.at <= until && slices.Contains(o.gone, id) })
}

// Replay hands a node every order that was ever given, as a laptop that has long been in a drawer might.
func (p *Process) Replay() { p.take(p.m.w.orders) }
