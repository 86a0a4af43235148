package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
	"driftwood/internal/upkeep"
)

// A round is a leader's calls to its followers. It keeps each one's last report, since a vote stays true once it is given,
// and calls only those that have something to learn.

// exchangeBytes is about what one exchange of reports takes.
const exchangeBytes = 300

// holdRound calls every follower that has something to learn, or has not been heard for too long.
func (l *leader) holdRound(now peer.Time) {
	mine, keys := l.Index.In(l.span), l.Index.Count(l.span.Arc())
	for _, f := range l.followers {
		if f.report != nil && l.countsOtherKeys(f.report, keys) {
			f.changedAt = cmp.Or(f.changedAt, now)
		}
		if f.isSilent() && !f.listed && l.mayBeThronged(f) {
			f.notUntil = min(f.notUntil, f.heardAt+budget.Call+budget.Beat<<f.tries)
		}
		if !f.calling && l.hasBusinessWith(now, f, mine) {
			l.approach(now, f)
		}
	}
}

// wantsFreshReport reports whether a step waits for a follower to report again.
func (l *leader) wantsFreshReport(f *follower) bool {
	return (f.stale || f.calledAt < l.freshFrom) && !f.isSilent()
}

// hasBusinessWith reports whether a call to a follower would be of use to a leader with these histories.
func (l *leader) hasBusinessWith(now peer.Time, f *follower, mine []report.Run) bool {
	if l.change.canvassing && (f.spared || l.isFreshNewcomer(now, f) || l.isBystander(now, f)) {
		return false
	}
	return l.isNeeded(f, mine) || l.mayCompare(now, f)
}

// isNeeded reports whether a follower has something to learn, or a step waits for it. Such a call never waits for the ceiling on upkeep.
func (l *leader) isNeeded(f *follower, mine []report.Run) bool {
	return l.wantsFreshReport(f) || !l.agreesWith(f, mine)
}

// mayCompare reports whether to compare records with a follower that agrees. That waits for room at both ends, but only for a minute.
func (l *leader) mayCompare(now peer.Time, f *follower) bool {
	dueAt := l.refreshAt(f)
	return now >= dueAt+budget.Refresh || now >= dueAt && l.Ceiling.Fits(now, upkeep.Routine, exchangeBytes) && l.Ceiling.Welcomes(now, f.ID, upkeep.Routine)
}

// approach contacts a follower, unless it is too soon after the last try, or that would very likely be in vain.
func (l *leader) approach(now peer.Time, f *follower) {
	switch {
	case now < f.notUntil && !l.wantsFreshReport(f):
		l.reviewAt = min(l.reviewAt, f.notUntil)
	case !f.listed && f.link == unasked && l.wentWithOthers(now, f.ID):
		l.heard(now, f, nil)
		f.step(leftWithOthers, nil)
	case f.listed || !f.isSilent() || l.maySearch(now, f):
		l.contact(now, f)
	}
}

// wentWithOthers reports whether a lab machine has left the view in a cut or a mass failure. The view has then called it
// often enough. If it has only resigned, it reports.
func (l *leader) wentWithOthers(now peer.Time, id ring.ID) bool {
	manyGone := func(h quorum.History) bool { return l.CountGone(h.Newest().Members) > deadMembers }
	return l.Directory.Labs.IsLost(id) && l.HasLeftView(id) && !l.Peers.Congested(now) && l.AnyHistory(l.span, manyGone)
}

// maySearch reports whether the leader may look up a silent member now. A lab machine that returns shows in the view, or reports.
// All leaders seek the same ones, and so ask the same few nodes.
func (l *leader) maySearch(now peer.Time, f *follower) bool {
	if !l.Directory.Labs.IsLost(f.ID) || !l.HasLeftView(f.ID) || !l.Directory.NeedsLookup(now, f.ID) {
		return true
	}
	if now < l.searchAt || !l.Ceiling.Fits(now, upkeep.Routine, budget.LookupBytes) {
		return false
	}
	l.searchAt = now + 2*budget.Call
	return true
}

// contact exchanges reports with a follower, and first looks for it if its address is in doubt.
func (l *leader) contact(now peer.Time, f *follower) {
	f.calling, f.calledAt = true, now
	if !f.Addr.IsValid() && !f.isSilent() {
		f.Addr, _ = l.Directory.Address(now, f.ID)
	}
	if f.listed || f.Addr.IsValid() && !f.isSilent() {
		l.call(now, f)
		return
	}
	missedAt := l.Directory.MissedAt(now, f.ID)
	l.Directory.Search(now, f.ID, func(now peer.Time, at peer.Contact, found bool) {
		if !found {
			if l.heard(now, f, nil); l.counts.doubting > 0 && missedAt != peer.Never { // or the directory's wait and its own would add up
				f.notUntil = min(f.notUntil, missedAt+budget.Refresh)
			}
			return
		}
		f.Contact = at
		l.call(now, f)
	})
}

// call leaves out the members that the follower is thought to know.
func (l *leader) call(now peer.Time, f *follower) {
	known := l.KnownTo(f.ID, l.span)
	if f.report != nil {
		known = report.ConfigsWhere(f.report.Runs, func(c quorum.Config) bool { return c.Members != nil })
	}
	mine := l.Compose(l.span, known)
	if mine.AsLeader, mine.Sought = true, l.sought(now); l.isNeeded(f, mine.Runs) {
		mine.Priority = upkeep.Vital
	}
	mine.AmongStrangers = l.Growth.Lately(now, neighbours.GrowthTime)
	l.Exchange(now, f.Contact, mine, func(now peer.Time, theirs *report.Report) { l.heard(now, f, theirs) })
}

// heard ends a contact, with a report or with none.
func (l *leader) heard(now peer.Time, f *follower, theirs *report.Report) {
	if f.isSilent() && theirs != nil {
		l.searchAfresh()
	}
	f.step(callEnded, theirs)
	f.calling, f.heardAt, f.stale, f.changedAt, l.reviewAt = false, now, false, 0, 0
	mine, floor := l.Index.In(l.span), uint32(0)
	for _, run := range mine {
		floor = max(floor, run.Value.History.Floor)
	}
	if l.agreesWith(f, mine) || theirs != nil && floor > f.floor { // a long backlog of configurations is retired step by step
		f.tries, f.floor = 0, floor
	}
	f.notUntil = now + l.backOff(f)
	if f.isSilent() && f.listed {
		l.Overlay.Doubt(now, f.ID)
	}
	f.tries++
}

// backOff is how long to leave a follower alone after a contact. It doubles with each try that does not end in agreement.
func (l *leader) backOff(f *follower) time.Duration {
	pause := min(budget.Beat<<min(f.tries, 8)-budget.Beat, budget.Refresh)
	switch {
	case f.isSilent() && f.listed:
		return pause + budget.Call
	case f.isSilent(): // a search is dear, the more so the more there are, and it reports by itself if it returns
		if l.HasLeftView(f.ID) && l.Role.Stable { // the view will show it too
			f.tries = max(f.tries, 1)
		}
		return min(budget.Settle<<min(2*f.tries, 8), max(budget.Refresh, budget.Settle*time.Duration(len(l.followers)-len(l.list))/2))
	case f.report.CatchingUp && l.lacksFewKeys(f.report): // its view lags, and it will not report
		return pause + budget.Answer
	case f.report.CatchingUp: // it reports by itself once it has
		return pause + budget.Settle/2
	}
	return pause
}

func (l *leader) lacksFewKeys(theirs *report.Report) bool {
	const few = 32
	return theirs.Keys.Count+few >= l.Index.Count(theirs.Span.Arc())
}

// heardEnough reports whether every follower has reported or is silent. The last two are not waited for long,
// since a pull goes on for as long as its source likes. Nor is one that may not be asked yet: two in crash loops would take turns at that.
func (l *leader) heardEnough(now peer.Time) bool {
	awaited := slices.DeleteFunc(slices.Clone(l.followers), func(f *follower) bool {
		return f.isSilent() || !f.calling && (f.report != nil || now < f.notUntil)
	})
	if len(awaited) > 2 || slices.ContainsFunc(awaited, func(f *follower) bool { return !f.calling || now-f.calledAt < budget.Settle }) {
		return false
	}
	for _, f := range awaited {
		f.step(callOverdue, nil)
	}
	return true
}

// searchAfresh is for when one silent follower is back. A cut may have healed, and those of the rest that never
// heard of their membership will not report by themselves.
func (l *leader) searchAfresh() {
	for _, f := range l.followers {
		if f.isSilent() {
			f.tries, f.notUntil = 0, min(f.notUntil, f.heardAt+budget.Settle)
		}
	}
}
