package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// member makes sure that a partition's leader hears of this node when it might not think to ask: the node
// has restarted, or the preference list has moved on while it is still in a configuration.
type member struct {
	*exchanger
	spoken    partition.Map[spoken]
	readyAt   peer.Time // when this run first worked
	stir                // of its ranges
	keys      int       // in its index
	learntAt  peer.Time // when that last changed
	lookAt    peer.Time
	locating  bool
	reporting int
	shortfall shortfall

	advertiseAt   peer.Time
	advertiseFrom uint64 // it has nothing to post before this revision of the index
	posting       wait   // for leaders that it has to be found by

	leaving  bool                // it drains, and has resigned
	kept     partition.Map[flag] // its preference list has had this node, since forgetAt was set
	forgetAt peer.Time
}

// spoken is when this node last spoke with a partition's leader, and how soon it would again. The gap doubles.
// It starts short, because a list that has just moved may have nobody with a history.
type spoken struct {
	at     peer.Time
	gap    time.Duration
	quiet  time.Duration // how long the leader may now say nothing
	called bool          // by the leader
	met    bool          // a leader has called this run, or answered it
	missed bool          // the leader left this report unanswered, so a drain's next goes to a deputy

	span partition.Span // that they spoke of
	keys uint32         // that this node had there
}

func (s spoken) Equal(other spoken) bool { return s == other }

type flag bool

func (f flag) Equal(other flag) bool { return f == other }

const (
	maxReporting = 8
	// maxReported is the runs of one report. Just after a cut, a lookup can name a keeper as the leader of half the ring.
	maxReported = 4
	// afterGrowth is how long leaders have to call, once lists are still.
	afterGrowth = 2 * budget.Settle
	// forgetAfter outlasts a night, in which preference lists reach twice as far.
	forgetAfter = 24 * time.Hour
)

func (m *member) follow(now peer.Time) {
	m.move(now, m.Waits)
	m.lookAt, m.advertiseFrom = 0, 0
	for _, own := range m.Role.Ranges() {
		m.kept.Set(own.Span, true)
	}
}

// spoke notes a call from the leader, or to it.
func (m *member) spoke(now peer.Time, span partition.Span, called bool) {
	last := m.spoken.At(span.First)
	gap := min(max(2*last.gap, budget.Call), budget.Refresh)
	if called && m.Role.Ranges().At(span.First) != nil {
		gap = budget.Call
	}
	if called && m.posting.since != 0 && m.Role.Ranges().At(span.First) == nil {
		m.posting.since = now
	}
	m.spoken.Set(span, spoken{at: now, gap: gap, quiet: quietFor(now - cmp.Or(last.at, now)), called: called, met: called || last.met, span: span, keys: m.Index.Count(span.Arc())})
}

func (m *member) work(now peer.Time) {
	m.readyAt, m.forgetAt = cmp.Or(m.readyAt, now), cmp.Or(m.forgetAt, now+forgetAfter)
	if now >= m.forgetAt {
		m.forget(now)
	}
	if keys := m.Index.Len(); keys != m.keys {
		m.keys, m.learntAt = keys, now
	}
	leaving := m.isAboutToGo() && !m.Role.Current().Keeper
	if leaving && !m.leaving {
		m.takeLeave()
	}
	m.leaving = leaving
	m.advertise(now)
	m.report(now)
}

// isAboutToGo reports whether the machine will be switched off once nobody needs it, or sooner.
func (m *member) isAboutToGo() bool { return m.Role.Draining || m.Role.HandedOver() }

// closesInLargeList reports whether the node has resigned for the night from a configuration that many may be leaving with it.
func (m *member) closesInLargeList(c quorum.Config) bool {
	return m.Role.HandedOver() && !m.Role.Draining && len(c.Members) >= largeConfig && c.Includes(m.Index.Member)
}

// takeLeave has it ask the leader of all that it kept, who may have put it into a configuration without its knowing.
func (m *member) takeLeave() {
	for _, kept := range m.kept.In(partition.Everything) {
		for _, run := range m.Index.In(kept.Span) {
			if bool(kept.Value) && !run.Value.History.Empty() {
				m.untold.Set(run.Span, true)
			}
		}
	}
}

// forget drops the partitions that this node has not kept for a day, or it would in time have the records of
// every arc that it ever stood near.
func (m *member) forget(now peer.Time) {
	for _, run := range m.kept.In(partition.Everything) {
		if !run.Value {
			m.Index.Forget(run.Span)
		}
	}
	m.kept, m.forgetAt = partition.Map[flag]{}, now+forgetAfter
	m.follow(now)
}

func (m *member) report(now peer.Time) {
	if m.locating || m.reporting >= maxReporting || now < m.lookAt {
		return
	}
	if m.Role.Current().Keeper && m.Overlay.Keepers().Copied && now < m.readyAt+budget.Settle/2 {
		return // its own view is about to name the leaders, each of whom would now take a lookup
	}
	first, dueAt, priority := m.next(now)
	if priority == upkeep.Puts && m.spoken.At(first).at <= m.orderedAt { // its first word in this run, or since an order
		priority = urgent
	}
	if dueAt > now || !m.mayReport(now, priority) {
		m.lookAt = min(max(dueAt, now+budget.Answer), now+budget.Call)
		return
	}
	m.locating = true
	take := func(now peer.Time, found directory.Located) {
		m.locating = false
		if len(found.Keepers) == 0 {
			m.lookAt = now + budget.Call
			return
		}
		leader, span := leaderOf(found.Keepers), partition.LedFrom(first, found.Keepers[0].ID)
		runs := m.Index.In(span)
		span.Last = runs[min(len(runs), maxReported)-1].Last
		mine, last := m.compose(span, nil), m.spoken.At(first)
		if last.missed && len(found.Keepers) > 1 && m.Role.Draining {
			deputies := slices.DeleteFunc(slices.Clone(found.Keepers), func(k peer.Info) bool { return k.ID == leader.ID })
			leader = leaderOf(deputies[m.Rand.IntN(min(len(deputies), mayLead-1)):]) // the first may be as slow
		}
		if last.gap == 0 || last.called { // if the guess is wrong, the next report makes up for it
			mine = m.compose(span, m.knownTo(leader.ID, span))
		}
		mine.priority = priority
		m.spoke(now, mine.span, false)
		if leader.ID != m.Self.ID {
			m.reporting++
			tell := m.exchange
			if last.at < m.orderedAt && m.onlyRemembers(mine.runs) {
				tell = m.offer
			}
			tell(now, leader.Contact, mine, func(now peer.Time, theirs *report) {
				m.reporting--
				if spoken := m.spoken.At(first); theirs != nil && !theirs.catchingUp {
					spoken.met = true
					m.spoken.Set(mine.span, spoken)
				} else if theirs == nil && !last.missed {
					spoken.missed = true
					m.spoken.Set(mine.span, spoken)
				}
				m.Alarms.Set(now, m.report)
			})
		}
		m.Alarms.Set(now, m.report)
	}
	m.Ceiling.Bill(func() { m.Directory.Leader(now, first, take) })
}

// hasOutlivedKeepers reports whether this node has seen most of the lab machines of a configuration go. The leader may then have no history,
// and so cannot tell the operator whom to write off.
func (m *member) hasOutlivedKeepers(h quorum.History) bool {
	members := h.Current().Members
	left := slices.DeleteFunc(slices.Clone(members), func(k quorum.Member) bool { return k.ID == m.Self.ID || m.Directory.IsLost(k.ID) })
	return len(members) > 2*len(left)+1
}

// onlyRemembers reports whether this node keeps none of some far partitions, and nobody there waits for it.
func (m *member) onlyRemembers(runs []run) bool {
	return !m.isAboutToGo() && !slices.ContainsFunc(runs, func(mine run) bool {
		isUntold := slices.ContainsFunc(m.untold.In(mine.Span), func(r partition.Run[flag]) bool { return bool(r.Value) })
		return mine.Value.History.Awaits(m.Index.Member) || isUntold || m.Overlay.Keepers().Arc.Contains(mine.First.Start())
	})
}

// offer is exchange, but first asks whether the leader could have any use for the report. After a write-off an early keeper brings its old
// histories of the whole ring, and nearly every leader has long retired them. To exchange would also fetch each one's members and records.
func (m *member) offer(now peer.Time, to peer.Contact, mine report, done func(peer.Time, *report)) {
	question := mine.asQuestion()
	question.outline = true
	m.call(now, to, question, func(now peer.Time, theirs *report) {
		if theirs == nil || theirs.hasOutlived(&mine) {
			done(now, theirs)
			return
		}
		again := m.compose(mine.span, nil)
		again.priority = mine.priority
		m.exchange(now, to, again, done)
	})
}

// urgencyOf is the priority of a report on a partition.
func (m *member) urgencyOf(p partition.ID) upkeep.Priority {
	h, last := m.Index.Vote(p).History, m.spoken.At(p)
	listed := m.Role.Ranges().At(p) != nil
	ordered := !listed && last.at < m.orderedAt
	switch {
	case m.lacksVote(h, listed):
		return upkeep.Vital
	case m.Role.Draining && last.gap == budget.Refresh: // it has tried often, and its leader may have had no room to hear
		return upkeep.Puts
	case ordered && !h.Awaits(m.Index.Member) && !m.Role.Draining && !m.Overlay.Keepers().Arc.Contains(p.Start()):
		return upkeep.Routine // an early keeper has old histories of the whole ring
	case ordered:
		return upkeep.Puts
	case listed && h.Empty() && m.movedAt < m.readyAt+budget.Refresh: // it may have lost its disk, and its leader not know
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
	if !h.Empty() && len(h.Newest().Members) < smallestConfig || m.awaited(h) {
		return since + budget.Call
	}
	return max(since, min(m.stillAt(m.Waits), since+m.Waits.Stir)) + budget.Call
}

// awaited reports whether puts may be waiting for this node: it is an heir in the current configuration.
func (x *exchanger) awaited(h quorum.History) bool {
	return slices.ContainsFunc(h.Current().Members, x.Index.Member.HeirOf)
}

// next finds the most urgent partition that is due a report from this node, and of those the one that has waited longest.
// If none is due, it says when one will be.
func (m *member) next(now peer.Time) (first partition.ID, dueAt peer.Time, priority upkeep.Priority) {
	all := partition.Everything
	starts := slices.Concat(partition.Edges(m.Index.In(all)), partition.Edges(m.spoken.In(all)), partition.Edges(m.untold.In(all)))
	for _, own := range m.Role.Ranges() {
		starts = append(starts, own.First, own.Last+1)
	}
	dueAt, priority = peer.Never, upkeep.Routine
	for _, span := range partition.Pieces(all, starts) {
		at, urgency := m.reportTime(span.First), upkeep.Routine
		if at <= now && m.waitsForGrowth(now, span.First) {
			at = m.growth.until + afterGrowth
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
	return m.growth.lately(now, afterGrowth) && m.Role.Current().Keeper && !m.awaited(m.Index.Vote(p).History) && m.spoken.At(p).at >= m.orderedAt
}

func (m *member) reportTime(p partition.ID) peer.Time {
	h, last, self := m.Index.Vote(p).History, m.spoken.At(p), m.Index.Member
	switch listed := m.Role.Ranges().At(p) != nil; {
	case m.awaited(h) && last.gap == 0 && listed: // a quick reboot does not show in the leader's view
		return m.readyAt + budget.Answer
	case m.awaited(h) && last.gap == 0: // its view may not yet show that it is listed
		return m.readyAt + budget.Settle
	case m.awaited(h) && !last.called:
		return last.at + min(last.gap, budget.Settle)
	case !listed && !h.Empty() && last.at < m.orderedAt: // the leader may have no history
		return m.orderedAt
	case listed && m.mayMissRetirement(h, last):
		return m.movedAt + budget.Settle
	case listed && last.gap == 0 && m.lacksVote(h, listed):
		return m.calledBy(h, m.movedAt)
	case listed && last.at < m.readyAt+budget.Refresh && m.lacksVote(h, listed) && m.seemsOutdated(h): // the leader may have been away as long
		return last.at + budget.Settle
	case listed && last.gap == 0 && !m.growth.small: // its leader may be waiting for room
		return m.calledBy(h, m.movedAt) + afterGrowth
	case listed && last.gap == 0: // a newcomer: the leader is about to call
		return m.calledBy(h, m.movedAt)
	case listed && m.learntAt > last.at && m.Index.Count(last.span.Arc()) != last.keys: // the leader may have missed a relay
		return min(last.at+last.quiet*5/2, max(last.at+budget.Refresh, m.learntAt)+3*budget.Settle)
	case listed:
		return last.at + last.quiet*5/2
	case last.gap != 0 && m.closesInLargeList(h.Current()):
		return last.at + budget.Refresh // each report pulls the latest puts, and takes the room that the leader needs for the change
	case m.Role.HandedOver() && last.called && (h.Includes(self) || bool(m.untold.At(p))): // it has minutes
		return last.at + 2*budget.Settle
	case m.isAboutToGo() && (h.Includes(self) || bool(m.untold.At(p))):
		return last.at + min(last.gap, budget.Settle)
	case h.Awaits(self) && m.isOnlyPushedOut(h, last):
		return max(last.at+max(last.gap, 4*budget.Settle), m.calledBy(h, m.stirredAt))
	case h.Awaits(self) && m.Role.Current().Keeper && m.Overlay.Keepers().Arc.Contains(p.Start()):
		return max(last.at+last.gap, m.calledBy(h, m.stirredAt))
	case h.Awaits(self) || bool(m.untold.At(p)):
		return last.at + last.gap
	case m.hasOutlivedKeepers(h):
		return max(last.at+last.gap, m.movedAt+budget.Settle)
	case h.Includes(self): // it cannot forget the partition until it hears that it is retired
		return last.at + forgetAfter/4
	}
	return peer.Never
}
