package whole

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/overlay"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// RingTime is promise T3: how long after a fault a node may still be unknown to the others.
const RingTime = 40 * overlay.DefaultRound

// A denial is a 404 for a blob that had been acknowledged when the get began. It breaks the promise unless every node
// that recorded the key is silent, emptied or rolled back, and the operator has said one of two untrue things.
type denial struct {
	*World
	*inquiry
	recorders []recorder
}

func (w *World) judgeDenial(get *inquiry) {
	b := get.blob
	d := denial{
		World: w, inquiry: get,
		recorders: slices.DeleteFunc(slices.Clone(b.recorders), func(r recorder) bool { return r.first > get.began }),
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
	case d.untrueWriteOff(put):
		return UntrueWriteOff
	case d.untrueVouch():
		return UntrueVouch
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
		list, _ := placement.BlockList(d.TrueView(), p)
		return len(before) < peer.WindowSize || placement.Includes(list, m.ID) || slices.ContainsFunc(d.answerers, func(a *Machine) bool { return a.listed(m, p, d.began) })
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

// untrueWriteOff reports whether a write-off let one side of a cut go on without a quorum. The put was taken on that
// side, the 404 was given on the other, and the cut has not been healed for 40 rounds.
func (d denial) untrueWriteOff(put ack) bool {
	cuts := slices.Concat(d.cuts, d.healed)
	across := func(other *Machine) bool { return d.apartSince(put.at, put.by, other) }
	if put.by == nil || !slices.ContainsFunc(append(d.answerers, d.asker.m), across) {
		return false
	}
	return d.allLackedAQuorum(put.quorums, func(c confirmation) bool {
		return slices.ContainsFunc(cuts, func(k *cut) bool { return d.byWriteOff(c, k) })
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

// byWriteOff reports whether an order stood in for a keeper's word, or started the list afresh, though that keeper
// still ran beyond a cut.
func (d denial) byWriteOff(c confirmation, k *cut) bool {
	at, by, needed := c.at, c.by, func(id ring.ID) bool { return !c.sufficed && c.keepers.has(id) && !c.counted.has(id) }
	if first, afresh := d.startedAfresh(c.keepers.id, c.partition); afresh {
		at, by, needed = first.at, first.by.m, func(id ring.ID) bool { return d.hasKept(id, c.partition) }
	}
	untrue := func(o *order) bool {
		ranOn := func(r *run) bool { return r.ended > o.at && k.parts(r.m, by) }
		return o.at <= at && slices.ContainsFunc(o.gone, func(id ring.ID) bool { return needed(id) && slices.ContainsFunc(d.runs[id], ranOn) })
	}
	return k.lasts(at) && slices.ContainsFunc(d.World.orders, untrue)
}

// hasKept reports whether a machine has been in some list of a partition's.
func (w *World) hasKept(id ring.ID, p partition.ID) bool {
	return slices.ContainsFunc(w.histories, func(e historyEntry) bool {
		return e.span.Contains(p) && slices.ContainsFunc(e.Pending(), func(m quorum.Member) bool { return m.ID == id })
	})
}

// untrueVouch reports whether the operator has vouched for a keeper of the key whose disk was restored or cloned.
func (d denial) untrueVouch() bool {
	return slices.ContainsFunc(d.Machines, func(m *Machine) bool {
		kept := func(p partition.ID) bool { return d.hasKept(m.ID, p) }
		return slices.ContainsFunc(d.runs[m.ID], d.vouchedUntruly) && slices.ContainsFunc(partitionsOf(d.blob), kept)
	})
}

// tell adds the evidence to the trace.
func (d denial) tell() {
	if d.Trace == nil {
		return
	}
	d.tellHistories(partition.Of(d.blob.Key))
	d.Tell("answered by %v", d.answerers)
	for _, put := range d.blob.acks {
		for _, q := range put.quorums {
			for _, c := range append([]confirmation{q}, d.changesBehind(q)...) {
				d.Tell("the put at %v rests on %v, at %.1f s, of list %v in partition %04x: %d keepers, margin %d",
					put.by, c.confirmers, c.at.Seconds(), c.keepers.id, c.partition, c.keepers.len(), c.keepers.margin())
			}
		}
	}
}
