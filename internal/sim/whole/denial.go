package whole

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/overlay"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// RingTime is promise T3: how long after a fault a node may still be unknown to the others.
const RingTime = 40 * overlay.DefaultRound

// A denial is a 404 for a blob that had been acknowledged when the get began. The contract excuses it "only when
// every node that recorded the key is silent, written off, emptied or rolled back", and one of three things holds
// as well. Each method that tests for one quotes it.
type denial struct {
	*World
	*inquiry
	recorders   []recorder
	unwitnessed []*rollback // whose old disks have run
	// orderAnswers lets a write-off stand for a keeper's answer, which the contract does not.
	orderAnswers bool
}

func (w *World) judgeDenial(get *inquiry) {
	b := get.blob
	d := denial{
		World: w, inquiry: get,
		recorders:   slices.DeleteFunc(slices.Clone(b.recorders), func(r recorder) bool { return r.first > get.began }),
		unwitnessed: slices.DeleteFunc(slices.Clone(w.rollbacks), func(r *rollback) bool { return !w.keepsPast() || len(r.starts) == 0 || r.witnessed() }),
	}
	breach := func(why string) {
		d.tell()
		w.Break(NoFalse404, "%v said that %v does not exist, %s", get.asker.m, b, why)
	}
	if i := slices.IndexFunc(d.recorders, d.couldTell); i >= 0 {
		breach(fmt.Sprint("though ", d.recorders[i], " could have told it"))
		return
	}
	var excuse Excuse
	for _, put := range slices.Backward(b.acks) { // each acknowledgement is a promise of its own
		if put.at > get.began {
			continue
		}
		if e := d.excuse(put); excuse != Unavoidable || e == "" {
			excuse = e
		}
		if excuse == "" {
			break
		}
	}
	if excuse == "" {
		breach(fmt.Sprint("which was recorded by ", d.recorders))
		return
	}
	w.Excused[excuse]++
}

func (d denial) excuse(put ack) Excuse {
	if slices.ContainsFunc(d.recorders, func(r recorder) bool { return d.writtenOff(r.ID) }) {
		return WrittenOff
	}
	var changes []confirmation
	for _, c := range put.quorums {
		changes = append(changes, d.changesBehind(c)...)
	}
	undone := func() bool { return d.allUndone(put.quorums, d.putUndone) }
	switch {
	case d.splitByWriteOff(put, changes):
		return WrittenOff
	case d.onTwoCampusesAtOnce():
		return RolledBack
	case undone():
		return UndoneOnOneCampus
	}
	if d.orderAnswers = true; undone() || d.allWrittenOff(put.quorums) {
		return Unavoidable
	}
	return ""
}

// allWrittenOff reports whether the way to each of some lists is lost: the change that opened it is, or the way to the
// list that did. The lists ahead are those that lead on from there to the put. The contract excuses that only across a cut.
func (d denial) allWrittenOff(confirmations []confirmation, ahead ...quorum.ConfigID) bool {
	return len(confirmations) > 0 && !slices.ContainsFunc(confirmations, func(c confirmation) bool {
		changes, ahead := decisive(d.changesTo(c.keepers.id, c.partition)), append(slices.Clip(ahead), c.keepers.id)
		known := slices.DeleteFunc(slices.Clone(changes), func(change confirmation) bool { return d.givenUp(change, ahead) })
		return len(changes) == 0 || len(known) > 0 && !d.allWrittenOff(known, ahead...)
	})
}

// givenUp reports whether a write-off ended the wait for a list, and named everybody who had confirmed a change in it
// and was not rolled back unwitnessed. Its other keepers have answered, and neither they nor the answerers know of the lists ahead.
func (d denial) givenUp(change confirmation, ahead []quorum.ConfigID) bool {
	old := change.keepers
	named := func(id ring.ID) bool {
		return slices.ContainsFunc(d.orders, func(o *order) bool { return slices.Contains(o.gone, id) && d.waitedFor(change, o) })
	}
	avoidable := func(m *Machine) bool {
		knows := slices.ContainsFunc(ahead, func(id quorum.ConfigID) bool { return m.disk.configs[id] })
		if m == d.asker.m || slices.Contains(d.answerers, m) {
			return knows
		}
		return old.has(m.ID) && m == d.byID[m.ID] && !named(m.ID) && (knows || !d.answeredSince(m, change))
	}
	rest := change
	rest.confirmers = slices.DeleteFunc(slices.Clone(change.confirmers), func(w write) bool { return named(w.by.m.ID) })
	return len(rest.confirmers) < len(change.confirmers) && d.stillKnow(rest, (*rollback).forgets) == 0 && !slices.ContainsFunc(d.Machines, avoidable)
}

// waitedFor reports whether a list was open when an order was given, and somebody who has run since had yet to retire it.
func (d denial) waitedFor(c confirmation, o *order) bool {
	id := c.keepers.id
	return slices.ContainsFunc(d.openings[id], func(first opening) bool { return d.histories[first.entry].at <= o.at }) &&
		slices.ContainsFunc(d.Machines, func(m *Machine) bool {
			return (m.Running() || m.heardAt >= o.at) && slices.ContainsFunc(m.listsSince(nil, c.partition, o.at), func(l listing) bool { return l.ConfigID == id })
		})
}

// couldTell reports whether a recorder is neither silent, written off, emptied nor rolled back.
func (d denial) couldTell(r recorder) bool {
	forgetful := func(m *Machine) bool { // the recorder, or a twin that may have answered in its name
		return m.ID == r.ID && (m == r.Machine || m.Process != nil || m.stoppedAt >= d.began) && !m.disk.recorded.has(d.blob)
	}
	restored := slices.ContainsFunc(r.mishaps, func(at time.Duration) bool { return at >= d.began }) // it may have answered from the disk before
	return !d.silent(r.Machine) && !d.writtenOff(r.ID) && r.latest <= d.began && !restored && !slices.ContainsFunc(d.Machines, forgetful)
}

// silent reports whether a fault has kept a machine from the asker, during the get or too shortly before it
// for the ring to have mended. One that answered this very get is not silent, whatever else befell it, and nor is the asker.
func (d denial) silent(m *Machine) bool {
	if m == d.asker.m || slices.Contains(d.answerers, m) {
		return false
	}
	asker, since := d.asker.m, d.began-RingTime
	lost := max(m.lostAt[asker], asker.lostAt[m])
	return !m.Running() || max(m.Process.wokeAt(), d.asker.wokeAt()) > since || lost >= d.began || d.foulAt > since ||
		d.severedSince(since, asker, m) || d.severedSince(since, m, asker) || d.unnamed(m)
}

// unnamed reports whether a machine is too far from the key to keep it, is on no list of those who answered, and has lately
// been cut off from most of them. It may have kept the key beyond the cut, but nobody can know to ask it until it has told them.
func (d denial) unnamed(m *Machine) bool {
	near := func(p partition.ID) bool {
		before := slices.DeleteFunc(d.Keepers(), func(k *Machine) bool { return p.Start().DistanceTo(k.ID) >= p.Start().DistanceTo(m.ID) })
		return len(before) < peer.WindowSize || slices.ContainsFunc(d.answerers, func(a *Machine) bool { return a.listed(m, p, d.began) })
	}
	inTouch := slices.DeleteFunc(slices.Clone(d.answerers), func(a *Machine) bool { return d.severedSince(d.began-RingTime, m, a) })
	return 2*len(inTouch) < len(d.answerers) && !near(partition.Of(d.blob.Key)) && !near(partition.Of(partition.Fallback(d.blob.Key)))
}

// listed reports whether the machine, at some moment, still waited for another in a list of a partition's.
func (m *Machine) listed(other *Machine, p partition.ID, at time.Duration) bool {
	for _, e := range slices.Backward(m.histories) {
		if e.at < at && e.span.Contains(p) {
			return slices.ContainsFunc(e.Pending(), func(k quorum.Member) bool { return k.ID == other.ID })
		}
	}
	return false
}

// splitByWriteOff is the rest of excuse 1: a write-off "named keepers that were only cut off, or that had confirmed
// across a cut a change of keepers on which the put rests; the put was taken across that cut; and the cut has not
// been healed for 40 rounds".
func (d denial) splitByWriteOff(put ack, changes []confirmation) bool {
	for _, c := range slices.Concat(d.cuts, d.healed) {
		across := func(m *Machine) bool {
			return slices.ContainsFunc(append(d.answerers, d.asker.m), func(other *Machine) bool {
				return c.parts(m, other) && d.apartSince(put.at, m, other)
			})
		}
		onlyCutOff := func(m *Machine) bool {
			return slices.ContainsFunc(d.orders, func(o *order) bool {
				return slices.Contains(o.gone, m.ID) && (m.Process != nil || m.stoppedAt > o.at) && c.parts(m, o.givenTo) && c.lasts(o.at)
			}) && d.keeps(m, c.began-RingTime)
		}
		confirmedAcross := func(change confirmation) bool {
			return c.lasts(change.at) && slices.ContainsFunc(change.confirmers, func(w write) bool { return d.writtenOff(w.by.m.ID) && across(w.by.m) })
		}
		if c.lasts(put.at) && across(put.by) && (slices.ContainsFunc(d.Machines, onlyCutOff) || slices.ContainsFunc(changes, confirmedAcross)) {
			return true
		}
	}
	return false
}

// keeps reports whether a machine has been in a list of the key's keepers, and had not seen the last of them retired by a moment.
func (d denial) keeps(m *Machine, at time.Duration) bool {
	for _, p := range []partition.ID{partition.Of(d.blob.Key), partition.Of(partition.Fallback(d.blob.Key))} {
		lists := func(e historyEntry) bool {
			return e.span.Contains(p) && slices.ContainsFunc(e.Active, func(c quorum.Config) bool { return c.Open && d.listOf(c).has(m.ID) })
		}
		var left time.Duration
		for _, e := range m.histories {
			if e.at < at && e.span.Contains(p) {
				if left = e.at; lists(e) {
					left = 0
				}
			}
		}
		if slices.ContainsFunc(d.histories, func(e historyEntry) bool { return (left == 0 || e.at > at) && lists(e) }) {
			return true
		}
	}
	return false
}

// onTwoCampusesAtOnce is excuse 2: "disks were rolled back or cloned on two campuses at once, unwitnessed".
// Only those count that forgot something on which the key rests.
func (d denial) onTwoCampusesAtOnce() bool {
	bearing := slices.DeleteFunc(slices.Clone(d.unwitnessed), func(r *rollback) bool {
		return !slices.ContainsFunc(d.recorders, func(made recorder) bool { return r.from <= made.latest }) || !r.erased(d.blob, d.began)
	})
	return slices.ContainsFunc(bearing, func(a *rollback) bool {
		return slices.ContainsFunc(bearing, func(b *rollback) bool { return a.of.Campus != b.of.Campus && a.from < b.until && b.from < a.until })
	})
}

// allUndone reports whether a write was undone in every list that confirmed it, or else the change that opened that
// list was. Any one list that stands should have kept the key from being denied.
func (d denial) allUndone(confirmations []confirmation, undone func(confirmation) bool) bool {
	return len(confirmations) > 0 && !slices.ContainsFunc(confirmations, func(c confirmation) bool {
		return !undone(c) && !d.allUndone(decisive(d.changesTo(c.keepers.id, c.partition)), d.changeUndone)
	})
}

// decisive leaves out the lists that were not enough to open a change, unless none was and it took them all.
func decisive(changes []confirmation) []confirmation {
	if slices.ContainsFunc(changes, func(c confirmation) bool { return c.sufficed }) {
		return slices.DeleteFunc(changes, func(c confirmation) bool { return !c.sufficed })
	}
	return slices.DeleteFunc(changes, func(c confirmation) bool { return len(c.confirmers) == 0 })
}

// putUndone and changeUndone are excuse 3: "the put, or a change of keepers on which it rests, was confirmed on one
// campus only, because the keepers were not spread and no other campus answered. Every confirmer was rolled back
// or cloned, unwitnessed, and every other keeper of that time has answered since".
func (d denial) putUndone(put confirmation) bool {
	return d.undoneOnOneCampus(put, d.stillKnow(put, func(r *rollback, w write) bool {
		return !r.recorded.has(d.blob) && (r.from <= w.at && w.at <= r.until || r.predates(w))
	}))
}

// changeUndone goes on: "or the keepers were all on one campus, all confirmed the change, and all but fewer than a
// quorum were rolled back or cloned, unwitnessed".
func (d denial) changeUndone(change confirmation) bool {
	keepers, knowing := change.keepers, d.stillKnow(change, (*rollback).forgets)
	return d.undoneOnOneCampus(change, knowing) ||
		keepers.off(1) == 0 && change.confirmed().len() == keepers.len() && knowing < keepers.quorum()
}

func (d denial) undoneOnOneCampus(c confirmation, knowing int) bool {
	confirmed := c.confirmed()
	unheard := c.keepers.where(func(id ring.ID) bool {
		return !confirmed.has(id) && !(d.orderAnswers && d.writtenOff(id)) &&
			!slices.ContainsFunc(d.Machines, func(m *Machine) bool { return m.ID == id && d.answeredSince(m, c) })
	})
	return confirmed.len() > 0 && confirmed.off(1) == 0 && !c.keepers.spread() && knowing == 0 && unheard.len() == 0
}

// answeredSince reports whether a keeper has answered this get, or has been heard since it left the list for a newer one.
// That may be before the write, if a rollback had brought the list back and an answerer knows the newer one again.
// To have talked of other things, behind a cut, is no answer.
func (d denial) answeredSince(m *Machine, c confirmation) bool {
	return m == d.asker.m || slices.Contains(d.answerers, m) || slices.ContainsFunc(m.histories, func(e historyEntry) bool {
		knows := func(a *Machine) bool { return a.disk.configs[e.Current().ConfigID] }
		return e.at <= m.heardAt && e.leaves(c) && (m.heardAt > c.at || slices.ContainsFunc(d.answerers, knows))
	})
}

// stillKnow counts the confirmers whose word no unwitnessed rollback has undone.
func (d denial) stillKnow(c confirmation, undoes func(*rollback, write) bool) int {
	return c.confirmed().where(func(id ring.ID) bool {
		return !slices.ContainsFunc(c.confirmers, func(w write) bool {
			return w.by.m.ID == id && slices.ContainsFunc(d.unwitnessed, func(r *rollback) bool { return r.of == w.by.m && undoes(r, w) })
		})
	}).len()
}

// tell adds the evidence to the trace.
func (d denial) tell() {
	if d.Trace == nil {
		return
	}
	d.tellHistories(partition.Of(d.blob.Key))
	d.Tell("answered by %v; rollbacks %v, of which unwitnessed %v", d.answerers, d.rollbacks, d.unwitnessed)
	for _, put := range d.blob.acks {
		for _, q := range put.quorums {
			for _, c := range append([]confirmation{q}, d.changesBehind(q)...) {
				d.Tell("the put at %v rests on %v, at %.1f s, of list %v in partition %04x: %d keepers, margin %d",
					put.by, c.confirmers, c.at.Seconds(), c.keepers.id, c.partition, c.keepers.len(), c.keepers.margin())
			}
		}
	}
}
