package whole

import (
	"slices"
	"time"
)

const (
	// RepairTime, plus the bytes' time at repairRate, is how long a blob may have under three copies in reach.
	RepairTime = time.Minute
	repairRate = laptopRate
)

// path is when one machine could last exchange datagrams with another, when it last could not,
// and when no chain of datagrams had yet led to it from the other.
type path struct {
	openAt, closedAt, unheardAt time.Duration
	// The one last counted the other as away at awayAt, and last had a cause to at causeAt.
	awayAt, causeAt time.Duration
}

// WatchRepair judges from now on, through every fault, that no blob is left at risk where repair could run.
// It samples every path in the fleet, so it is not for thousands of machines.
func (w *World) WatchRepair() {
	const gap, judgeEvery = 500 * time.Millisecond, 10
	ticks := 0
	var tick func()
	tick = func() {
		w.samplePaths()
		if ticks++; ticks%judgeEvery == 0 {
			w.judgeAway()
			w.judgeNeglect()
		}
		w.After(gap, tick)
	}
	tick()
}

func (w *World) samplePaths() {
	if w.foul() {
		w.foulAt = w.now
	}
	standing := w.Select(func(m *Machine) bool { return !m.Destroyed })
	for _, a := range standing {
		for len(a.paths) < len(w.Machines) {
			a.paths = append(a.paths, path{closedAt: w.now})
		}
		if !a.Running() || !a.Process.Overlay.Self().Keeper || a.DiskFails || a.JournalHangs || a.storeLimit() != a.lastLimit {
			a.unfitAt, a.lastLimit = w.now, a.storeLimit()
		}
		for _, b := range standing {
			if a != b && a.ID == b.ID {
				a.clonedAt = w.now
			}
			if a.heardOf.Bit(b.number) == 0 {
				a.paths[b.number].unheardAt = w.now
			}
			if a.Running() && b.Running() && !w.severed(a, b) && !w.severed(b, a) {
				a.paths[b.number].openAt = w.now
			} else {
				a.paths[b.number].closedAt = w.now
			}
		}
	}
}

// judgeNeglect looks for a holder that has had too few others in reach for the whole of RepairTime,
// and for all that time a keeper with room. A stranded blob is owed less room, but no more time.
func (w *World) judgeNeglect() {
	const promised = 3
	var fullest int64
	for _, m := range w.Machines {
		fullest = max(fullest, m.disk.used)
	}
	since := w.now - RepairTime - timeFor(fullest, repairRate)
	if w.foulAt > since {
		return
	}
	for _, b := range w.Blobs {
		if !b.Promised() || b.ackedAt > since || b.changedAt > since {
			continue
		}
		for _, holder := range b.holders {
			inReach := 0
			for _, other := range b.holders {
				if holder.paths[other.number].openAt > since {
					inReach++
				}
			}
			steady := func(m *Machine) bool {
				return m.Running() && max(m.Process.wokeAt(), m.clonedAt, holder.paths[m.number].closedAt) < since
			}
			if inReach >= promised || !steady(holder) || !holder.hasSound(b) {
				continue
			}
			hasRoom := (*Machine).HasRoomFor
			if inReach+w.countedAway(holder, b, since) >= promised {
				hasRoom = (*Machine).hasRoomForStranded
			}
			taker := func(m *Machine) bool {
				return steady(m) && max(m.unfitAt, m.freedAt) < since && !m.Stores(b) && hasRoom(m, b) && w.couldMeet(holder, m, since)
			}
			if i := slices.IndexFunc(w.Machines, taker); i >= 0 {
				w.Break(NothingLost, "%v has had %d copies of %v in reach for %v, while %v had room", holder, inReach, b, w.now-since, w.Machines[i])
			}
		}
	}
}

// couldMeet is false only for strangers on an island: those that have been in reach of each other all the time fall into
// two groups, neither has a join address in the other, and no chain of datagrams had led from one to the other when that time began.
func (w *World) couldMeet(a, b *Machine, since time.Duration) bool {
	knows := func(m, other *Machine) bool {
		return m.paths[other.number].unheardAt < since || slices.Contains(m.Join, other)
	}
	group := []*Machine{a}
	for i := 0; i < len(group); i++ {
		for number, path := range group[i].paths {
			if m := w.Machines[number]; !m.Destroyed && path.closedAt < since && (knows(group[i], m) || knows(m, group[i])) && !slices.Contains(group, m) {
				group = append(group, m)
			}
		}
	}
	return !w.keepsPast() || slices.Contains(group, b)
}
