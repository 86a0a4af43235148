package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// member makes sure that a partition's leader hears of this node when it might not think to ask: the node
// has restarted, or the preference list has moved on while it is still in a configuration.
type member struct {
	*exchanger
	ranges    placement.Ranges // as they last were
	spoken    partition.Map[spoken]
	readyAt   peer.Time // when this run first worked
	movedAt   peer.Time // when its ranges last changed
	orderedAt peer.Time // when the last fresh write-off came
	lookAt    peer.Time
	locating  bool
	reporting int

	kept     partition.Map[flag] // its preference list has had this node, since forgetAt was set
	forgetAt peer.Time
}

// spoken is when this node last spoke with a partition's leader, and how soon it would again. The gap doubles.
// It starts short, because a list that has just moved may have nobody with a history.
type spoken struct {
	at  peer.Time
	gap time.Duration
}

func (s spoken) Equal(other spoken) bool { return s == other }

type flag bool

func (f flag) Equal(other flag) bool { return f == other }

const (
	// neglect is when a keeper stops waiting for its leader to call.
	neglect      = budget.Refresh * 5 / 2
	maxReporting = 8
	// A restarted node greets so many members, and speaks with its leaders, before it votes as an heir.
	// Any of them may show that its disk is an old copy.
	greeted = 16
	// share is the partitions of a configuration that one member takes to their leaders, after the network has grown.
	share = 1<<16/peer.WindowSize + 1
	// forgetAfter outlasts a night, in which preference lists reach twice as far.
	forgetAfter = 24 * time.Hour
)

func (m *member) follow(now peer.Time) {
	for _, was := range m.ranges {
		if m.Role.Ranges().At(was.First) == nil { // it has yet to speak with the leader as a member outside the list
			m.spoken.Set(was.Span, spoken{at: now})
		}
	}
	m.ranges, m.movedAt, m.lookAt = m.Role.Ranges(), now, 0
	for _, own := range m.ranges {
		m.kept.Set(own.Span, true)
	}
}

func (m *member) heardFromLeader(now peer.Time, span partition.Span) {
	if span.Arc().Share() <= m.Overlay.Keepers().Arc.Share() { // else it is the founder, and the blocks' own leaders are yet to come
		m.spoke(now, span)
	}
	for _, own := range m.ranges {
		if own.Overlaps(span) {
			m.spoken.Set(partition.Span{First: max(own.First, span.First), Last: min(own.Last, span.Last)}, spoken{now, budget.Call})
		}
	}
}

func (m *member) spoke(now peer.Time, span partition.Span) {
	m.spoken.Set(span, spoken{now, min(max(2*m.spoken.At(span.First).gap, budget.Call), budget.Refresh)})
}

func (m *member) work(now peer.Time) {
	if m.readyAt == 0 {
		m.greet(now)
	}
	m.readyAt, m.forgetAt = cmp.Or(m.readyAt, now), cmp.Or(m.forgetAt, now+forgetAfter)
	unheard := func(own placement.Range) bool { return m.spoken.At(own.First).gap == 0 }
	if age := now - m.readyAt; !m.Index.Inheriting() && age >= budget.Call && (age >= budget.Settle || !slices.ContainsFunc(m.Role.Ranges(), unheard)) {
		m.Index.Inherit()
	}
	if now >= m.forgetAt {
		m.forget(now)
	}
	m.report(now)
}

// greet draws replies, and with them whatever stamps of its former run those members have.
func (m *member) greet(now peer.Time) {
	if m.Index.Stamp() == nil {
		return
	}
	asked := map[peer.Contact]bool{}
	for range greeted {
		if to, ok := m.Overlay.RandomMember(); ok && !asked[to.Contact] {
			asked[to.Contact] = true
			rpc.Maintain(m.Calls, now, to.Contact, rpc.Greet, upkeep.Puts, rpc.Raw{}, 0, func(peer.Time, rpc.Raw, rpc.Reply) {})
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
	first, priority, due := m.next(now)
	if !due || !m.Ceiling.Fits(now, priority, usualExchange+budget.LookupBytes) {
		m.lookAt = now + budget.Call/4
		return
	}
	m.locating = true
	m.Directory.Locate(now, first, func(now peer.Time, found directory.Located) {
		if m.locating = false; !found.FirstHand {
			m.Calls.Wasted(now, budget.LookupBytes)
		}
		if len(found.Keepers) == 0 {
			m.lookAt = now + budget.Call
			return
		}
		leader, span, sure := m.leaderOf(now, first)
		if !sure { // the first keeper of the list knows who leads
			leader, span = found.Keepers[0], partition.LedFrom(first, found.Keepers[0].ID)
		}
		before := m.spoken.At(first)
		told := partition.Span{First: first, Last: span.Last}
		m.spoke(now, told)
		var hear func(peer.Time, *report, bool)
		hear = func(now peer.Time, theirs *report, later bool) {
			if before.gap == 0 && (later || priority == upkeep.Puts && theirs != nil && theirs.catchingUp) {
				m.spoken.Set(told, spoken{at: now + budget.Call})
			}
			if i := slices.IndexFunc(found.Keepers, func(k peer.Info) bool { return theirs != nil && k.ID == theirs.leader }); i > 0 && !sure {
				sure = true
				m.tell(now, found.Keepers[i].Contact, told, priority, hear)
			}
		}
		m.tell(now, leader.Contact, span, priority, hear)
		m.Alarms.Set(now, m.report)
	})
}

func (m *member) tell(now peer.Time, to peer.Contact, span partition.Span, priority upkeep.Priority, done func(peer.Time, *report, bool)) {
	if to.ID == m.Self.ID {
		return
	}
	var known quorum.Known
	if m.Role.Ranges().At(span.Last) != nil { // if the leader lacks any of them, it will ask
		known = configsOf(m.Index.In(span))
	}
	m.reporting++
	m.exchange(now, to, m.compose(span, known), priority, func(now peer.Time, theirs *report, later bool) {
		m.reporting--
		done(now, theirs, later)
		m.Alarms.Set(now, m.report)
	})
}

// next finds the partition whose leader most needs a report from this node, and has waited longest for it.
func (m *member) next(now peer.Time) (first partition.ID, priority upkeep.Priority, due bool) {
	starts := slices.Concat(firsts(m.Index.In(partition.Everything)), firsts(m.spoken.In(partition.Everything)), firsts(m.untold.In(partition.Everything)))
	for _, own := range m.Role.Ranges() {
		starts = append(starts, own.First, own.Last+1)
	}
	for i := range peer.WindowSize {
		starts = append(starts, partition.ID(i*share))
	}
	earliest := now
	for _, span := range partition.Pieces(partition.Everything, starts) {
		at, p := m.reportTime(now, span.First)
		if at <= now && (!due || p < priority || p == priority && at < earliest) {
			first, priority, earliest, due = span.First, p, at, true
		}
	}
	return first, priority, due
}

func firsts[T any](runs []partition.Run[T]) (starts []partition.ID) {
	for _, run := range runs {
		starts = append(starts, run.First)
	}
	return starts
}

func (m *member) reportTime(now peer.Time, p partition.ID) (peer.Time, upkeep.Priority) {
	h, last, self := m.Index.Vote(p).History, m.spoken.At(p), m.Index.Member
	view := m.Overlay.Keepers().Arc
	current, soon := h.Current(), last.at+min(last.gap, budget.Settle)
	switch listed := m.Role.Ranges().At(p) != nil; {
	case listed && last.gap == 0 && !h.Empty() && !m.Index.Inheriting(): // it has restarted
		return max(last.at, m.readyAt+budget.Call/2), upkeep.Puts
	case listed && last.gap == 0 && !h.Empty():
		return max(last.at, m.movedAt+budget.Call/2), upkeep.Absence
	case listed && last.gap == 0: // a newcomer: the leader is about to call
		return max(last.at, m.movedAt+budget.Call), upkeep.AntiEntropy
	case listed:
		return last.at + neglect, upkeep.AntiEntropy
	case now < m.foundingUntil && len(current.Members) == 1:
	case last.gap == 0 && current.Includes(self) && current.Members[(int(p)/share+int(current.Nonce>>16))%len(current.Members)].IsNode(self):
		return last.at, upkeep.Puts // the list may have moved so far that nobody on it has a history
	case last.gap == 0 && !m.Role.Current().Keeper && h.Awaits(self): // it has resigned, and the leader takes it for dead
		return last.at, upkeep.Absence
	case !h.Empty() && last.at < m.orderedAt: // or a leader that has no history might start one afresh
		return m.orderedAt, upkeep.Absence
	case m.Role.Draining && (h.Includes(self) || bool(m.untold.At(p))):
		return soon, upkeep.Absence
	case last.gap != 0 && len(h.Active) == 1 && min(p.Start().DistanceTo(self.ID), self.ID.DistanceTo(p.Start())) <= view.First.DistanceTo(view.Last) && m.Role.Current().Keeper && current.Includes(self): // at the edge of a block
		return last.at + neglect, upkeep.AntiEntropy
	case h.Awaits(self) || bool(m.untold.At(p)): // the leader looks for it too, if it has any history
		return cmp.Or(last.at, m.readyAt) + cmp.Or(last.gap, budget.Settle), upkeep.AntiEntropy
	case h.Includes(self): // it cannot forget the partition until it hears that it is retired
		return last.at + forgetAfter/4, upkeep.AntiEntropy
	}
	return peer.Never, upkeep.AntiEntropy
}
