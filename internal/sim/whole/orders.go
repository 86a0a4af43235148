package whole

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/link/fake"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage"
	"driftwood/internal/storage/partition"
)

// An order is one command of the operator's, as the judge knows it. Nodes have only what was signed.
type order struct {
	signed []member.Order
	issued time.Time
	at     time.Duration
	after  []*order // those that the operator had given before

	gone      []ring.ID        // written off
	blank     []partition.Span // abandoned, to start afresh
	vouched   []uint32         // runs
	reached   []*run           // by a vouch's roll call
	cutShort  bool             // some running machine was out of its reach
	standing  bool
	withdrawn int64 // a standing vouch's name
}

var authority = member.Issuer(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))

// orderHost is a process's core.Host.
type orderHost struct{ *Process }

func (h orderHost) KeepOrder(o member.Order) {
	h.m.disk.orders = append(h.m.disk.orders, o)
	h.m.disk.signatures[o.Signature] = true
	h.noteOrders()
}

// KeepSheet keeps nothing, as a node may: it would fetch the sheet again.
func (orderHost) KeepSheet(member.Sheet) {}

func (h orderHost) Ban(keys []blob.Key) { h.bodies.ban(keys) }

// Expel has no tickets to end, since a modelled transfer needs none.
func (orderHost) Expel(ring.ID) {}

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

// Expel revokes a member, and ends it.
func (w *World) Expel(m *Machine) {
	m.Destroy()
	w.Pick((*Machine).Running).Process.Revoke(m)
}

// Revoke hands a node the order that expels a member.
func (p *Process) Revoke(m *Machine) { p.give(new(order), member.Revocation(m.ID)) }

func (p *Process) reaches(m *Machine) bool {
	return m.Running() && !m.w.severed(m, p.m) && !m.w.severed(p.m, m)
}

// callRoll has every node in reach answer at once.
func (p *Process) callRoll() (roll storage.Roll) {
	for _, m := range p.m.w.Select(p.reaches) {
		roll = roll.With(m.Process.Storage.Roll())
	}
	return roll
}

// give signs the parts of an order, and hands them to the node.
func (p *Process) give(o *order, parts ...member.Order) {
	w := p.m.w
	o.issued, o.at, o.after = cmp.Or(o.issued, w.Calendar()), w.now, slices.Clip(w.orders)
	for _, part := range parts {
		o.signed = append(o.signed, authority.Order(part, o.issued))
	}
	w.orders = append(w.orders, o)
	p.submit(o)
}

func (p *Process) submit(o *order) {
	for _, signed := range o.signed {
		p.Do(func(now peer.Time) { p.Orders.Submit(now, signed) })
	}
}

// noteOrders tells the judge what a process has just obeyed.
func (p *Process) noteOrders() {
	m := p.m
	held := m.orders()
	if writesOff(held, m.ID, m.disk.copiedAt+1, m.w.now) {
		m.disk.old = false
	}
	p.noteStandingVouch(stands(held))
}

// hasOrder reports whether any part of an order is on the machine's disk.
func (m *Machine) hasOrder(o *order) bool {
	return slices.ContainsFunc(o.signed, func(part member.Order) bool { return m.disk.signatures[part.Signature] })
}

// orders are those that a machine has.
func (m *Machine) orders() []*order {
	return slices.DeleteFunc(slices.Clone(m.w.orders), func(o *order) bool { return !m.hasOrder(o) })
}

// writesOff reports whether one of some orders, given in a stretch of time, names a node.
func writesOff(orders []*order, id ring.ID, from, until time.Duration) bool {
	return slices.ContainsFunc(orders, func(o *order) bool { return from <= o.at && o.at <= until && slices.Contains(o.gone, id) })
}

// Replay hands a node every order that was ever given, as a laptop that has long been in a drawer might.
func (p *Process) Replay() {
	for _, o := range p.m.w.orders {
		p.submit(o)
	}
}
