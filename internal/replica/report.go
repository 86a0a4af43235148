package replica

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
)

// reporter makes sure that a slice's clerk hears of this node when it might not think to ask: the node
// has restarted, or the window has moved on while it still has a seat or copies there.
type reporter struct {
	cadence  placement.Map[cadence]
	lookAt   peer.Time
	locating bool
	underway int
	budget   peer.Allowance
}

// cadence is when this node last spoke with a slice's clerk, and how soon it would again.
type cadence struct {
	spokeAt peer.Time
	gap     time.Duration
}

func (c cadence) Equal(other cadence) bool { return c == other }

const (
	// The gap doubles with each report. It starts short, because a window that has just moved may have
	// nobody with a ledger.
	firstReportGap = 2 * time.Second
	coldReportGap  = 10 * time.Second
	lastReportGap  = time.Minute // a clerk that has restarted knows of no strays for so long
	// neglect is when a keeper stops waiting for its clerk's refresh.
	neglect    = refresh * 5 / 2
	maxReports = 8
	// The burst lets a founder hand over to 500 clerks that start at once. It is not a clerk's own allowance,
	// or a node with much to report would never save up for a round.
	reportRate, reportBurst = 300, 1_000_000 // bytes a second, and bytes
)

func (n *Node) heardFromClerk(now peer.Time, span placement.Span) {
	if n.duty.stretchAt(span.First) != nil {
		n.reporter.cadence.Set(span, cadence{now, firstReportGap})
	} else {
		n.reporter.spoke(now, span)
	}
}

func (r *reporter) spoke(now peer.Time, span placement.Span) {
	r.cadence.Set(span, cadence{now, min(max(2*r.cadence.At(span.First).gap, firstReportGap), lastReportGap)})
}

func (n *Node) reportToClerks(now peer.Time) {
	r := &n.reporter
	if r.locating || r.underway >= maxReports || now < r.lookAt || !r.budget.Allows(now) {
		return
	}
	first, due := n.dueReport(now)
	if !due {
		r.lookAt = now + firstReportGap/2
		return
	}
	r.locating = true
	n.locate(now, first, func(now peer.Time, found located) {
		r.locating = false
		budget := &r.budget
		if n.carries(n.standings.At(first).Ledger) {
			budget = new(peer.Allowance) // not charged: every put there waits for this report
		}
		if !found.firstHand {
			const lookupCost = 1500 // bytes, with its window and first contacts
			budget.Spend(now, lookupCost)
			n.stats.UpkeepBytes += lookupCost
		}
		if len(found.window) == 0 {
			r.lookAt = now + firstReportGap
			return
		}
		clerk, span := found.window[0], placement.Span{First: first, Last: placement.Everything.Last}
		if last := placement.SliceAt(clerk.ID); last >= first {
			span.Last = last
		}
		mine := n.composeReport(span, nil)
		r.spoke(now, mine.span)
		if !n.isSelf(clerk.ID) {
			n.tell(now, clerk.Contact, mine, budget)
		}
		n.alarms.Set(now, n.reportToClerks)
	})
}

// carries reports whether a ledger has got no further than a network's first few nodes, this one among them.
// In a network that grows fast, the slice's keepers may have no other way to learn of it.
func (n *Node) carries(l ledger.Ledger) bool {
	return len(l.NewestOpen().Seats) < ledger.SeatsForTwoCrashes && l.Seats(n.seat())
}

// tell sends a report unasked, and merges the one that comes back.
func (n *Node) tell(now peer.Time, to peer.Contact, mine report, budget *peer.Allowance) {
	mine.patch()
	n.reporter.underway++
	n.exchange(now, to, mine, budget, func(now peer.Time, theirs *report) {
		n.reporter.underway--
		if theirs != nil && !theirs.behind && !n.isBehindOn(theirs.span, to.ID) {
			n.merge(now, &merge{from: to, report: *theirs}, func(peer.Time, bool) {})
		}
	})
}

// dueReport finds the slice that has waited longest for a report from this node.
func (n *Node) dueReport(now peer.Time) (first placement.Slice, due bool) {
	var starts []placement.Slice
	for _, run := range n.standings.In(placement.Everything) {
		starts = append(starts, run.First)
	}
	for _, run := range n.reporter.cadence.In(placement.Everything) {
		starts = append(starts, run.First)
	}
	for _, s := range n.duty.stretches {
		starts = append(starts, s.First, s.Last+1)
	}
	earliest := now
	for _, span := range placement.Pieces(placement.Everything, starts) {
		if slice, at := n.reportTime(span); at <= earliest && (!due || at < earliest) {
			first, earliest, due = slice, at, true
		}
	}
	return first, due
}

// reportTime says when, and from which of its slices, to report on a span that is alike throughout.
func (n *Node) reportTime(span placement.Span) (placement.Slice, peer.Time) {
	standing, last := n.standings.At(span.First), n.reporter.cadence.At(span.First)
	inWindow := n.duty.stretchAt(span.First) != nil
	switch {
	case inWindow && n.isBehindOn(span, 0): // it reports when it has caught up
		return 0, peer.Never
	case inWindow && standing.Warm:
		return span.First, last.spokeAt + neglect
	case inWindow && standing.Ledger.Empty() && last.gap == 0: // a newcomer: the clerk is about to call
		return span.First, n.duty.changedAt + firstReportGap
	case inWindow || !standing.Warm && standing.Ledger.Seats(n.seat()) || n.carries(standing.Ledger):
		return span.First, last.spokeAt + min(last.gap, coldReportGap)
	case standing.Ledger.Seats(n.seat()):
		return span.First, last.spokeAt + last.gap
	}
	for key := range n.held.From(extentOf(span.Arc()).first, span.Arc().Last) {
		return placement.SliceOf(key), last.spokeAt + last.gap
	}
	return 0, peer.Never
}

// A stray is a node outside a window that has told the clerk of copies there.
type stray struct {
	peer.Contact
	span placement.Span
	at   peer.Time
}

const (
	strayMemory    = lastReportGap + time.Minute
	maxStrays      = 64
	maxStraysNamed = 8
)

// noteStray looks at each report that reaches a clerk, asked for or not: a node that has answered will not call.
func (n *Node) noteStray(now peer.Time, from peer.Contact, theirs report) {
	span := theirs.span
	if s := n.duty.stretchAt(span.First); !theirs.hasCopies || s != nil && placement.Includes(s.Window, from.ID) {
		return
	}
	n.strays = slices.DeleteFunc(n.strays, func(s stray) bool {
		same := s.ID == from.ID && s.span.Overlaps(span)
		if same { // a report may be on only a part of what it holds
			span = placement.Span{First: min(span.First, s.span.First), Last: max(span.Last, s.span.Last)}
		}
		return same
	})
	n.strays = append(n.strays[max(0, len(n.strays)+1-maxStrays):], stray{from, span, now})
}

// straysFor names some strays that may have any of the keys or any between them, at random, so that repeated searches find them all.
func (n *Node) straysFor(now peer.Time, limit int, keys ...blob.Key) (list contacts) {
	for _, s := range n.strays {
		notAbove := func(key blob.Key) bool { return placement.SliceOf(key) <= s.span.Last }
		notBelow := func(key blob.Key) bool { return placement.SliceOf(key) >= s.span.First }
		if now-s.at < strayMemory && slices.ContainsFunc(keys, notAbove) && slices.ContainsFunc(keys, notBelow) {
			list = append(list, s.Contact)
		}
	}
	n.Rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list[:min(len(list), limit)]
}
