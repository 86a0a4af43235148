package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/exchange"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
	"driftwood/internal/upkeep"
)

// member makes sure that a partition's leader hears of this node when it might not think to ask: the node
// has restarted, or the list has moved on while it is still in a configuration. schedule.go says when.
type member struct {
	*Reconfigurer
	spoken    partition.Map[spoken]
	stir                // of its ranges
	keys      int       // in its index
	learntAt  peer.Time // when that last changed
	lookAt    peer.Time
	locating  bool // a leader
	reporting int  // exchanges under way

	advertiseAt   peer.Time
	advertiseFrom uint64 // it has nothing to post before this revision of the index
	posting       wait   // for leaders that it has to be found by

	leaving  bool          // it drains, and has resigned
	kept     partition.Set // its list has had this node, since forgetAt was set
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

const (
	maxReporting = 8
	// maxReported is the runs of one report. Just after a cut, a lookup can name a keeper as the leader of half the ring.
	maxReported = 4
	// afterGrowth is how long leaders have to call, once lists are still.
	afterGrowth = 2 * budget.Settle
	// forgetAfter outlasts a night, in which lists reach twice as far.
	forgetAfter = 24 * time.Hour
)

func (m *member) follow(now peer.Time) {
	m.move(now, m.Waits)
	m.lookAt, m.advertiseFrom = 0, 0
	for _, own := range m.Role.Ranges() {
		m.kept.Put(own.Span, true)
	}
}

// spoke notes a call from the leader, or to it.
func (m *member) spoke(now peer.Time, span partition.Span, called bool) {
	last := m.spoken.At(span.First)
	gap := min(max(2*last.gap, budget.Call), budget.Refresh)
	if called && m.Keeps(span.First) {
		gap = budget.Call
	}
	if called && m.posting.since != 0 && !m.Keeps(span.First) {
		m.posting.since = now
	}
	m.spoken.Set(span, spoken{at: now, gap: gap, quiet: quietFor(now - cmp.Or(last.at, now)), called: called, met: called || last.met, span: span, keys: m.Index.Count(span.Arc())})
}

func (m *member) work(now peer.Time) {
	m.ReadyAt, m.forgetAt = cmp.Or(m.ReadyAt, now), cmp.Or(m.forgetAt, now+forgetAfter)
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

// takeLeave has it ask the leader of all that it kept, who may have put it into a configuration without its knowing.
func (m *member) takeLeave() {
	for _, kept := range m.kept.Spans(true) {
		for _, run := range m.Index.In(kept) {
			if !run.Value.History.Empty() {
				m.Untold.Put(run.Span, true)
			}
		}
	}
}

// forget drops the partitions that this node has not kept for a day, or it would in time have the records of
// every arc that it ever stood near.
func (m *member) forget(now peer.Time) {
	for _, span := range m.kept.Spans(false) {
		m.Index.Forget(span)
	}
	m.kept, m.forgetAt = partition.Set{}, now+forgetAfter
	m.follow(now)
}

// report looks up the leader of the partition whose report is most due, if one is.
func (m *member) report(now peer.Time) {
	if m.locating || m.reporting >= maxReporting || now < m.lookAt {
		return
	}
	if m.Role.Current().Keeper && m.Overlay.Keepers().Copied && now < m.ReadyAt+budget.Settle/2 {
		return // its own view is about to name the leaders, each of whom would now take a lookup
	}
	first, dueAt, priority := m.next(now)
	if dueAt > now || !m.mayReport(now, dueAt, priority) {
		m.lookAt = min(max(dueAt, now+budget.Answer), now+budget.Call)
		return
	}
	m.locating = true
	take := func(now peer.Time, span partition.Span, list []peer.Info) {
		if m.locating = false; len(list) == 0 {
			m.lookAt = now + budget.Call
			return
		}
		m.reportTo(now, list, span, priority)
		m.Alarms.Set(now, m.report)
	}
	m.Ceiling.Bill(func() { m.Directory.Range(now, first, take) })
}

// mayReport lets a report go that has room, or gives this node its vote back. A quota lets a few dozen more go at once, and then one in
// two seconds: an early keeper can owe one to every leader of the ring. A routine report first waits for a minute.
func (m *member) mayReport(now, dueAt peer.Time, p upkeep.Priority) bool {
	mayDraw := p != upkeep.Routine || now >= dueAt+budget.Refresh
	return mayDraw && m.Budget.Grant(now, m.Self.ID, budget.Reports, 1) || m.Ceiling.Fits(now, p, exchangeBytes+budget.LookupBytes)
}

// reportTo tells the leader of a list what this node knows of its span, or of the first few runs.
func (m *member) reportTo(now peer.Time, list []peer.Info, span partition.Span, priority upkeep.Priority) {
	leader, last := neighbours.LeaderOf(list), m.spoken.At(span.First)
	runs := m.Index.In(span)
	span.Last = runs[min(len(runs), maxReported)-1].Last
	if last.missed && len(list) > 1 && m.Role.Draining {
		deputies := slices.DeleteFunc(slices.Clone(list), func(k peer.Info) bool { return k.ID == leader.ID })
		leader = neighbours.LeaderOf(deputies[m.Rand.IntN(min(len(deputies), neighbours.MayLead-1)):]) // the first may be as slow
	}
	var known []quorum.History
	if last.gap == 0 || last.called { // if the guess is wrong, the next report makes up for it
		known = m.KnownTo(leader.ID, span)
	}
	mine := m.Compose(span, known)
	mine.Priority = priority
	if m.spoke(now, mine.Span, false); leader.ID == m.Self.ID {
		return
	}
	tell := m.Exchange
	if last.at < m.Operator.OrderedAt && m.onlyRemembers(mine.Runs) {
		tell = m.offer
	}
	m.reporting++
	tell(now, leader.Contact, mine, func(now peer.Time, theirs *report.Report) { m.reported(now, mine.Span, last.missed, theirs) })
}

// reported ends a report, with the leader's or with none. A second miss in a row is not noted, so that a drain's reports go to the leader and to deputies in turn.
func (m *member) reported(now peer.Time, span partition.Span, missedBefore bool, theirs *report.Report) {
	m.reporting--
	env.Assert(m.reporting >= 0, "each report ends once")
	switch spoken := m.spoken.At(span.First); {
	case theirs != nil && !theirs.CatchingUp:
		spoken.met = true
		m.spoken.Set(span, spoken)
	case theirs == nil && !missedBefore:
		spoken.missed = true
		m.spoken.Set(span, spoken)
	}
	m.Alarms.Set(now, m.report)
}

// onlyRemembers reports whether this node keeps none of some partitions, and nobody there waits for it.
func (m *member) onlyRemembers(runs []report.Run) bool {
	return !m.isAboutToGo() && !slices.ContainsFunc(runs, func(mine report.Run) bool {
		return mine.Value.History.Awaits(m.Index.Member) || m.Untold.Overlaps(mine.Span) || m.Keeps(mine.First)
	})
}

// offer is exchange, but first asks whether the leader could have any use for the report. After a write-off an early keeper brings its old
// histories of the whole ring, and nearly every leader has long retired them. To exchange would also fetch each one's members and records.
func (m *member) offer(now peer.Time, to peer.Contact, mine report.Report, done exchange.Done) {
	question := mine.AsQuestion()
	question.Outline = true
	m.Call(now, to, question, func(now peer.Time, theirs *report.Report) {
		if theirs == nil || theirs.HasOutlived(&mine) {
			done(now, theirs)
			return
		}
		again := m.Compose(mine.Span, nil)
		again.Priority = mine.Priority
		m.Exchange(now, to, again, done)
	})
}
