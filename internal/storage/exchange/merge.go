package exchange

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/belief"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// A merger takes over one report: first the sender's key records, then each rumour that witnesses confirm, and then the rest of its histories.
type merger struct {
	*Exchanger
	theirs *report.Report
	serial uint32 // of the index when the pull began. If that changes, the node has forgotten some of the records
	joined bool   // it has waited for another's inquiry, which it does only once
	done   func(now peer.Time, ok bool)
}

// merge calls done once. An urgent pull goes to the front of the line.
func (x *Exchanger) merge(now peer.Time, from peer.Contact, theirs *report.Report, urgent bool, done func(peer.Time, bool)) {
	m := &merger{Exchanger: x, theirs: theirs, serial: x.Index.Serial, done: done}
	// A history that adds nothing needs no records. So whoever has fewer pulls first, and the other then seldom has to search.
	if theirs.Keys.Count < x.Index.Count(theirs.Span.Arc()) && !x.hasNews(theirs) {
		m.proceed(now, true)
		return
	}
	source := theirs.Source(from)
	if own := x.Role.Ranges().At(theirs.Span.Last); own == nil || !placement.Includes(own.Keepers, from.ID) {
		source.Located = keyset.Digest{} // only the list is asked where a blob is, and is told when that changes
	}
	if isLeader := theirs.AsLeader || theirs.IsReply && !urgent; isLeader {
		source.Fellows = func() []peer.Contact { return x.fellowsOf(now, theirs) }
	}
	source.Refused = func() { x.withdraw(now, m.theirs) }
	x.Puller.Pull(now, source, urgent, m.proceed)
}

// fellowsOf lists the keepers in view that have a leader's records by its own history. Those on this campus come first, and the rest by lot.
func (x *Exchanger) fellowsOf(now peer.Time, leader *report.Report) []peer.Contact {
	var near, far []peer.Contact
	for _, k := range x.Overlay.Keepers().List {
		lacks := func(run report.Run) bool {
			return run.Value.History.Empty() || !neighbours.HasID(run.Value.History.Active[0].Members, k.ID)
		}
		switch {
		case k.ID == x.Self.ID || k.ID == leader.Member.ID || k.Failing || x.Peers.Silent(now, k.ID) || slices.ContainsFunc(leader.Runs, lacks):
		case k.Campus == x.Self.Campus:
			near = slices.Insert(near, x.Rand.IntN(len(near)+1), k.Contact)
		default:
			far = slices.Insert(far, x.Rand.IntN(len(far)+1), k.Contact)
		}
	}
	return append(near, far...)
}

// proceed takes the next step, if the last has succeeded.
func (m *merger) proceed(now peer.Time, ok bool) {
	switch r := m.judge.RumourIn(now, m.theirs); {
	case !ok || m.serial != m.Index.Serial:
		m.done(now, false)
	case r == nil:
		m.done(now, m.adopt(now, m.theirs, m.theirs.Runs...))
	case !m.joined && m.joinInquiry(r, func(now peer.Time) { m.proceed(now, true) }):
		m.joined = true
	case !m.Budget.Grant(now, m.theirs.Member.ID, budget.Rumours, 1):
		m.proceedWithoutGaps(now)
	default:
		m.inquire(now, r, func(now peer.Time, confirmed bool) { m.judged(now, r, confirmed) })
	}
}

func (m *merger) judged(now peer.Time, r *belief.Rumour, confirmed bool) {
	if !confirmed {
		m.listener.Refused(r)
	}
	if !confirmed && r.Gap {
		m.catchUp(now, r.Run, r.Asked(), m.proceedWithoutGaps)
		return
	}
	m.proceed(now, confirmed && m.serial == m.Index.Serial && m.adopt(now, m.theirs, r.Run))
}

func (m *merger) proceedWithoutGaps(now peer.Time) {
	var fewer bool
	m.theirs, fewer = m.judge.WithoutNeedlessGaps(m.theirs)
	m.proceed(now, fewer)
}

// catchUp exchanges reports with one keeper after another, until this node has no need of a run's gap. It calls done once.
func (x *Exchanger) catchUp(now peer.Time, told report.Run, keepers []belief.Witness, done func(peer.Time)) {
	if len(keepers) == 0 || !x.judge.NeedsGap(told) {
		done(now)
		return
	}
	x.Exchange(now, keepers[0].Contact, x.Compose(told.Span, nil), func(now peer.Time, _ *report.Report) {
		x.catchUp(now, told, keepers[1:], done)
	})
}

// adopt merges some runs of a report whose records this node has, unless its sender has cut too many partitions apart.
func (x *Exchanger) adopt(now peer.Time, theirs *report.Report, runs ...report.Run) bool {
	from := theirs.Member.ID
	if !x.Budget.Grant(now, from, budget.Cuts, 0) {
		return false
	}
	before := x.Index.Runs()
	x.Index.Merge(theirs.Span, theirs.Keys, runs...)
	x.noteUntold(runs...)
	x.Budget.Charge(now, from, budget.Cuts, x.Index.Runs()-before)
	return true
}

func (x *Exchanger) noteUntold(runs ...report.Run) {
	for _, told := range runs {
		for _, mine := range x.Index.In(told.Span) {
			if theirs := told.Value.History; !theirs.Empty() && theirs.Complete() {
				// Whoever an old configuration waits for may have proposed one with this node in it, and told nobody yet.
				unsure := x.Role.Draining && x.Untold.Has(mine.First) && mine.Value.History.Unsettled() > 1
				x.Untold.Put(mine.Span, unsure || theirs.Awaits(x.Index.Member) && !mine.Value.History.Includes(x.Index.Member))
			}
		}
	}
}

func (x *Exchanger) hasNews(theirs *report.Report) bool {
	return slices.ContainsFunc(theirs.Runs, func(told report.Run) bool {
		return x.AnyHistory(told.Span, func(h quorum.History) bool { return !h.Merge(told.Value.History).Equal(h) })
	})
}

// lacksMembers reports whether a report has left out members that it could not be merged without.
func (x *Exchanger) lacksMembers(theirs *report.Report) bool {
	return slices.ContainsFunc(theirs.Runs, func(told report.Run) bool {
		return x.AnyHistory(told.Span, func(h quorum.History) bool { return !h.Merge(told.Value.History).Complete() })
	})
}
