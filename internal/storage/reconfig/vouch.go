package reconfig

import (
	"maps"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// standingVouch is what a node needs for those.
type standingVouch struct {
	standing map[int64]bool        // whether each is in force
	tasks    map[task]*rounds      // see callup.go
	calledUp map[ring.ID]peer.Time // see askNeighbours
	awaiting map[ring.ID][]func(peer.Time)

	bringing         rounds // see bring.go
	vitalRound       ticket // the last round of that for which a call-up waits
	lastTaker        ring.ID
	lastView         []peer.Info
	vouchedUntil     peer.Time // see BringRecords
	unsureUntil      peer.Time
	bringAt, awakeAt peer.Time
	pulled           map[pulled]bool
}

// Vouch takes the operator's word that these runs started on their own latest disks.
func (r *Reconfigurer) Vouch(runs []uint32) {
	for _, run := range runs {
		r.Index.Orders.Vouched[run] = true
	}
	r.recount()
}

// BringRecords has a former keeper act for a while as under a standing vouch, since a plain one may be as untrue, and records prove no restore.
// An order from its own disk is an old one.
func (r *Reconfigurer) BringRecords(now peer.Time) {
	if now != r.StartedAt {
		r.vouchedUntil, r.unsureUntil = now+budget.Refresh, now+budget.Refresh
	}
}

// SetStanding takes a standing vouch, or its withdrawal. A withdrawal names the vouch that it ends, and is final.
// So it does not matter which of the two comes first, or what the clocks say.
func (r *Reconfigurer) SetStanding(name int64, inForce bool) {
	if _, known := r.standing[name]; !known || !inForce {
		r.standing[name] = inForce
	}
	if len(r.StandingVouches()) == 0 {
		r.Index.Orders.Standing = false
	}
}

// HeedStanding puts a standing vouch to use, but not while its withdrawal may be among the orders that the node has yet to load.
func (r *Reconfigurer) HeedStanding(now peer.Time) {
	if (r.Index.Orders.Standing || now < r.vouchedUntil) && r.Index.Len() > 0 {
		r.bringIfMissed(now)
	}
	if r.Index.Orders.Standing || len(r.standing) == 0 || len(r.StandingVouches()) == 0 {
		return
	}
	if r.Briefed == nil || r.Briefed(now) {
		r.Index.Orders.Standing = true
		r.recount()
	}
}

// StandingVouches names those that are in force.
func (r *Reconfigurer) StandingVouches() []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.standing)), func(name int64) bool { return !r.standing[name] })
}

// callUpFor counts the hand-offs of heirs under a standing vouch, where the others' are not enough. No command has asked whether
// anybody knows more than they do. So the leader first has that brought to it, and whoever hears of the retirement then has it too.
func (l *leader) callUpFor(now peer.Time, pieces []piece) {
	needsIt := func(p piece) bool { return !p.awaitsVoter() && p.history().AwaitsVouch(p.orders) }
	ringIsYoung := now < l.StartedAt+budget.Settle/2
	if !l.Index.Orders.Standing || l.callingUp || ringIsYoung || !slices.ContainsFunc(pieces, needsIt) {
		return
	}
	span, orders := l.span, quorum.Orders{Gone: l.writeOffs.gone, Vouched: map[uint32]bool{}}
	for _, p := range pieces {
		for _, run := range p.history().Reboots() {
			orders.Vouched[run.Incarnation] = true
		}
	}
	l.callingUp = true
	l.callUpAll(now, func(now peer.Time) {
		l.callingUp = false
		l.Index.Amend(span, func(h quorum.History) quorum.History { return h.Vouched(orders) })
		l.recount()
		l.Alarms.Set(now+4*budget.Settle, func(now peer.Time) { l.callUpAll(now, func(peer.Time) {}) }) // so young a ring may have lacked some
	})
}

// recount retires what waited for a vouch, and has the leaders look again at once.
func (r *Reconfigurer) recount() {
	r.Index.Amend(partition.Everything, func(h quorum.History) quorum.History { return h })
	for _, l := range r.leaders {
		l.reviewAt = 0
		for _, f := range l.followers {
			if !f.silent {
				f.tries, f.notUntil = 0, 0
			}
		}
	}
}
