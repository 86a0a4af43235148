package whole

import (
	"slices"
	"time"

	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// An order is a write-off. Nodes keep it on their disks, and it spreads as package orders would spread it.
type order struct {
	gone   []ring.ID
	issued time.Time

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
	w.orders = append(w.orders, &order{gone, w.Calendar(), p.m, w.now})
	if p.m.Host != nil {
		p.submitWriteOff(gone)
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
}

func (w *World) writtenOff(id ring.ID) bool {
	return slices.ContainsFunc(w.orders, func(o *order) bool { return slices.Contains(o.gone, id) })
}
