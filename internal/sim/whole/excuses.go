package whole

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// history is the events that can excuse a false 404, or allow a write-off.
type history struct {
	ordered, drained bool
	writeOffs        []writeOff
	rollbacks        []rollback
	clones           [][2]*Machine
	ghosts           []ghost

	foundings int
	lineage   map[ledger.RosterID]int // the earliest founding that each roster descends from, counted from 1
	converts  map[convert]bool
}

type writeOff struct {
	clerk ring.ID
	view  peer.Keepers
}

type rollback struct{ before, after disk }

// A ghost is the last ledgers of a clone that is gone. Its sign-offs live on, in the name of a seat that may never have made them.
type ghost struct {
	of      *Machine
	ledgers []placement.Run[ledger.Standing]
}

// A convert is a node that, on some slices, has known of a later founding alone.
type convert struct {
	id   ring.ID
	span placement.Span
}

// OrderWriteOff gives every running node the operator's order.
func (w *World) OrderWriteOff() {
	w.Tell("the operator orders a write-off")
	w.history.ordered = true
	for _, m := range w.Select((*Machine).Running) {
		storage := m.Process.Replica
		m.Process.Do(func(now peer.Time) { storage.WriteOff(now, 0, storage.Wall(now)) })
	}
}

// watchLedgers is called with each record that a node journals, since every change of a ledger is one.
func (p *Process) watchLedgers() {
	if !p.watching {
		p.watching = true
		p.m.w.After(0, func() {
			p.watching = false
			p.noteWriteOffs()
			_, p.m.ledgers = p.Replica.Ledgers()
			p.m.w.history.traceLineage(p.m)
		})
	}
}

func (p *Process) noteWriteOffs() {
	w := p.m.w
	if count := p.Replica.Stats().WriteOffs; count > p.writeOffs {
		w.Tell("%v writes off", p.m)
		p.writeOffs = count
		w.history.writeOffs = append(w.history.writeOffs, writeOff{p.m.ID, p.Overlay.Keepers()})
		if !w.history.ordered && w.now < p.Replica.WriteOffAfter {
			w.Break(NoRashBet, "%v wrote seats off with no order", p.m)
		}
	}
}

// wroteOff reports whether the clerk of a slice that may have accepted the blob has written seats off.
func (h *history) wroteOff(b *Blob) bool {
	return slices.ContainsFunc(h.writeOffs, func(o writeOff) bool {
		return slices.ContainsFunc(b.names(), func(name blob.Key) bool {
			window, _ := placement.Window(o.view, placement.SliceOf(name))
			return len(window) > 0 && window[0].ID == o.clerk
		})
	})
}

// forgot reports whether a seat has had this very name on one disk and lacked it on another, or was haunted when it took it.
func (h *history) forgot(b *Blob) bool {
	return slices.ContainsFunc(b.names(), func(name blob.Key) bool {
		return slices.Contains(b.haunted, name) ||
			slices.ContainsFunc(h.rollbacks, func(r rollback) bool { return r.before.knows(name) && !r.after.knows(name) }) ||
			slices.ContainsFunc(h.clones, func(twins [2]*Machine) bool { return twins[0].disk.knows(name) != twins[1].disk.knows(name) })
	})
}

// endClones is told of a disk that is about to be emptied. It and its clone excuse only the names that they differ on now.
func (h *history) endClones(m *Machine) {
	h.clones = slices.DeleteFunc(h.clones, func(twins [2]*Machine) bool {
		if twins[0] != m && twins[1] != m {
			return false
		}
		h.rollbacks = append(h.rollbacks, rollback{twins[0].disk, twins[1].disk}, rollback{twins[1].disk, twins[0].disk})
		survivor := twins[1-slices.Index(twins[:], m)]
		h.ghosts = append(h.ghosts, ghost{survivor, m.ledgers})
		return true
	})
}

// haunts reports, at an acknowledgement, whether a seat has taken the name for a roster that its clone had left,
// or has renewed a roster one way while its clone, which knew nothing of that, signed it off for another.
func (h *history) haunts(name blob.Key) bool {
	return slices.ContainsFunc(h.ghosts, func(g ghost) bool {
		own, clones := ledgerFor(name, g.of.ledgers), ledgerFor(name, g.ledgers)
		return g.of.disk.knows(name) && (own.NewestOpen().Compare(clones.NewestOpen().RosterID) < 0 || forked(g.of.ID, own, clones))
	})
}

// forked reports whether a seat and its clone have both left one roster, each for a roster that the other has never heard of.
// The clone may have seen the old one settled. Once the seat has too, the two sides have met.
func forked(id ring.ID, own, clones ledger.Ledger) bool {
	signed := func(r ledger.Roster) bool {
		i := slices.IndexFunc(r.Seats, func(seat ledger.Seat) bool { return seat.ID == id })
		return i >= 0 && r.SignedOff&(1<<i) != 0
	}
	bothLeft := func(r ledger.Roster) bool {
		return signed(r) && (r.Generation < clones.Floor ||
			slices.ContainsFunc(clones.Rosters, func(same ledger.Roster) bool { return same.RosterID == r.RosterID && signed(same) }))
	}
	return !heardOf(own, clones.NewestOpen()) && !heardOf(clones, own.NewestOpen()) && slices.ContainsFunc(own.Rosters, bothLeft)
}

// heardOf counts settled rosters too, or a seat that had merely gone on from its clone's would seem to have forked.
func heardOf(l ledger.Ledger, r ledger.Roster) bool {
	return l.Knows(r.RosterID) || r.Generation < l.Floor || slices.Contains(l.Settled, r.RosterID)
}

func (h *history) noteFounding(p *Process) {
	_, runs := p.Replica.Ledgers()
	h.foundings++
	h.lineage[runs[0].Value.Ledger.Newest().RosterID] = h.foundings
}

// traceLineage has each new roster descend from those beside it. One that stands alone is a write-off's,
// which has an excuse of its own.
func (h *history) traceLineage(m *Machine) {
	for _, run := range m.ledgers {
		founding := 0
		for _, r := range run.Value.Ledger.Rosters {
			if known := h.lineage[r.RosterID]; known != 0 && (founding == 0 || known < founding) {
				founding = known
			}
		}
		for _, r := range run.Value.Ledger.Rosters {
			if h.lineage[r.RosterID] == 0 {
				h.lineage[r.RosterID] = founding
			}
		}
		if founding > 1 {
			h.converts[convert{m.ID, run.Span}] = true
		}
	}
}

// foundedApart reports whether three nodes have taken a later founding for all there is to a slice that may have accepted the blob.
func (h *history) foundedApart(b *Blob) bool {
	return slices.ContainsFunc(b.names(), func(name blob.Key) bool {
		nodes := map[ring.ID]bool{}
		for c := range h.converts {
			if c.span.Contains(placement.SliceOf(name)) {
				nodes[c.id] = true
			}
		}
		return len(nodes) >= 3
	})
}

// DoubtIsFinal reports whether some clerks are in doubt, and each of them for a reason that only a write-off
// can end: it finds no ledger, or a quorum of some roster has lost its disks. Every machine that is left must be running.
func (w *World) DoubtIsFinal() bool {
	alive, doubters := ledger.Witnesses{}, 0
	for _, m := range w.Members() {
		seat, _ := m.Process.Replica.Ledgers()
		alive[seat] = ledger.Standing{Warm: true}
	}
	for _, m := range w.Members() {
		if stats := m.Process.Replica.Stats(); stats.SlicesInDoubt+stats.SlicesRefusingPuts > 0 {
			if doubters++; !m.Process.clerksForTheDead(alive) {
				return false
			}
		}
	}
	return doubters > 0
}

func (p *Process) clerksForTheDead(alive ledger.Witnesses) bool {
	_, runs := p.Replica.Ledgers()
	for _, s := range placement.StretchesOf(p.Overlay.Keepers(), p.m.ID) {
		for _, run := range runs {
			if l := run.Value.Ledger; s.Window[0].ID == p.m.ID && s.Overlaps(run.Span) && (l.Empty() || len(l.Unaccounted(alive)) > 0) {
				return true
			}
		}
	}
	return false
}
