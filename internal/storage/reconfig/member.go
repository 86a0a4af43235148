package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// member makes sure that a partition's leader hears of this node when it might not think to ask: the node
// has restarted, or the preference list has moved on while it is still in a configuration.
type member struct {
	*exchanger
	spoken    partition.Map[spoken]
	readyAt   peer.Time // when this run first worked
	stir                // of its ranges
	orderedAt peer.Time // when the last fresh write-off came
	lookAt    peer.Time
	locating  bool
	reporting int

	advertiseAt peer.Time
	posting     wait // for leaders that it has to be found by

	leaving  bool                // it drains, and has resigned
	kept     partition.Map[flag] // its preference list has had this node, since forgetAt was set
	forgetAt peer.Time
}

// spoken is when this node last spoke with a partition's leader, and how soon it would again. The gap doubles.
// It starts short, because a list that has just moved may have nobody with a history.
type spoken struct {
	at     peer.Time
	gap    time.Duration
	called bool // by the leader, who has therefore met this run
}

func (s spoken) Equal(other spoken) bool { return s == other }

type flag bool

func (f flag) Equal(other flag) bool { return f == other }

const (
	// neglect is when a keeper stops waiting for its leader to call.
	neglect      = budget.Refresh * 5 / 2
	maxReporting = 8
	// forgetAfter outlasts a night, in which preference lists reach twice as far.
	forgetAfter = 24 * time.Hour
)

func (m *member) follow(now peer.Time) {
	m.move(now, m.Waits)
	m.lookAt = 0
	for _, own := range m.Role.Ranges() {
		m.kept.Set(own.Span, true)
	}
}

// spoke notes a call from the leader, or to it.
func (m *member) spoke(now peer.Time, span partition.Span, called bool) {
	gap := min(max(2*m.spoken.At(span.First).gap, budget.Call), budget.Refresh)
	if called && m.Role.Ranges().At(span.First) != nil {
		gap = budget.Call
	}
	if called && m.posting.since != 0 && m.Role.Ranges().At(span.First) == nil {
		m.posting.since = now
	}
	m.spoken.Set(span, spoken{now, gap, called})
}

func (m *member) work(now peer.Time) {
	if m.readyAt == 0 && m.Index.Start != keyindex.FirstStart {
		m.thrift.notUntil = now + budget.Refresh
	}
	m.readyAt, m.forgetAt = cmp.Or(m.readyAt, now), cmp.Or(m.forgetAt, now+forgetAfter)
	if now >= m.forgetAt {
		m.forget(now)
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
	first, due := m.next(now)
	if !due {
		m.lookAt = now + budget.Call/2
		return
	}
	m.locating = true
	m.Directory.Leader(now, first, func(now peer.Time, found directory.Located) {
		m.locating = false
		if !found.FirstHand && !found.Recalled {
			m.Calls.CountAsReconfiguration(now, budget.LookupBytes)
		}
		if len(found.Keepers) == 0 {
			m.lookAt = now + budget.Call
			return
		}
		leader, span := leaderOf(found.Keepers), partition.LedFrom(first, found.Keepers[0].ID)
		mine := m.compose(span, nil)
		if last := m.spoken.At(first); last.gap == 0 || last.called { // if the guess is wrong, the next report makes up for it
			mine = m.compose(span, m.knownTo(leader.ID, span))
		}
		m.spoke(now, mine.span, false)
		if leader.ID != m.Self.ID {
			m.reporting++
			m.exchange(now, leader.Contact, mine, func(now peer.Time, _ *report) {
				m.reporting--
				m.Alarms.Set(now, m.report)
			})
		}
		m.Alarms.Set(now, m.report)
	})
}

// mustWait reports whether a report has to wait for room, of which it leaves leaders their rounds. One that puts or a drain may be waiting for does not.
func (m *member) mustWait(now peer.Time, h quorum.History) bool {
	needed := m.awaited(h) && (h.Current().Margin() == 0 || len(h.Current().Members) < largeConfig)
	if needed || m.Role.Draining {
		return false
	}
	return m.lacksRoom(now, 2*peer.WindowSize) || m.Role.Current().Keeper && m.thrift.waitsForSlack(m.exchanger, now, h)
}

// awaited reports whether puts may be waiting for this node: it is an heir in the current configuration.
func (x *exchanger) awaited(h quorum.History) bool {
	return slices.ContainsFunc(h.Current().Members, x.Index.Member.HeirOf)
}

// next finds the partition that has waited longest for a report from this node, of those that need not wait for room.
func (m *member) next(now peer.Time) (first partition.ID, due bool) {
	all := partition.Everything
	starts := slices.Concat(partition.Edges(m.Index.In(all)), partition.Edges(m.spoken.In(all)), partition.Edges(m.untold.In(all)))
	for _, own := range m.Role.Ranges() {
		starts = append(starts, own.First, own.Last+1)
	}
	earliest := now
	for _, span := range partition.Pieces(all, starts) {
		at := m.reportTime(span.First)
		sooner := at < earliest || at == earliest && !due
		if sooner && !m.mustWait(now, m.Index.Vote(span.First).History) {
			first, earliest, due = span.First, at, true
		}
	}
	return first, due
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
	case !listed && !h.Empty() && last.at < m.orderedAt: // or a leader that has no history might start one afresh
		return m.orderedAt
	case listed && last.gap == 0: // a newcomer: the leader is about to call
		return m.calledBy(h, m.movedAt)
	case listed:
		return last.at + neglect
	case m.isAboutToGo() && (h.Includes(self) || bool(m.untold.At(p))):
		return last.at + min(last.gap, budget.Settle)
	case h.Awaits(self) && last.called && h.Unsettled() == 1 && m.Role.Current().Keeper && !m.awaited(h): // it is only pushed out, as its leader knows
		return last.at + max(last.gap, m.Waits.Growth+budget.Settle)
	case h.Awaits(self) && m.Role.Current().Keeper && m.Overlay.Keepers().Arc.Contains(p.Start()):
		return max(last.at+last.gap, m.calledBy(h, m.stirredAt))
	case h.Awaits(self) || bool(m.untold.At(p)):
		return last.at + last.gap
	case h.Includes(self): // it cannot forget the partition until it hears that it is retired
		return last.at + forgetAfter/4
	}
	return peer.Never
}
