package reconfig

import (
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/upkeep"
)

// Reports wait for room under the ceiling on upkeep, however urgent. Work that has waited may take what the rest must leave, and at last
// a small floor, so that other work cannot keep puts, 404s and votes away for their 40 rounds.
// A change is priced whole before it begins, and is then seen through, since half of one refuses puts.

// exchangeBytes is about what one takes.
const exchangeBytes = 300

// A shortfall is one line of work's wait for room.
type shortfall struct {
	since, lastAt peer.Time
	floor         budget.Floor
}

// A demand is the room that some work needs.
type demand struct {
	priority upkeep.Priority
	bytes    int
	spare    int     // that it also leaves, unless it is vital
	callee   ring.ID // who must have room too, if any
}

func (x *exchanger) hasRoom(now peer.Time, d demand, p upkeep.Priority) bool {
	if p == upkeep.Vital {
		p, d.spare = upkeep.Holders, 0
	}
	return x.Ceiling.Fits(now, p, d.bytes+d.spare) && x.Ceiling.Welcomes(now, d.callee, p)
}

// grant reports whether work that will then begin has room, at its own priority or at the one that its wait has earned.
func (x *exchanger) grant(now peer.Time, s *shortfall, d demand) bool {
	if x.hasRoom(now, d, d.priority) {
		return true
	}
	if s.lastAt == 0 || now-s.lastAt > budget.Settle {
		s.since = now
	}
	s.lastAt = now
	switch waited := now - s.since; {
	case d.priority <= upkeep.Puts && x.orderedAt != 0 && now-x.orderedAt < budget.Refresh:
		return s.floor.Draw(now, budget.Deep, d.bytes)
	case d.priority == upkeep.Vital && x.loopSeenAt != 0 && now-x.loopSeenAt < 2*budget.Settle: // the loop takes all the room, and others' reboots would add up to a gap
		return s.floor.Draw(now, budget.Wide, d.bytes)
	case d.priority == upkeep.Routine:
		return waited >= 4*budget.Settle && x.hasRoom(now, d, upkeep.Puts)
	case d.priority == upkeep.Absence && waited < 2*budget.Settle:
		return waited >= budget.Settle && x.hasRoom(now, d, upkeep.Puts)
	case waited >= budget.Call && x.hasRoom(now, d, upkeep.Vital):
		return true
	case waited >= 3*budget.Settle:
		return s.floor.Draw(now, budget.Wide, d.bytes)
	default:
		return waited >= budget.Settle && s.floor.Draw(now, budget.Narrow, d.bytes)
	}
}

func (l *leader) mayCall(now peer.Time, f *follower) bool {
	return now < l.busyUntil && !f.silent || l.grant(now, &l.shortfall, demand{priority: l.priorityFor(f), bytes: exchangeBytes, callee: f.ID})
}

// mayChange prices two or three exchanges with each follower. The node's other lists change with this one, and cost it as much again.
func (l *leader) mayChange(now peer.Time) bool {
	own := len(l.followers) * exchangeBytes * 5 / 2
	return l.grant(now, &l.shortfall, demand{priority: l.priority, bytes: own, spare: len(l.leaders) * own})
}

func (m *member) mayReport(now peer.Time, p upkeep.Priority) bool {
	return m.grant(now, &m.shortfall, demand{priority: p, bytes: exchangeBytes + budget.LookupBytes})
}
