package whole

import (
	"errors"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// judgeGap is told of each get that ends in a gap. One of that kind must have arisen in the key's own list or its fallback.
func (w *World) judgeGap(get *inquiry, err error) {
	if !w.keepsPast() {
		if !w.mayHaveAGap(err) {
			w.Break(NoNeedlessGap, "%v said of %v, though nothing in the whole fleet explains it: %v", get.asker.m, get.blob, err)
		}
		return
	}
	arose := w.writeOffLeftAGap
	if errors.Is(err, env.ErrGapAfterReboots) {
		arose = func(p partition.ID) bool { return w.rebootsLeftAGap(p, get.orders) }
	}
	switch {
	case slices.ContainsFunc(partitionsOf(get.blob), arose):
	case errors.Is(err, env.ErrGapAfterWriteOff) && slices.ContainsFunc(partitionsOf(get.blob), w.foundedTwice):
		w.Excused[TwoFoundings]++
	default:
		for _, p := range partitionsOf(get.blob) {
			w.tellFirstGap(p)
			w.tellHistories(p)
		}
		w.Break(NoNeedlessGap, "%v said of %v, though nothing that befell its keepers explains it: %v", get.asker.m, get.blob, err)
	}
}

// mayHaveAGap is all that can be said without the lists' past: a gap needs a write-off, or a reboot.
func (w *World) mayHaveAGap(err error) bool {
	if errors.Is(err, env.ErrGapAfterReboots) {
		return slices.ContainsFunc(w.Machines, func(m *Machine) bool { return len(w.runs[m.ID]) > 1 })
	}
	return slices.ContainsFunc(w.orders, func(o *order) bool { return len(o.gone) > 0 })
}

// A term is a list of a partition's, and for each member until when some disk lacked its hand-off.
type term struct {
	quorum.Config
	until map[quorum.Member]time.Duration
}

func (w *World) termsOf(p partition.ID) map[quorum.ConfigID]term {
	terms := map[quorum.ConfigID]term{}
	note := func(h quorum.History, until time.Duration) {
		for _, c := range h.Active {
			if terms[c.ConfigID].until == nil {
				terms[c.ConfigID] = term{c, map[quorum.Member]time.Duration{}}
			}
			for _, member := range unheard(c) {
				terms[c.ConfigID].until[member] = max(terms[c.ConfigID].until[member], until)
			}
		}
	}
	for _, m := range w.Machines {
		until := m.stoppedAt
		if m.Process != nil {
			until = w.now
			note(m.Process.Storage.Index.Vote(p).History, until)
		}
		for _, e := range slices.Backward(m.histories) {
			if !e.span.Contains(p) {
				continue
			}
			if slices.ContainsFunc(w.rollbacks, func(r rollback) bool { return r.of == m && e.at <= r.from && r.from <= until }) {
				note(e.History, peer.Never) // an old disk has brought it back
			}
			note(e.History, until)
			until = e.at
		}
	}
	return terms
}

// unheard lists the members that have not handed a list off, themselves or by an heir that is vouched for.
func unheard(c quorum.Config) (members []quorum.Member) {
	for i, member := range c.Members {
		if c.HandedOff>>i&1 == 0 && !c.Nameless {
			members = append(members, member)
		}
	}
	return members
}

// heirsIn lists the runs that a member rebooted into while a list still needed its word.
func (w *World) heirsIn(t term, member quorum.Member) []*run {
	return slices.DeleteFunc(w.heirsOf(member), func(r *run) bool { return r.began > t.until[member] })
}

// givenUp reports whether an order named a member while a list still needed its word, or after an heir had given
// that word, and nobody had vouched for it.
func (w *World) givenUp(t term, member quorum.Member) bool {
	return slices.ContainsFunc(w.orders, func(o *order) bool {
		if !slices.Contains(o.gone, member.ID) {
			return false
		}
		unvouched := func(r *run) bool { return !vouchesFor(w.orders, r, o.at) }
		return o.at <= t.until[member] || slices.ContainsFunc(w.heirsIn(t, member), unvouched)
	})
}

// writeOffLeftAGap reports whether orders named keepers that could by themselves have been a quorum, or started a history afresh.
func (w *World) writeOffLeftAGap(p partition.ID) bool {
	terms := w.termsOf(p)
	for _, t := range terms {
		if w.listOf(t.Config).hasQuorumOf(func(member quorum.Member) bool { return w.givenUp(t, member) }) {
			return true
		}
	}
	for id := range terms {
		if _, afresh := w.startedAfresh(id, p); afresh {
			return true
		}
	}
	return false
}

// foundedTwice reports whether an untrue vouch has let a copy of the founder open lists, as the original has.
func (w *World) foundedTwice(p partition.ID) bool {
	foundings := map[uint32]bool{}
	for _, e := range w.histories {
		if e.span.Contains(p) && len(e.Current().Members) >= quorum.MinMembers {
			foundings[e.Founding] = true
		}
	}
	vouchedFor := func(m *Machine) bool { return slices.ContainsFunc(w.runs[m.ID], w.vouchedUntruly) }
	return len(foundings) > 1 && slices.ContainsFunc(w.foundersCopies, vouchedFor)
}

// rebootsLeftAGap reports whether the machines that rebooted before they had left one list, with any that were written
// off, could have been a quorum of it. One of those runs must be left that the asker had no vouch for.
func (w *World) rebootsLeftAGap(p partition.ID, askers []*order) bool {
	for _, t := range w.termsOf(p) {
		voteless := func(member quorum.Member) bool { return len(w.heirsIn(t, member)) > 0 || w.givenUp(t, member) }
		unvouched := func(member quorum.Member) bool {
			return slices.ContainsFunc(w.heirsIn(t, member), func(r *run) bool { return !vouchesFor(askers, r, w.now) })
		}
		if slices.ContainsFunc(t.Members, unvouched) && w.listOf(t.Config).hasQuorumOf(voteless) {
			return true
		}
	}
	return false
}
