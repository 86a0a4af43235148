package reconfig

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/upkeep"
)

// Work that restores votes (votes.go) is upkeep.Vital, and never waits for the ceiling on upkeep. All other reports wait for room under it.
// Work that has waited may take what the rest must leave, and at last a small floor, so that puts and 404s are back within their 40 rounds.
// A change is priced whole before it begins, and is then seen through, since half of one refuses puts.

const (
	// exchangeBytes is about what one exchange of reports takes.
	exchangeBytes = 300
	// urgent is the highest priority that still waits. It may take all the room that gossip does not need.
	urgent = upkeep.Ring
)

// A shortfall is one line of work's wait for room.
type shortfall struct {
	since, lastAt peer.Time
	floor         budget.Floor
}

// A demand is the room that some work needs.
type demand struct {
	priority upkeep.Priority
	bytes    int
	spare    int       // that it also leaves, unless it is urgent
	callee   ring.ID   // who must have room too, if any
	movedAt  peer.Time // when its list last changed
	harmless bool      // no puts or 404s are known to wait for it
}

func (r *Reconfigurer) hasRoom(now peer.Time, d demand, p upkeep.Priority) bool {
	switch {
	case p == upkeep.Vital:
		return true
	case p > urgent:
		return r.Ceiling.Fits(now, p, d.bytes+d.spare) && r.Ceiling.Welcomes(now, d.callee, p)
	case r.isStarting(now):
		return r.Ceiling.Fits(now, upkeep.Holders, d.bytes) && r.Ceiling.Welcomes(now, d.callee, upkeep.Holders)
	}
	return r.Ceiling.MayOverdraw(now, d.bytes) && r.Ceiling.Welcomes(now, d.callee, upkeep.Holders)
}

// isStarting reports whether the node's gossip is that of its start, which is about to end, and so needs no reserve.
func (r *Reconfigurer) isStarting(now peer.Time) bool { return now-r.StartedAt < 3*budget.Settle }

// grant reports whether work may begin, which it then must.
func (r *Reconfigurer) grant(now peer.Time, s *shortfall, d demand) bool {
	granted := r.hasRoom(now, d, d.priority) || r.hasEarned(now, s, d)
	if granted {
		s.floor.Spend(now, d.bytes)
	}
	return granted
}

// hasEarned is asked by work that has found no room, and reports whether it has waited long enough to take others', or its floor.
func (r *Reconfigurer) hasEarned(now peer.Time, s *shortfall, d demand) bool {
	if s.lastAt == 0 || now-s.lastAt > budget.Settle {
		s.since = now
	}
	s.lastAt = now
	switch waited := now - s.since; {
	case d.priority <= upkeep.Puts && r.isAfterShock(now):
		return s.floor.Lasts(now, budget.Deepest)
	case d.priority == upkeep.Routine:
		return waited >= 4*budget.Settle && r.hasRoom(now, d, upkeep.Puts)
	case d.priority == upkeep.Absence && waited < 2*budget.Settle:
		return waited >= budget.Settle && r.hasRoom(now, d, upkeep.Puts)
	default:
		return waited >= budget.Call && r.hasRoom(now, d, urgent) || d.isOverdue(now, waited) && s.floor.Lasts(now, budget.Deep)
	}
}

// isAfterShock reports whether puts may not wait at all: a write-off has just come, or the node has restarted.
// Its former process may have spent the room, and all its neighbours may have restarted with it.
func (r *Reconfigurer) isAfterShock(now peer.Time) bool {
	ordered := r.Operator.OrderedAt != 0 && now-r.Operator.OrderedAt < budget.Refresh
	return ordered || r.isStarting(now) && r.Index.Start != keyindex.FirstStart
}

// isOverdue reports whether work may take its floor. The 40 rounds in which puts and 404s must be back begin anew with each move of the list.
func (d demand) isOverdue(now peer.Time, waited time.Duration) bool {
	return !d.harmless && min(waited, now-d.movedAt) >= 2*budget.Settle || waited >= budget.Refresh
}

func (l *leader) claimRoom(now peer.Time, d demand) bool {
	d.movedAt, d.harmless = l.movedAt, d.priority > urgent && !l.counts.any() && !l.hasUnheard()
	return l.grant(now, &l.shortfall, d)
}

func (l *leader) mayCall(now peer.Time, f *follower) bool {
	return now < l.change.busyUntil && !f.isSilent() || l.claimRoom(now, demand{priority: l.priorityFor(f), bytes: exchangeBytes, callee: f.ID})
}

// mayChange prices two or three exchanges with each follower. The node's other lists change with this one, and cost it as much again.
func (l *leader) mayChange(now peer.Time) bool {
	own := len(l.followers) * exchangeBytes * 5 / 2
	if now-l.member.learntAt < budget.Call { // while puts flow, most exchanges bring on a pull
		own *= 2
	}
	return l.claimRoom(now, demand{priority: l.priority, bytes: own, spare: len(l.leaders) * own})
}

func (m *member) mayReport(now peer.Time, p upkeep.Priority) bool {
	return m.grant(now, &m.shortfall, demand{priority: p, bytes: exchangeBytes + budget.LookupBytes, movedAt: m.movedAt})
}
