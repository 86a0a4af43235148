package whole

import (
	"slices"
	"time"

	"driftwood/internal/storage/partition"
)

// Vouch hands a node the operator's word that the machines which have rebooted, and have not been written off since,
// did so on their own latest disks.
func (p *Process) Vouch() {
	w := p.m.w
	w.Tell("the operator vouches at %v", p.m)
	p.giveWriteOffs()
	o := &order{vouched: p.Storage.Vouchable(p.callRoll())}
	for _, m := range w.Machines {
		if p.reaches(m) {
			o.reached = append(o.reached, m.run)
		} else if m.Process != nil {
			o.cutShort = true
		}
	}
	p.give(o)
}

// giveWriteOffs does as the command does before any vouch.
func (p *Process) giveWriteOffs() {
	for _, o := range p.m.w.orders {
		if len(o.gone) > 0 {
			p.hand(o)
		}
	}
}

// VouchStanding hands a node a standing vouch, or the withdrawal of all that were ever given.
func (p *Process) VouchStanding(on bool) {
	p.m.w.Tell("the operator's standing vouch is %t from now, at %v", on, p.m)
	if on {
		p.giveWriteOffs()
	}
	o := &order{standing: on}
	for _, earlier := range p.m.w.orders {
		if earlier.standing && !on {
			o.withdrawn = append(o.withdrawn, earlier.issued.UnixMilli())
		}
	}
	p.give(o)
}

// stands reports whether some orders have a standing vouch, and not its withdrawal.
func stands(orders []*order) bool {
	return slices.ContainsFunc(orders, func(o *order) bool {
		withdraws := func(later *order) bool { return slices.Contains(later.withdrawn, o.issued.UnixMilli()) }
		return o.standing && !slices.ContainsFunc(orders, withdraws)
	})
}

// noteStandingVouch is called as a node obeys one, and then each time that orders spread.
func (m *Machine) noteStandingVouch() {
	if m.Process != nil && stands(m.disk.orders) {
		m.w.stoodUntil = m.w.now + spreadEvery
	}
}

// covers reports whether an order is a vouch that speaks of a run, in reach or not.
func (o *order) covers(r *run) bool {
	return len(o.reached) > 0 && r.began <= o.at && !writesOff(o.after, r.ID, r.began, o.at)
}

// vouchesFor reports whether one of some orders had by some time given a run its votes back.
func vouchesFor(orders []*order, r *run, by time.Duration) bool {
	return slices.ContainsFunc(orders, func(o *order) bool {
		found := slices.Contains(o.reached, r) || slices.Contains(o.vouched, r.Incarnation)
		return found && o.at <= by && o.covers(r)
	})
}

// vouchedFor reports whether any node may by some time have counted a run as vouched for.
func (w *World) vouchedFor(r *run, by time.Duration) bool {
	return w.stoodFor(r) || vouchesFor(w.orders, r, by)
}

func (w *World) stoodFor(r *run) bool { return w.stoodUntil > 0 && w.stoodUntil >= r.began }

// vouchedUntruly reports whether a run began on an old disk, and a vouch has spoken of it.
func (w *World) vouchedUntruly(r *run) bool {
	return r.onOldDisk && (w.stoodFor(r) || slices.ContainsFunc(w.orders, func(o *order) bool { return o.covers(r) }))
}

// AllVouchedFor reports whether another vouch could say nothing new. A standing one holds, or one has reached every
// machine since the last start. An order that every running machine has lost counts for nothing.
func (w *World) AllVouchedFor() bool {
	var lastStart time.Duration
	for _, m := range w.Machines {
		if m.Process != nil {
			lastStart = max(lastStart, m.Process.startedAt)
		}
	}
	held := slices.DeleteFunc(slices.Clone(w.orders), func(o *order) bool {
		return !slices.ContainsFunc(w.Machines, func(m *Machine) bool { return m.Running() && slices.Contains(m.orders(), o) })
	})
	return stands(held) || slices.ContainsFunc(held, func(o *order) bool { return len(o.reached) > 0 && !o.cutShort && o.at > lastStart })
}

// AsksForAVouch reports whether some running node tells its operator to vouch.
func (w *World) AsksForAVouch() bool {
	return slices.ContainsFunc(w.Members(), func(m *Machine) bool { return m.Process.Storage.Stats().Reconfig.AwaitingVouch > 0 })
}

// JudgeCallForAVouch demands that a fleet which asks for one has a list that the contract lets wait for it.
func (w *World) JudgeCallForAVouch() {
	mayHaveAGap := func(span partition.Span) bool { return w.rebootsLeftAGap(span.First, nil) }
	if !slices.ContainsFunc(pieces(w.Select((*Machine).Running)), mayHaveAGap) && !w.SomeListIsStuck() {
		w.Break(NoNeedlessGap, "the operator is asked for a vouch, though nothing that befell the keepers explains it")
	}
}
