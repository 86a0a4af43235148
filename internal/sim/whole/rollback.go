package whole

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/quorum"
)

// A life is some processes, each as far as one of its writes to the disk.
type life map[*Process]time.Duration

// A past is the life that has written a disk, and the open configurations that it learnt of.
type past struct {
	lived   life
	configs map[quorum.ConfigID]bool
}

func (p past) clone() past { return past{maps.Clone(p.lived), maps.Clone(p.configs)} }

// A rollback is a stretch of one machine's life that a disk with its identity knows nothing of.
// A clone makes two, which never end: neither disk knows what the other goes on to do.
type rollback struct {
	of          *Machine
	from, until time.Duration
	kept, later past    // of the old disk, and of the one that it forgets
	recorded    blobSet // by the old disk

	oldDiskIn *Machine
	starts    []*start // of the old disk
}

// A start is the moment at which an old disk ran again, and who was in reach of it.
type start struct {
	by      *Process
	at      time.Duration
	inReach []*Machine
}

// A sighting is a storage message, which shows how far its sender had written.
type sighting struct {
	of write
	by *Process
	at time.Duration
}

// noteRollback is told of an old disk that is about to replace the machine's. It may be from a life that was
// itself rolled back, and then it forgets more than what came after it.
func (m *Machine) noteRollback(old disk) {
	r := &rollback{of: m, from: peer.Never, until: m.w.now, kept: old.past, later: m.disk.past, recorded: old.recorded, oldDiskIn: m}
	for p, at := range r.later.lived {
		if at > r.kept.lived[p] {
			r.from = min(r.from, max(r.kept.lived[p], p.startedAt))
		}
	}
	// A disk that was rolled back before may have written nothing since, and the old one still predates what it once had.
	if r.from != peer.Never || slices.ContainsFunc(m.w.rollbacks, func(earlier *rollback) bool { return earlier.of == m }) {
		m.w.rollbacks = append(m.w.rollbacks, r)
	}
}

func (m *Machine) noteClone(other *Machine) {
	old := m.disk.clone()
	r := &rollback{of: m, from: m.w.now, until: peer.Never, kept: old.past, later: m.disk.past, recorded: old.recorded, oldDiskIn: other}
	if other.Process != nil { // it has started already, when there was no later life to witness
		r.starts = []*start{{at: m.w.now}}
	}
	m.w.rollbacks = append(m.w.rollbacks, r)
}

// noteStart watches who is in reach of an old disk that starts. Nobody can be asked in no time, so they must stay
// in reach for a few seconds. A guest can be, since it calls by itself. A second start counts only if the first was
// cut short: after that the disk is no longer the old one, but has a life of its own.
func (p *Process) noteStart() {
	const greeting, gap = 5 * time.Second, 100 * time.Millisecond
	m, w := p.m, p.m.w
	s := &start{by: p, at: w.now}
	lived := func(s *start) bool {
		return s.by != nil && s.by.ranFor(s.at) >= greeting
	}
	for _, r := range w.rollbacks {
		if r.oldDiskIn == m && !slices.ContainsFunc(r.starts, lived) {
			r.starts, s.inReach = append(r.starts, s), slices.Clone(w.Machines)
		}
	}
	var watch func()
	watch = func() {
		s.inReach = slices.DeleteFunc(s.inReach, func(other *Machine) bool {
			return p.dead || p.paused || w.foul() || other.ID == m.ID || !other.Running() || w.severed(m, other) || w.severed(other, m)
		})
		if len(s.inReach) > 0 && w.now < s.at+greeting {
			w.After(gap, watch)
		}
	}
	watch()
}

// forgets reports whether the old disk lacks a write that the machine had made.
func (r *rollback) forgets(w write) bool {
	return r.kept.lived[w.by] < w.at && w.at <= r.later.lived[w.by] || r.predates(w)
}

// predates reports whether the old disk is wholly from before a write of its machine's. The disk that it replaces
// may have lacked that write already, after an earlier rollback.
func (r *rollback) predates(w write) bool {
	older := w.by.m == r.of && w.at <= r.until && r.until != peer.Never && len(r.kept.lived) > 0
	for _, at := range r.kept.lived {
		older = older && at < w.at
	}
	return older
}

// witnessed is the contract's word: "a node that swapped storage messages with the disk's later life, ran ten
// seconds more and kept its own disk, is in reach when the old disk starts".
func (r *rollback) witnessed() bool {
	const runsOn = 10 * time.Second
	for _, s := range r.starts {
		for _, m := range s.inReach {
			if slices.ContainsFunc(m.sightings[r.of.ID], func(seen sighting) bool {
				keptDisk := !slices.ContainsFunc(m.mishaps, func(at time.Duration) bool { return seen.at <= at && at <= s.at })
				return seen.at <= s.at && r.forgets(seen.of) && !r.restored(seen.of) && seen.by.ranFor(seen.at) >= runsOn && keptDisk
			}) {
				return true
			}
		}
	}
	return false
}

// restored reports whether the machine has since been given a forgotten write back, by another old disk.
func (r *rollback) restored(w write) bool {
	return r.until != peer.Never && r.of.disk.lived[w.by] >= w.at
}

// erased reports whether the rollback took a blob's record from its machine, or a configuration in which the key
// was recorded. If the machine had recorded the key afresh when a get began, the rollback is mended and explains nothing.
func (r *rollback) erased(b *Blob, began time.Duration) bool {
	if i := slices.IndexFunc(b.recorders, func(made recorder) bool { return made.Machine == r.of }); i >= 0 {
		made := b.recorders[i]
		if made.latest > r.until && made.latest < began && r.of.disk.recorded.has(b) {
			return false
		}
		if !r.recorded.has(b) && made.latest >= r.from {
			return true
		}
	}
	return slices.ContainsFunc(b.lists, func(l listing) bool { return r.later.configs[l.ConfigID] && !r.kept.configs[l.ConfigID] })
}

func (r *rollback) String() string {
	return fmt.Sprintf("%v from %.1f to %.1f s", r.of, r.from.Seconds(), min(r.until, r.of.w.now).Seconds())
}
