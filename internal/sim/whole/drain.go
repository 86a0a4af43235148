package whole

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/quorum"
)

// Drain has a node hand its copies over. The first time that it calls itself drained, that is judged.
func (p *Process) Drain() {
	p.m.w.Tell("%v drains", p.m)
	p.Do(func(peer.Time) {
		if !p.Storage.Role.Draining {
			p.Storage.Role.Draining = true
			p.watchDrain(p.m.w.now)
		}
	})
}

// Drained reports whether the node has told its operator that it may be switched off.
func (p *Process) Drained() bool { return p.drained }

func (p *Process) watchDrain(began time.Duration) {
	if p.drained = p.Storage.Drained(); p.drained {
		p.drainedAt = p.m.w.now
		p.m.w.Tell("%v is drained", p.m)
		p.judgeDrain(began)
	} else {
		p.later(250*time.Millisecond, func(peer.Time) { p.watchDrain(began) })
	}
}

// drainWasUndone reports whether a machine was drained and taken away, and disks have since been rolled back to
// before that. They may have been the only ones with its hand-offs, and it is then missed like any dead machine.
func (m *Machine) drainWasUndone() bool {
	return m.Destroyed && m.lastProcess != nil && m.lastProcess.drained && slices.ContainsFunc(m.w.rollbacks, func(r rollback) bool {
		erased := func(e historyEntry) bool { return r.from < e.at && e.at <= m.lastProcess.drainedAt }
		return m.lastProcess.drainedAt <= r.until && slices.ContainsFunc(r.of.histories, erased)
	})
}

// judgeDrain demands that switching off costs nothing: the machine has no copy, and whatever it knows of
// its own hand-offs, so do the others.
func (p *Process) judgeDrain(began time.Duration) {
	m, w := p.m, p.m.w
	if keys := m.disk.keys(); len(keys) > 0 {
		w.Break(FreeDrain, "%v calls itself drained, and has %v", m, w.byKey[keys[0]])
	}
	others := w.Select(func(other *Machine) bool { return other != m && other.Process != nil })
	if slices.ContainsFunc(w.Machines, func(other *Machine) bool { return other.Process == nil && other.stoppedAt > began }) {
		return // the one that it told may be down
	}
	self := p.Storage.Index.Member
	for _, span := range pieces(append(others, m)) {
		h := merged(votes(others, span.First))
		if slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return c.Open && slices.Contains(c.Pending(), self) }) {
			w.Break(FreeDrain, "%v calls itself drained, and partition %d waits for it", m, span.First)
		}
	}
}
