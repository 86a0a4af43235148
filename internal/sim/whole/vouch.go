package whole

import (
	"slices"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/storage/partition"
)

// Vouch hands a node the operator's word that the machines which have rebooted, and have not been written off since,
// did so on their own latest disks.
func (p *Process) Vouch() {
	w := p.m.w
	w.Tell("the operator vouches at %v", p.m)
	p.giveWriteOffs()
	o := &order{vouched: p.Storage.Vouchable(p.callRoll())}
	if restored := p.summonAll(nil).Restored(o.vouched); len(restored) > 0 {
		if w.Tell("the vouch is refused, for %.4s", restored); len(w.Restored()) == 0 {
			w.Break(NoNeedlessGap, "a true vouch is refused, for %.4s", restored)
		}
		return
	}
	for _, m := range w.Machines {
		if p.reaches(m) {
			o.reached = append(o.reached, m.run)
		} else if m.Process != nil {
			o.cutShort = true
		}
	}
	if len(o.vouched) == 0 { // the judge must still see where it has got to
		p.give(o, member.Order{Kind: member.Vouch})
	} else {
		p.give(o, member.NamingRuns(member.Vouch, o.vouched)...)
	}
}

// giveWriteOffs does as the commands do before any vouch or write-off.
func (p *Process) giveWriteOffs() {
	for _, o := range p.m.w.orders {
		if len(o.gone) > 0 {
			p.submit(o)
		}
	}
}

// VouchStanding hands a node a standing vouch, or the withdrawal of all that were ever given.
func (p *Process) VouchStanding(on bool) {
	p.m.w.Tell("the operator's standing vouch is %t from now, at %v", on, p.m)
	if on {
		p.giveWriteOffs()
		p.give(&order{standing: true}, member.Order{Kind: member.StandingVouch})
		return
	}
	held := p.m.orders()
	for _, earlier := range p.m.w.orders {
		if earlier.standsDespite(held) {
			name := earlier.issued.UnixMilli()
			p.give(&order{withdrawn: name}, member.WithdrawalOf(name))
		}
	}
}

// stands reports whether some orders have a standing vouch, and not its withdrawal.
func stands(orders []*order) bool {
	return slices.ContainsFunc(orders, func(o *order) bool { return o.standsDespite(orders) })
}

func (o *order) standsDespite(orders []*order) bool {
	name := o.issued.UnixMilli()
	return o.standing && !slices.ContainsFunc(orders, func(later *order) bool { return later.withdrawn == name })
}

// noteStandingVouch is told whether a process holds one, whenever that may have changed.
func (p *Process) noteStandingVouch(holds bool) {
	w := p.m.w
	if p.standing {
		w.standing--
		w.stoodUntil = w.now
	}
	if holds {
		w.standing++
	}
	p.standing = holds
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

func (w *World) stoodFor(r *run) bool {
	return w.standing > 0 || w.stoodUntil > 0 && w.stoodUntil >= r.began
}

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
		return !slices.ContainsFunc(w.Machines, func(m *Machine) bool { return m.Running() && m.hasOrder(o) })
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
