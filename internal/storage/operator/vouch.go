package operator

import (
	"maps"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// Vouch takes the operator's word that these runs started on their own latest disks.
func (o *Operator) Vouch(runs []uint32) {
	for _, run := range runs {
		o.Index.Orders.Vouched[run] = true
	}
	o.recount()
}

// BringRecords has a former keeper act for a while as under a standing vouch, since a plain one may be as untrue, and records prove no restore.
// An order from its own disk is an old one.
func (o *Operator) BringRecords(now peer.Time) {
	if now != o.StartedAt {
		o.vouchedUntil, o.unsureUntil = now+budget.Refresh, now+budget.Refresh
	}
}

// SetStanding takes a standing vouch, or its withdrawal. A withdrawal names the vouch that it ends, and is final.
// So it does not matter which of the two comes first, or what the clocks say.
func (o *Operator) SetStanding(name int64, inForce bool) {
	if _, known := o.standing[name]; !known || !inForce {
		o.standing[name] = inForce
	}
	if len(o.StandingVouches()) == 0 {
		o.Index.Orders.Standing = false
	}
}

// HeedStanding puts a standing vouch to use, but not while its withdrawal may be among the orders that the node has yet to load.
func (o *Operator) HeedStanding(now peer.Time) {
	if (o.Index.Orders.Standing || now < o.vouchedUntil) && o.Index.Len() > 0 {
		o.bringIfMissed(now)
	}
	if o.Index.Orders.Standing || len(o.standing) == 0 || len(o.StandingVouches()) == 0 {
		return
	}
	if o.Briefed == nil || o.Briefed(now) {
		o.Index.Orders.Standing = true
		o.recount()
	}
}

// StandingVouches names those that are in force.
func (o *Operator) StandingVouches() []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(o.standing)), func(name int64) bool { return !o.standing[name] })
}

// recount retires what waited for a vouch.
func (o *Operator) recount() {
	o.Index.Amend(partition.Everything, func(h quorum.History) quorum.History { return h })
	o.Listener.Vouched()
}

// CallUpFor has every former keeper bring its records, and then counts the hand-offs of some heirs on a span, as if they were vouched for.
// It is for a standing vouch, under which no command has asked whether anybody knows more than the heirs do. It calls done before it counts.
func (o *Operator) CallUpFor(now peer.Time, span partition.Span, heirs []quorum.Reboot, done func()) {
	orders := quorum.Orders{Gone: o.Index.Orders.Gone, Vouched: map[uint32]bool{}}
	for _, run := range heirs {
		orders.Vouched[run.Incarnation] = true
	}
	o.callUpAll(now, func(now peer.Time) {
		done()
		o.Index.Amend(span, func(h quorum.History) quorum.History { return h.Vouched(orders) })
		o.recount()
		o.Alarms.Set(now+4*budget.Settle, func(now peer.Time) { o.callUpAll(now, func(peer.Time) {}) }) // so young a ring may have lacked some
	})
}
