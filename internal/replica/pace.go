package replica

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// pace keeps the copying of names inside the maintenance budget. A long merge gets only what all other
// maintenance leaves of one allowance, at both of its ends. Clients do not wait for it: until a keeper has the
// names it is given no seat, and the slice's other seats speak for it.
type pace struct {
	left     peer.Allowance
	charged  int64 // of the node's maintenance bytes
	pulledAt peer.Time
}

const (
	// The rest of the budget of 5,000 is for what cannot wait, and comes after the names have had their share.
	paceRate, paceBurst = 3400, 16_000 // bytes a second, and bytes
	// A merge is short, and never waits, while it lacks few names and has cost little. So puts that are
	// in flight, and what a brief cut leaves, do not hold up a clerk's round.
	fewNames, littleCost = 32, 16_000
	// Renewals and write-offs wait for the clerk and the seats, and repairs for the holders, so these may lack
	// more. A holder that has just arrived is no such case: the one that it displaces still has the bodies.
	fewNamesInOffice = 1024
	// baseLoad is how much slower than the rate a debt is paid off, for the overlay goes on meanwhile.
	baseLoad = 3
	// helpGap is about the time between two pages.
	helpGap = 5 * time.Second
	// However busy the node or its peer, a long merge gets a page this often.
	longestWaitForPage, longestPause = 20 * time.Second, time.Minute
)

// debt brings the allowance up to date, as if some more bytes had been spent, and says how long it takes to clear.
func (n *Node) debt(now peer.Time, more int) time.Duration {
	p, total := &n.pace, n.Overlay.MaintenanceBytes()+n.upkeepBytes()+int64(more)
	p.left.Spend(now, int(total-p.charged))
	p.left.ForgiveBeyond(longestPause / baseLoad)
	p.charged = total
	return p.left.Wait(now)
}

// pause is how long a peer should wait before it asks for more, once it has been sent so many bytes.
func (n *Node) pause(now peer.Time, bytes int) time.Duration { return baseLoad * n.debt(now, bytes) }

func (m *merge) long(now peer.Time) bool {
	few := fewNames
	switch decides := m.n.isClerkIn(m.report.span) || m.n.isSeatedIn(m.report); {
	case decides && now < m.n.writeOffUntil: // or the order could lapse
		return false
	case decides, !m.newcomer && m.n.isHolderIn(m.report.span):
		few = fewNamesInOffice
	}
	lacks := int(m.report.digest.Count) - int(m.n.names.Digest(m.report.span.Arc()).Count)
	return lacks > few || m.spent > littleCost+few*len(blob.Key{})
}

// distance is how far before this node the slices lie. It is the clerk of the nearest, and holds the bodies of the next.
func (m *merge) distance() placement.Slice {
	if m.n.isClerkIn(m.report.span) {
		return 0
	}
	return placement.SliceAt(m.n.Self.ID) - m.report.span.Last
}

func (n *Node) isClerkIn(span placement.Span) bool {
	return slices.ContainsFunc(n.clerks, func(c *clerk) bool { return c.span.Overlaps(span) })
}

func (n *Node) isHolderIn(span placement.Span) bool {
	return slices.ContainsFunc(n.duty.stretches, func(s placement.Stretch) bool { return s.Overlaps(span) && s.Line.MayHold(n.Self.ID) })
}

func (n *Node) isSeatedIn(theirs report) bool {
	return theirs.youSit || slices.ContainsFunc(n.standings.In(theirs.span), func(run placement.Run[ledger.Standing]) bool {
		return run.Value.Ledger.Seats(n.seat())
	})
}

// advanceMerges lets each merge go on that may, the nearest first. One at a time asks about any slice,
// or a newcomer would fetch each name from everybody.
func (n *Node) advanceMerges(now peer.Time) {
	nearestFirst := func(a, b *merge) int { return cmp.Compare(a.distance(), b.distance()) }
	for _, m := range slices.SortedStableFunc(slices.Values(n.merges), nearestFirst) {
		switch {
		case m.pulling || m.hasRival(func(other *merge) bool { return other.pulling }):
		case m.complete():
			m.end(now, true)
		case !m.long(now):
			m.step(now)
		case now > m.began+turn && !n.hasStakeIn(m.report):
			m.end(now, false)
		case n.debt(now, 0) > 0 && now < n.pace.pulledAt+longestWaitForPage:
			m.hold(now)
		case now < m.notBefore:
			m.hold(now)
			m.findHelp(now)
		case !slices.ContainsFunc(n.merges, func(other *merge) bool { return other.pulling && other.long(now) }):
			n.pace.pulledAt = now
			m.step(now)
		}
	}
}

func (m *merge) hold(now peer.Time) {
	if !m.held && m.onHold != nil {
		m.onHold(now)
	}
	m.held = true
}

// findHelp turns to another keeper of the window while the clerk wants a pause, for every newcomer begins with
// the clerk. An empty report draws that keeper's own, and whatever merging it brings is spared the clerk.
func (m *merge) findHelp(now peer.Time) {
	n, span := m.n, m.report.span
	stretch := n.duty.stretchAt(span.First)
	if !m.report.asClerk || stretch == nil || now < m.helpAt || m.hasRival(func(other *merge) bool { return now >= other.notBefore }) {
		return
	}
	m.helpAt = now + helpGap
	if helper := stretch.Window[n.Rand.IntN(len(stretch.Window))]; !n.isSelf(helper.ID) && !n.isBehindOn(span, helper.ID) {
		n.tell(now, helper.Contact, report{tag: n.tag, life: n.life, forHelp: true, span: span, runs: []placement.Run[ledger.Standing]{{Span: span}}}, &n.reporter.budget)
	}
}

// hasStakeIn reports whether a report's slices still concern this node, as a keeper, a seat or a stray.
func (n *Node) hasStakeIn(theirs report) bool {
	return slices.ContainsFunc(n.duty.stretches, func(s placement.Stretch) bool { return s.Overlaps(theirs.span) }) ||
		n.isSeatedIn(theirs) || n.held.Digest(theirs.span.Arc()).Count > 0
}

// isBehindOn reports whether a long merge of some of a span's slices is under way, with one node or with any if from is zero.
func (n *Node) isBehindOn(span placement.Span, from ring.ID) bool {
	return slices.ContainsFunc(n.merges, func(m *merge) bool {
		return m.held && m.report.span.Overlaps(span) && (from == 0 || m.from.ID == from)
	})
}
