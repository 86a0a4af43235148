package whole

import (
	"slices"
	"time"

	"driftwood/internal/storage/placement"
)

// judgeAway holds each node's list of the labs that are away against the truth. The thresholds are the manual's, and not the code's.
// A node may be RepairTime late in noticing anything.
func (w *World) judgeAway() {
	const startingTime = 5 * time.Minute
	holders := w.Select(func(m *Machine) bool {
		return m.Running() && m.Process.Overlay.Ready() && m.Process.Storage.Role.CopiesCount() // or it judges nobody
	})
	for _, holder := range holders {
		w.noteCauses(holder)
	}
	for _, holder := range holders {
		for _, away := range holder.Process.Storage.Away() {
			var causeAt time.Duration
			labs := w.Select(func(m *Machine) bool { return m.ID == away.ID })
			for _, lab := range labs {
				holder.paths[lab.number].awayAt, causeAt = w.now, max(causeAt, holder.paths[lab.number].causeAt)
				if away.HeardAt.IsZero() { // it has another holder's word
					causeAt = max(causeAt, w.lastCause(lab)+startingTime)
				}
			}
			switch {
			case len(labs) == 1 && w.mustHear(holder, labs[0]):
				w.Break(AwayIsTrue, "%v counts %v as away, which has been in its reach for %v", holder, labs[0], RepairTime)
			case w.now-causeAt > startingTime+RepairTime:
				w.Break(AwayIsTrue, "%v counts %v as away, %v after it could last be dark or starting", holder, labs, w.now-causeAt)
			}
		}
	}
}

// mustHear reports whether a lab has kept, and been in a holder's reach, for all of RepairTime, and is in its view.
// Where processors are modelled, every call between the two can fail for as long.
func (w *World) mustHear(holder, lab *Machine) bool {
	since := w.now - RepairTime
	if !lab.Running() || lab.Host != nil || max(w.foulAt, holder.Process.wokeAt(), lab.Process.wokeAt(), lab.unfitAt, lab.clonedAt, holder.clonedAt, holder.paths[lab.number].closedAt) >= since {
		return false
	}
	view := holder.Process.Overlay.Keepers()
	i := view.Index(lab.ID)
	return i < len(view.List) && view.List[i].ID == lab.ID && view.List[i].Stable && lab.Process.Storage.Role.CopiesCount()
}

// noteCauses finds the labs that a holder may take for away just now: all if it has just started, and those of campuses that may be dark.
func (w *World) noteCauses(holder *Machine) {
	const darkCampuses, darkLabs = 2, 3
	lit, silent := map[int]bool{}, map[int]bool{}
	for _, m := range w.Machines {
		lit[m.Campus] = lit[m.Campus] || m.AlwaysOn && w.mustHear(holder, m)
	}
	unheard := w.Select(func(m *Machine) bool { return m.AlwaysOn && m != holder && !lit[m.Campus] })
	for _, m := range unheard {
		silent[m.Campus] = true
	}
	for _, m := range w.Machines {
		p := &holder.paths[m.number]
		if p.causeAt = max(p.causeAt, holder.Process.startedAt); silent[m.Campus] && len(silent) >= darkCampuses && len(unheard) >= darkLabs {
			p.causeAt = w.now
		}
	}
}

func (w *World) lastCause(lab *Machine) (at time.Duration) {
	for _, m := range w.Machines {
		if lab.number < len(m.paths) {
			at = max(at, m.paths[lab.number].causeAt)
		}
	}
	return at
}

// countedAway counts the holders of a blob that have been out of a holder's reach since some time, and away at any moment of it.
func (w *World) countedAway(holder *Machine, b *Blob, since time.Duration) (count int) {
	for _, id := range holder.Process.Storage.Inventory.Others(b.Key) {
		isAway := func(m *Machine) bool {
			p := holder.paths[m.number]
			return m.ID == id && p.awayAt > since && (p.openAt <= since || !m.Stores(b))
		}
		if slices.ContainsFunc(w.Machines, isAway) {
			count++
		}
	}
	return count
}

// hasRoomForStranded reports whether a copy fits the twentieth of a store that such copies may take, outside its reserve and short of overfull.
// A copy that came for a stranded blob may since have become an ordinary one, so the node's own figure counts if it is the lower. So does its reserve.
func (m *Machine) hasRoomForStranded(b *Blob) bool {
	var taken int64
	for key := range m.disk.stranded {
		if other := m.w.byKey[key]; m.Stores(other) {
			taken += placement.Footprint(other.Size)
		}
	}
	taken = min(taken, m.Process.Storage.Inventory.ExtraRoom())
	room, limit := placement.Footprint(b.Size), m.storeLimit()
	reserve := min(m.reserve(), m.Process.Storage.Health.Reserve())
	return taken+room <= limit/20 && float64(m.disk.used+room) < placement.Overfull*float64(limit) && m.disk.used+room <= limit-reserve
}

// reserve is the most that the manual has a store keep free: a twentieth, or what it shares with two other machines.
func (m *Machine) reserve() int64 {
	shared := make([]int64, len(m.w.Machines)+1)
	for key := range m.disk.store {
		b := m.w.byKey[key]
		for _, other := range b.holders {
			if other != m {
				shared[other.number] += b.Size
			}
		}
	}
	slices.Sort(shared)
	return max(m.storeLimit()/20, min(m.disk.used, shared[len(shared)-1]+shared[len(shared)-2]))
}
