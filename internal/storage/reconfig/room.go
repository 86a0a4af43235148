package reconfig

import (
	"slices"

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

func (x *exchanger) hasRoom(now peer.Time, d demand, p upkeep.Priority) bool {
	switch {
	case p == upkeep.Vital:
		return true
	case p > urgent:
		return x.Ceiling.Fits(now, p, d.bytes+d.spare) && x.Ceiling.Welcomes(now, d.callee, p)
	case x.isStarting(now):
		return x.Ceiling.Fits(now, upkeep.Holders, d.bytes) && x.Ceiling.Welcomes(now, d.callee, upkeep.Holders)
	}
	return x.Ceiling.MayOverdraw(now, d.bytes) && x.Ceiling.Welcomes(now, d.callee, upkeep.Holders)
}

// isStarting reports whether the node's gossip is that of its start, which is about to end, and so needs no reserve.
func (x *exchanger) isStarting(now peer.Time) bool { return now-x.StartedAt < 3*budget.Settle }

func (x *exchanger) hasRunBefore() bool {
	return x.Index != nil && x.Index.Start != keyindex.FirstStart
}

// grant reports whether work may begin, which it then must.
func (x *exchanger) grant(now peer.Time, s *shortfall, d demand) bool {
	granted := x.hasRoom(now, d, d.priority) || x.hasEarned(now, s, d)
	if granted {
		s.floor.Spend(now, d.bytes)
	}
	return granted
}

// hasEarned is asked by work that has found no room, and reports whether it has waited long enough to take others', or its floor.
func (x *exchanger) hasEarned(now peer.Time, s *shortfall, d demand) bool {
	if s.lastAt == 0 || now-s.lastAt > budget.Settle {
		s.since = now
	}
	s.lastAt = now
	switch waited := now - s.since; {
	case d.priority <= upkeep.Puts && x.orderedAt != 0 && now-x.orderedAt < budget.Refresh:
		return s.floor.Lasts(now, budget.Deepest)
	case d.priority <= upkeep.Puts && x.isStarting(now) && x.hasRunBefore(): // its former run has spent the room, and all may have restarted
		return s.floor.Lasts(now, budget.Deepest)
	case d.priority == upkeep.Routine:
		return waited >= 4*budget.Settle && x.hasRoom(now, d, upkeep.Puts)
	case d.priority == upkeep.Absence && waited < 2*budget.Settle:
		return waited >= budget.Settle && x.hasRoom(now, d, upkeep.Puts)
	default:
		isDue := !d.harmless && min(waited, now-d.movedAt) >= 2*budget.Settle || waited >= budget.Refresh // the 40 rounds begin anew with each move
		return waited >= budget.Call && x.hasRoom(now, d, urgent) || isDue && s.floor.Lasts(now, budget.Deep)
	}
}

func (l *leader) claimRoom(now peer.Time, d demand) bool {
	unheard := slices.ContainsFunc(l.followers, func(f *follower) bool { return f.report == nil && !f.silent })
	d.movedAt, d.harmless = l.movedAt, d.priority > urgent && l.refusing+l.doubting == 0 && !unheard
	return l.grant(now, &l.shortfall, d)
}

func (l *leader) mayCall(now peer.Time, f *follower) bool {
	return now < l.busyUntil && !f.silent || l.claimRoom(now, demand{priority: l.priorityFor(f), bytes: exchangeBytes, callee: f.ID})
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
