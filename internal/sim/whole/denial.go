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

// A denial is a 404 for a blob that had been acknowledged when the get began. It breaks the promise unless every node
// that recorded the key is silent, emptied or rolled back, and the fleet is in one of the two situations of the
// README's known issues. Each method that tests for one says what it is.
type denial struct {
	*World
	*inquiry
	recorders   []recorder
	unwitnessed []*rollback // whose old disks have run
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
		if excuse = d.excuse(put); excuse == "" {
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
	switch {
	case d.twoLiveSides(put):
		return TwoLiveSides
	case d.onTwoCampusesAtOnce() || d.vouchedFor():
		return OldDisks
	}
	return ""
}

// couldTell reports whether a recorder is neither silent, emptied nor rolled back.
func (d denial) couldTell(r recorder) bool {
	forgetful := func(m *Machine) bool { // the recorder, or a twin that may have answered in its name
		return m.ID == r.ID && (m == r.Machine || m.Process != nil || m.stoppedAt >= d.began) && !m.disk.recorded.has(d.blob)
	}
	restored := slices.ContainsFunc(r.mishaps, func(at time.Duration) bool { return at >= d.began }) // it may have answered from the disk before
	return !d.silent(r.Machine) && r.latest <= d.began && !restored && !slices.ContainsFunc(d.Machines, forgetful)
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

// twoLiveSides is the first situation: a write-off of keepers beyond a cut, or unwitnessed clones of running keepers,
// let one side go on without a quorum. The put was taken on that side, the 404 was given on the other, and the cut
// has not been healed for 40 rounds.
func (d denial) twoLiveSides(put ack) bool {
	cuts := slices.Concat(d.cuts, d.healed)
	across := func(other *Machine) bool { return d.apartSince(put.at, put.by, other) }
	if !slices.ContainsFunc(append(d.answerers, d.asker.m), across) {
		return false
	}
	return d.allLackedAQuorum(put.quorums, func(c confirmation) bool {
		return d.byClones(c) || slices.ContainsFunc(cuts, func(k *cut) bool { return d.byWriteOff(c, k) })
	})
}

// allLackedAQuorum reports whether a write went on without a quorum in every list that confirmed it, or else the change
// that opened that list did. Any one list that stands should have kept the key from being denied.
func (d denial) allLackedAQuorum(confirmations []confirmation, lacked func(confirmation) bool) bool {
	return len(confirmations) > 0 && !slices.ContainsFunc(confirmations, func(c confirmation) bool {
		return !lacked(c) && !d.allLackedAQuorum(decisive(d.changesTo(c.keepers.id, c.partition)), lacked)
	})
}

// decisive leaves out the lists that were not enough to open a change, unless none was and it took them all.
func decisive(changes []confirmation) []confirmation {
	if slices.ContainsFunc(changes, func(c confirmation) bool { return c.sufficed }) {
		return slices.DeleteFunc(changes, func(c confirmation) bool { return !c.sufficed })
	}
	return changes
}

// byWriteOff reports whether an order that named keepers beyond a cut stood in for their word, or started the list afresh.
func (d denial) byWriteOff(c confirmation, k *cut) bool {
	at, by, needed := c.at, c.by, func(id ring.ID) bool { return !c.sufficed && c.keepers.has(id) && !c.confirmed().has(id) }
	if first, afresh := d.startedAfresh(c.keepers.id, c.partition); afresh {
		at, by, needed = first.at, first.by.m, func(id ring.ID) bool { return d.hasKept(id, c.partition) }
	}
	return k.lasts(at) && slices.ContainsFunc(d.Machines, func(m *Machine) bool {
		named := func(o *order) bool { return o.at <= at && slices.Contains(o.gone, m.ID) }
		return needed(m.ID) && k.parts(m, by) && slices.ContainsFunc(d.orders, named)
	})
}

// hasKept reports whether a machine has been in some list of a partition's.
func (w *World) hasKept(id ring.ID, p partition.ID) bool {
	return slices.ContainsFunc(w.histories, func(e historyEntry) bool {
		return e.span.Contains(p) && slices.ContainsFunc(e.Pending(), func(m quorum.Member) bool { return m.ID == id })
	})
}

// byClones reports whether there was no quorum without unwitnessed clones, which must be on two campuses if the keepers
// are spread. The original of a clone that has restarted is a clone as well: nothing tells them apart.
func (d denial) byClones(c confirmation) bool {
	clones := c.keepers.where(func(id ring.ID) bool {
		return slices.ContainsFunc(c.confirmers, func(w write) bool {
			return w.by.m.ID == id && !c.keepers.lists(w.by) &&
				slices.ContainsFunc(d.unwitnessed, func(r *rollback) bool { return r.until == peer.Never && r.oldDiskIn == w.by.m && r.from <= c.at })
		})
	})
	rest := c.confirmed().where(func(id ring.ID) bool { return !clones.has(id) })
	return clones.len() > 0 && !c.keepers.isQuorum(rest) && (clones.off(1) > 0 || !c.keepers.spread())
}

// bearing is the unwitnessed rollbacks that forgot something on which the key rests.
func (d denial) bearing() []*rollback {
	return slices.DeleteFunc(slices.Clone(d.unwitnessed), func(r *rollback) bool {
		return !slices.ContainsFunc(d.recorders, func(made recorder) bool { return r.from <= made.latest }) || !r.erased(d.blob, d.began)
	})
}

// onTwoCampusesAtOnce is the second situation: old disks that nobody witnessed, rolled back or cloned on two campuses at once.
func (d denial) onTwoCampusesAtOnce() bool {
	bearing := d.bearing()
	return slices.ContainsFunc(bearing, func(a *rollback) bool {
		return slices.ContainsFunc(bearing, func(b *rollback) bool { return a.of.Campus != b.of.Campus && a.from < b.until && b.from < a.until })
	})
}

// vouchedFor is the rest of it: or on one campus, where that left a gap which the operator's vouch then lifted.
// The vouch must have come after the old disk's start, and the key must have been in such a gap but for it.
func (d denial) vouchedFor() bool {
	lifted := func(r *rollback) bool {
		return slices.ContainsFunc(d.orders, func(o *order) bool { return len(o.vouched) > 0 && r.starts[0].at <= o.at })
	}
	return slices.ContainsFunc(d.bearing(), lifted) &&
		slices.ContainsFunc(partitionsOf(d.blob), func(p partition.ID) bool { return d.restartsWereAQuorum(p, nil) })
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
