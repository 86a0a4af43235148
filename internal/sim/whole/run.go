package whole

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/quorum"
)

// A run is one machine's processes from one reboot to the next.
type run struct {
	quorum.Member // as it began
	m             *Machine
	began, ended  time.Duration // it has not ended while a process of it lives
	onOldDisk     bool          // it began on a disk that was restored or cloned
}

// A continuity is what the next start of a machine must be.
type continuity int

const (
	mustReboot  continuity = iota // the run folder is empty
	mayRestart                    // a process has run, but may not have got its note or its log written
	mustRestart                   // both folders are as a healthy process left them
)

// judgeStart is told who a new process takes itself for. It demands that a restart loses no vote, and that nothing else keeps one.
func (p *Process) judgeStart() {
	m, w, self := p.m, p.m.w, p.Storage.Index.Member
	goesOn := m.run != nil && m.run.Incarnation == self.Incarnation
	forgetful := m.disk.damaged || m.disk.writtenAt < m.reliedOn
	switch {
	case goesOn && (m.next == mustReboot || forgetful):
		w.Break(SameRun, "%v goes on as the same run after a reboot, or on a disk that lacks what that run had synced", m)
	case !goesOn && m.next == mustRestart:
		w.Break(SameRun, "%v takes a restart for a reboot", m)
	}
	if !goesOn {
		m.run = &run{Member: self, m: m, began: w.now, onOldDisk: m.disk.old}
		m.next, m.reliedOn = mayRestart, 0
		w.runs[m.ID] = append(w.runs[m.ID], m.run)
	}
	m.run.ended = peer.Never
}

// noteSync is told as a process learns how a sync has ended.
func (m *Machine) noteSync(failed bool) {
	if failed {
		m.next = mayRestart
	} else {
		m.next, m.reliedOn = mustRestart, m.disk.writtenAt
	}
}

// heirsOf lists the other runs on a member's disk, or on a copy of it, that have run since the member began.
func (w *World) heirsOf(member quorum.Member) (heirs []*run) {
	runs := w.runs[member.ID]
	own := slices.IndexFunc(runs, func(r *run) bool { return r.Incarnation == member.Incarnation })
	for i, r := range runs {
		if own >= 0 && i != own && r.Disk == member.Disk && r.ended > runs[own].began {
			heirs = append(heirs, r)
		}
	}
	return heirs
}

// couldVote reports whether, at some time in a stretch, a machine ran as a member, or as an heir of its that the operator had vouched for.
// A clone has no vote just because its original runs.
func (w *World) couldVote(m *Machine, member quorum.Member, from, until time.Duration) bool {
	return slices.ContainsFunc(w.runs[member.ID], func(r *run) bool {
		if r.m != m || r.ended < from || r.began > until {
			return false
		}
		return r.Incarnation == member.Incarnation || r.Disk == member.Disk && w.vouchedFor(r, until)
	})
}

// A rollback is a stretch of a machine's writes that an old disk has undone.
type rollback struct {
	of          *Machine
	from, until time.Duration
}

// Restored lists the nodes that an honest operator must write off before a vouch: those with a restored or cloned disk
// that has run since the last write-off which reached them.
func (w *World) Restored() (ids []ring.ID) {
	for _, m := range w.Machines {
		uncleared := func(r *run) bool { return r.onOldDisk && !writesOff(w.orders, m.ID, r.began, w.now) }
		if m.disk.old || slices.ContainsFunc(w.runs[m.ID], uncleared) {
			ids = append(ids, m.ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
