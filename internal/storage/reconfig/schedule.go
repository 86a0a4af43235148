package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// This file says when a member reports to a leader unasked, and how urgently.

// next finds the most urgent partition that is due a report from this node, and of those the one that has waited longest.
// If none is due, it says when one will be.
func (m *member) next(now peer.Time) (first partition.ID, dueAt peer.Time, priority upkeep.Priority) {
	all := partition.Everything
	starts := slices.Concat(partition.Edges(m.Index.In(all)), partition.Edges(m.spoken.In(all)), m.Untold.Edges())
	for _, own := range m.Role.Ranges() {
		starts = append(starts, own.First, own.Last+1)
	}
	dueAt, priority = peer.Never, upkeep.Routine
	for _, span := range partition.Pieces(all, starts) {
		at, urgency := m.reportTime(span.First), upkeep.Routine
		if at <= now && m.waitsForGrowth(now, span.First) {
			at = m.Growth.Until + afterGrowth
		}
		if at <= now {
			urgency = m.urgencyOf(span.First)
		}
		if urgency < priority || urgency == priority && at < dueAt {
			first, dueAt, priority = span.First, at, urgency
		}
	}
	return first, dueAt, priority
}

// waitsForGrowth reports whether a partition's leader may be standing by, and will call by itself afterwards.
func (m *member) waitsForGrowth(now peer.Time, p partition.ID) bool {
	return m.Growth.Lately(now, afterGrowth) && m.Role.Current().Keeper && !m.awaited(m.Index.Vote(p).History) && m.spoken.At(p).at >= m.Operator.OrderedAt
}

// reportTime is when a report on a partition is due, or peer.Never.
func (m *member) reportTime(p partition.ID) peer.Time {
	h, last := m.Index.Vote(p).History, m.spoken.At(p)
	switch listed, isHeir := m.Keeps(p), m.awaited(h); {
	case isHeir && last.gap == 0 && listed: // a quick reboot does not show in the leader's view
		return m.ReadyAt + budget.Answer
	case isHeir && last.gap == 0: // its view may not yet show that it is listed
		return m.ReadyAt + budget.Settle
	case isHeir && !last.called:
		return last.at + min(last.gap, budget.Settle)
	case listed:
		return m.keepersReportTime(h, last)
	case !h.Empty() && last.at < m.Operator.OrderedAt: // the leader may have no history
		return m.Operator.OrderedAt
	}
	if at, isLeaving := m.leaversReportTime(p, h, last); isLeaving {
		return at
	}
	return m.formerKeepersReportTime(p, h, last)
}

// keepersReportTime is for a node on the list, whose leader should call by itself.
func (m *member) keepersReportTime(h quorum.History, last spoken) peer.Time {
	switch lacksVote := m.lacksVote(h, true); {
	case m.mayMissRetirement(h, last):
		return m.movedAt + budget.Settle
	case last.gap == 0 && lacksVote:
		return m.calledBy(h, m.movedAt)
	case last.at < m.ReadyAt+budget.Refresh && lacksVote && m.seemsOutdated(h): // the leader may have been away as long
		return last.at + budget.Settle
	case last.gap == 0 && !m.Growth.Small: // its leader may be standing by
		return m.calledBy(h, m.movedAt) + afterGrowth
	case last.gap == 0: // a newcomer: the leader is about to call
		return m.calledBy(h, m.movedAt)
	case m.learntAt > last.at && m.Index.Count(last.span.Arc()) != last.keys: // the leader may have missed a relay
		return min(last.at+last.quiet*5/2, max(last.at+budget.Refresh, m.learntAt)+3*budget.Settle)
	}
	return last.at + last.quiet*5/2
}

// leaversReportTime is for a node that drains or closes for the night, and may still be needed.
func (m *member) leaversReportTime(p partition.ID, h quorum.History, last spoken) (at peer.Time, isLeaving bool) {
	switch isNeeded := h.Includes(m.Index.Member) || m.Untold.Has(p); {
	case last.gap != 0 && m.closesInLargeList(h.Current()): // each report pulls the latest puts, and takes the room that the leader needs for the change
		return last.at + budget.Refresh, true
	case m.Role.HandedOver() && last.called && isNeeded: // it has minutes
		return last.at + 2*budget.Settle, true
	case m.isAboutToGo() && isNeeded:
		return last.at + min(last.gap, budget.Settle), true
	}
	return 0, false
}

// formerKeepersReportTime is for any other node that is off the list.
func (m *member) formerKeepersReportTime(p partition.ID, h quorum.History, last spoken) peer.Time {
	switch isAwaited := h.Awaits(m.Index.Member); {
	case isAwaited && m.isOnlyPushedOut(h, last):
		return max(last.at+max(last.gap, 4*budget.Settle), m.calledBy(h, m.stirredAt))
	case isAwaited && m.Role.Current().Keeper && m.Overlay.Keepers().Arc.Contains(p.Start()):
		return max(last.at+last.gap, m.calledBy(h, m.stirredAt))
	case isAwaited || m.Untold.Has(p):
		return last.at + last.gap
	case m.hasOutlivedKeepers(h):
		return max(last.at+last.gap, m.movedAt+budget.Settle)
	case h.Includes(m.Index.Member): // it cannot forget the partition until it hears that it is retired
		return last.at + forgetAfter/4
	}
	return peer.Never
}

// urgencyOf is the priority of a report on a partition.
func (m *member) urgencyOf(p partition.ID) upkeep.Priority {
	h, last := m.Index.Vote(p).History, m.spoken.At(p)
	listed := m.Keeps(p)
	ordered := !listed && last.at < m.Operator.OrderedAt
	switch {
	case m.lacksVote(h, listed):
		return upkeep.Vital
	case m.Role.Draining && last.gap == budget.Refresh: // it has tried often, and its leader may have had no room to hear
		return upkeep.Puts
	case ordered && !h.Awaits(m.Index.Member) && !m.Role.Draining && !m.Overlay.Keepers().Arc.Contains(p.Start()):
		return upkeep.Routine // an early keeper has old histories of the whole ring
	case ordered:
		return upkeep.Puts
	case listed && h.Empty() && m.movedAt < m.ReadyAt+budget.Refresh: // it may have lost its disk, and its leader not know
		return upkeep.Puts
	case listed, m.isOnlyPushedOut(h, last):
		return upkeep.Routine
	}
	return upkeep.Absence
}

// mayMissRetirement reports whether this node has handed off for its former run, and has not heard from the leader since the list
// last moved. It does not count as voting until it knows of the retirement, and to a leader that is routine news.
func (m *member) mayMissRetirement(h quorum.History, last spoken) bool {
	return last.gap != 0 && last.at < m.movedAt && hasFormerRun(h, m.Index.Member)
}

// isOnlyPushedOut reports whether newcomers have this node's place in a list, as its leader knows.
func (m *member) isOnlyPushedOut(h quorum.History, last spoken) bool {
	return last.met && h.Unsettled() == 1 && m.Role.Current().Keeper && !m.awaited(h)
}

// calledBy is when a leader should have called, about something that has shown in its view as in this node's.
func (m *member) calledBy(h quorum.History, since peer.Time) peer.Time {
	if !h.Empty() && len(h.Newest().Members) < neighbours.SmallestConfig || m.awaited(h) {
		return since + budget.Call
	}
	return max(since, min(m.stillAt(m.Waits), since+m.Waits.Stir)) + budget.Call
}

// awaited reports whether puts may be waiting for this node: it is an heir in the current configuration.
func (r *Reconfigurer) awaited(h quorum.History) bool {
	return slices.ContainsFunc(h.Current().Members, r.Index.Member.HeirOf)
}

// closesInLargeList reports whether the node has resigned for the night from a configuration that many may be leaving with it.
func (m *member) closesInLargeList(c quorum.Config) bool {
	return m.Role.HandedOver() && !m.Role.Draining && len(c.Members) >= neighbours.LargeConfig && c.Includes(m.Index.Member)
}

// hasOutlivedKeepers reports whether this node has seen most of the lab machines of a configuration go. The leader may then have no history,
// and so cannot tell the operator whom to write off.
func (m *member) hasOutlivedKeepers(h quorum.History) bool {
	members := h.Current().Members
	left := slices.DeleteFunc(slices.Clone(members), func(k quorum.Member) bool { return k.ID == m.Self.ID || m.Directory.Labs.IsLost(k.ID) })
	return len(members) > 2*len(left)+1
}

// lacksVote reports whether this node has rebooted, and by a history does not count as voting yet. listed says that it keeps that partition.
func (r *Reconfigurer) lacksVote(h quorum.History, listed bool) bool {
	members := h.Current().Members
	isNeeded := listed && r.Index.HasRebooted() && len(members) < peer.WindowSize && !slices.Contains(members, r.Index.Member)
	return isNeeded || hasFormerRun(h, r.Index.Member)
}

// seemsOutdated reports whether most members of the current configuration have left the view.
func (r *Reconfigurer) seemsOutdated(h quorum.History) bool {
	return 2*r.CountGone(h.Current().Members) > len(h.Current().Members)
}

// hasFormerRun reports whether a configuration that still waits for some machine has a member to which m is heir.
// Until none has, m does not count as voting.
func hasFormerRun(h quorum.History, m quorum.Member) bool {
	return slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return !c.Settled() && slices.ContainsFunc(c.Members, m.HeirOf) })
}
