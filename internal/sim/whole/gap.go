package whole

import (
	"errors"
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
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
		arose = func(p partition.ID) bool { return w.restartsWereAQuorum(p, get.vouched) }
	}
	if !slices.ContainsFunc(partitionsOf(get.blob), arose) {
		for _, p := range partitionsOf(get.blob) {
			w.tellHistories(p)
		}
		w.Break(NoNeedlessGap, "%v said of %v, though nothing that befell its keepers explains it: %v", get.asker.m, get.blob, err)
	}
}

// mayHaveAGap is all that can be said without the lists' past: a gap needs a write-off, or a restart.
func (w *World) mayHaveAGap(err error) bool {
	if errors.Is(err, env.ErrGapAfterReboots) {
		return w.restarted || len(w.rollbacks) > 0
	}
	return slices.ContainsFunc(w.orders, func(o *order) bool { return len(o.gone)+len(o.called) > 0 })
}

// GapMayLast reports whether err tells of a gap that need not have ended, with everybody in reach: one of a write-off,
// or one of a restart unless a vouch has reached all machines since the last start. Whether it could arise is judged at each get.
func (w *World) GapMayLast(err error) bool {
	return errors.Is(err, env.ErrGapAfterWriteOff) || errors.Is(err, env.ErrGapAfterReboots) && !slices.ContainsFunc(w.orders, func(o *order) bool {
		restartedSince := func(m *Machine) bool { return m.Process != nil && m.Process.startedAt >= o.at }
		return len(o.vouched) > 0 && !o.cutShort && !slices.ContainsFunc(w.Machines, restartedSince)
	})
}

// A term is a list of a partition's, and from when until when some disk had yet to retire it.
type term struct {
	quorum.Config
	from, until time.Duration
}

func (w *World) termsOf(p partition.ID) map[quorum.ConfigID]term {
	terms := map[quorum.ConfigID]term{}
	note := func(h quorum.History, from, until time.Duration) {
		for _, c := range h.Active {
			had, known := terms[c.ConfigID]
			if !known {
				had.from = from
			}
			c.Open = c.Open || had.Open
			terms[c.ConfigID] = term{c, min(from, had.from), max(until, had.until)}
		}
	}
	for _, m := range w.Machines {
		until := m.stoppedAt
		if m.Process != nil {
			until = w.now
			note(m.Process.Storage.Index.Vote(p).History, w.now, until)
		}
		for _, e := range slices.Backward(m.histories) {
			if !e.span.Contains(p) {
				continue
			}
			if slices.ContainsFunc(w.rollbacks, func(r *rollback) bool { return r.of == m && r.from >= e.at && r.from <= until }) {
				note(e.History, e.at, peer.Never) // an old disk has brought it back
			}
			note(e.History, e.at, until)
			until = e.at
		}
	}
	return terms
}

// named reports whether an order gave a keeper up while its list was still waited for.
func (w *World) named(t term, id ring.ID) bool {
	return slices.ContainsFunc(w.orders, func(o *order) bool { return o.at <= t.until && slices.Contains(o.gone, id) })
}

// writeOffLeftAGap reports whether orders named keepers that could by themselves have been a quorum, or started a history afresh.
func (w *World) writeOffLeftAGap(p partition.ID) bool {
	terms := w.termsOf(p)
	for _, t := range terms {
		if w.listOf(t.Config).couldGoOn(func(id ring.ID, _ int) bool { return w.named(t, id) }) {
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

// restartsWereAQuorum reports whether one campus's restarted machines, with any that were written off, could have been
// a quorum of a list that was still waited for. Some run of the list's machines must be left that is not vouched for.
func (w *World) restartsWereAQuorum(p partition.ID, vouched []uint32) bool {
	terms := w.termsOf(p)
	stillSpread := w.stillSpread(terms)
	for _, t := range terms {
		if stillSpread[t.ConfigID] {
			continue
		}
		l, restarted, unvouched := w.listOf(t.Config), map[ring.ID]bool{}, false
		for _, member := range t.Members {
			for _, run := range w.runsOf(member) {
				heir := run.startedAt <= t.until && !slices.Contains([]uint32{run.Storage.Index.Member.Incarnation}, member.Incarnation)
				if restarted[member.ID] = restarted[member.ID] || heir; heir || w.named(t, member.ID) {
					unvouched = unvouched || slices.ContainsFunc([]uint32{run.Storage.Index.Member.Incarnation}, func(i uint32) bool { return !slices.Contains(vouched, i) })
				}
			}
		}
		for _, one := range slices.AppendSeq(slices.Collect(maps.Values(l.campus)), maps.Values(l.standbys)) {
			if unvouched && l.couldGoOn(func(id ring.ID, campus int) bool { return w.named(t, id) || restarted[id] && campus == one }) {
				return true
			}
		}
	}
	return false
}

// stillSpread marks the lists whose keepers were spread when the restarts began, and have all returned, with no write-off.
// Those may leave no gap. It takes no list's word on who was away: that is whoever was down when the list was made.
func (w *World) stillSpread(terms map[quorum.ConfigID]term) map[quorum.ConfigID]bool {
	still, keepers := map[quorum.ConfigID]bool{}, map[quorum.ConfigID][]quorum.Member{}
	if len(w.rollbacks) > 0 || slices.ContainsFunc(w.orders, func(o *order) bool { return len(o.gone) > 0 }) {
		return nil
	}
	ids := slices.SortedFunc(maps.Keys(terms), quorum.ConfigID.Compare)
	for i, id := range ids {
		t := terms[id]
		keepers[id] = slices.Clone(t.Members)
		for _, before := range slices.Backward(ids[:i]) {
			if b := terms[before]; !b.Open || before.Epoch == id.Epoch || b.from > t.from {
				continue
			}
			for _, member := range keepers[before] {
				if m := w.byID[member.ID]; still[before] && m != nil && !w.listOf(t.Config).has(m.ID) && m.returnedFrom(t.from) {
					keepers[id] = append(keepers[id], member)
				}
			}
			break
		}
		still[id] = w.listOf(quorum.Config{Members: keepers[id]}).spread() && (w.listOf(t.Config).spread() || w.firmCampuses(keepers[id], t.Members) > 1)
	}
	return still
}

// firmCampuses counts those with a lab machine among the keepers, or three laptops that have yet to go home. With fewer than two,
// a list may give up its absent keepers, or every put would hang on a laptop. That is among the README's known issues.
func (w *World) firmCampuses(keepers, present []quorum.Member) (firm int) {
	counts, labs := map[int]int{}, map[int]bool{}
	for _, member := range keepers {
		if m := w.byID[member.ID]; m != nil {
			if slices.Contains(present, member) {
				counts[m.Campus]++
			}
			labs[m.Campus] = labs[m.Campus] || !slices.ContainsFunc(m.runs, func(p *Process) bool { return !p.Storage.Role.Stable })
		}
	}
	for campus, hasLab := range labs {
		if hasLab || counts[campus] >= 3 {
			firm++
		}
	}
	return firm
}

// returnedFrom reports whether the machine was down at some time, without having drained, and is back on its own disk.
func (m *Machine) returnedFrom(at time.Duration) bool {
	return m.Process != nil && len(m.mishaps) == 0 && !slices.ContainsFunc(m.runs, func(p *Process) bool {
		return p.startedAt <= at && (p.Storage.Role.Draining || !p.dead || p.breaks[len(p.breaks)-1] > at)
	})
}

// runsOf lists the run that was a member, and the others on its disk, or a copy of it, that have run since it began.
func (w *World) runsOf(member quorum.Member) (runs []*Process) {
	for _, m := range w.Select(func(m *Machine) bool { return m.ID == member.ID }) {
		runs = append(runs, m.runs...)
	}
	i := slices.IndexFunc(runs, func(p *Process) bool {
		return slices.Contains([]uint32{p.Storage.Index.Member.Incarnation}, member.Incarnation)
	})
	if i < 0 {
		return nil
	}
	own := runs[i]
	return slices.DeleteFunc(runs, func(p *Process) bool {
		return p != own && (p.disk != member.Disk || p.dead && p.breaks[len(p.breaks)-1] <= own.startedAt)
	})
}
