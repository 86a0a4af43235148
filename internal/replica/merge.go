package replica

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// A merge is a report that waits for its names. A ledger is merged only after all the names of the node
// that sent it have been taken over: the safety of not-found rests on that. Where digests differ the
// merge splits the arc, so its cost follows the difference and not the store.
type merge struct {
	n       *Node
	from    peer.Contact
	report  report
	done    func(now peer.Time, merged bool)
	began   peer.Time
	running bool
	todo    []difference
	spent   int // bytes
}

type difference struct {
	extent
	theirs names.Digest
}

const (
	maxMerges, maxMergesPerPeer = 128, 4
	// listBelow is the count of names that are cheaper to list than to split once more.
	listBelow = 12
	// turn is how long one peer may keep others from a span. What it has sent by then is not lost.
	turn = 20 * time.Second
	// A merge runs at full speed for long enough to mend what a cut leaves, because renewals wait for it.
	// A whole store's names follow slowly, inside the maintenance budget: no copy waits for them, and
	// meanwhile the slice's other seats speak for it.
	unpacedNameBytes = 64 << 10
	pacedNameRate    = 1200 // bytes a second
	// envelopes is what a request and its reply cost beyond their bodies.
	envelopes = 180
)

// composeReport reads this node's standing on a span. The caller sends it durably.
func (n *Node) composeReport(span placement.Span, known ledger.Known) report {
	runs := n.standings.In(span)
	runs = runs[:min(len(runs), maxRuns)]
	for len(runs) > 1 && len(encode(report{runs: runs, known: known})) > call.MaxBody/2 {
		runs = runs[:len(runs)/2]
	}
	span.Last = runs[len(runs)-1].Last
	return report{
		tag: n.tag, life: n.life, span: span, runs: runs, known: known,
		digest: n.names.Digest(span.Arc()), hasCopies: n.held.Digest(span.Arc()).Count > 0,
	}
}

// rosters are those that the reporter has in some run, and so does not need the seats of.
func (m *report) rosters() ledger.Known {
	known := ledger.Known{}
	for _, run := range m.runs {
		for _, r := range run.Value.Ledger.Rosters {
			known[r.RosterID] = true
		}
	}
	return known
}

// exchange merges ledgers both ways with another node, and calls done with its report, or with nil.
// The bytes of both reports come out of budget.
func (n *Node) exchange(now peer.Time, to peer.Contact, mine report, budget *peer.Allowance, done func(peer.Time, *report)) {
	n.durably(now, func(now peer.Time, synced bool) {
		if !synced {
			done(now, nil)
			return
		}
		before := n.calls.Bytes(kindReport)
		request(n, now, to, kindReport, mine, promptly, func(now peer.Time, theirs report, reply call.Reply) {
			budget.Spend(now, len(reply.Body)+envelopes/2)
			if !reply.OK || theirs.span.First != mine.span.First || theirs.span.Last > mine.span.Last {
				done(now, nil)
				return
			}
			n.merge(now, reply.From.Contact, theirs, func(now peer.Time, merged bool) {
				if merged {
					done(now, &theirs)
				} else {
					done(now, nil)
				}
			})
		})
		budget.Spend(now, int(n.calls.Bytes(kindReport)-before))
	})
}

func (n *Node) serveReport(now peer.Time, from peer.Identity, theirs report, reply replier) {
	n.merge(now, from.Contact, theirs, func(now peer.Time, merged bool) {
		if !merged {
			return
		}
		if theirs.asClerk {
			n.heardFromClerk(now, theirs.span)
		} else {
			n.heardFromOutside(now, from.Contact, theirs)
		}
		mine := n.composeReport(theirs.span, theirs.rosters())
		n.durably(now, func(now peer.Time, synced bool) {
			if synced {
				reply(now, mine)
			}
		})
	})
}

// merge takes over a node's names and then its ledger. It may call done before it returns.
func (n *Node) merge(now peer.Time, from peer.Contact, theirs report, done func(now peer.Time, merged bool)) {
	if slices.ContainsFunc(theirs.runs, func(run placement.Run[ledger.Standing]) bool { return n.premature(now, run.Value.Ledger) }) {
		done(now, false)
		return
	}
	if theirs.digest.Count == 0 || theirs.digest == n.names.Digest(theirs.span.Arc()) {
		n.adopt(theirs)
		done(now, true)
		return
	}
	queued := 0
	for _, m := range n.merges {
		if m.from.ID == from.ID {
			queued++
		}
	}
	if queued >= maxMergesPerPeer || len(n.merges) >= maxMerges {
		done(now, false)
		return
	}
	m := &merge{n: n, from: from, report: theirs, done: done, todo: []difference{{extentOf(theirs.span.Arc()), theirs.digest}}}
	n.merges = append(n.merges, m)
	n.startMerges(now)
}

// believableGeneration is beyond any honest ledger's, and is allowed even by a clock that has been reset.
const believableGeneration = 1 << 30

// premature reports whether a ledger has more generations than there have been seconds since 1970.
// A fixed limit could be claimed, leaving no number for the roster that overrules the claim.
func (n *Node) premature(now peer.Time, l ledger.Ledger) bool {
	generation := int64(l.Newest().Generation)
	return generation > believableGeneration && generation > n.Wall(now).Unix()
}

// adopt merges the ledgers of a node whose names this one has.
func (n *Node) adopt(theirs report) {
	var rosters []ledger.Roster
	for _, run := range append(n.standings.In(theirs.span), theirs.runs...) {
		rosters = append(rosters, run.Value.Ledger.Rosters...)
	}
	for _, run := range theirs.runs {
		filled := run.Value.Ledger.Filled(rosters)
		n.amend(run.Span, func(mine ledger.Standing) ledger.Standing {
			return ledger.Standing{Ledger: mine.Ledger.Merge(filled), Warm: mine.Warm || run.Value.Warm}
		})
	}
}

// startMerges runs one merge at a time on any slice, or a newcomer would fetch each name from everybody.
func (n *Node) startMerges(now peer.Time) {
	for _, m := range n.merges {
		if !m.running && !m.contested(true) {
			m.running, m.began = true, now
			n.alarms.Set(now, m.step)
		}
	}
}

// contested reports whether another merge, running or else waiting, is about some of the same slices.
func (m *merge) contested(running bool) bool {
	return slices.ContainsFunc(m.n.merges, func(other *merge) bool {
		return other != m && other.running == running && other.report.span.Overlaps(m.report.span)
	})
}

func (m *merge) step(now peer.Time) {
	if now-m.began > turn && m.contested(false) {
		m.end(now, false)
		return
	}
	for len(m.todo) > 0 {
		d := m.todo[len(m.todo)-1]
		m.todo = m.todo[:len(m.todo)-1]
		arc := d.arc()
		mine := m.n.names.Digest(arc)
		switch resumed := d.theirs == (names.Digest{}); {
		case !resumed && mine == d.theirs:
			continue
		case resumed || arc.First == arc.Last || cheaperToList(mine, d.theirs):
			m.pull(now, kindList, d.extent, m.takeKeys)
		default:
			m.pull(now, kindSplit, d.extent, m.takeDigests)
		}
		return
	}
	m.n.adopt(m.report)
	m.end(now, true)
}

// cheaperToList reports whether so much differs that splitting would end in listing nearly all of it.
func cheaperToList(mine, theirs names.Digest) bool {
	gap := max(mine.Count, theirs.Count) - min(mine.Count, theirs.Count)
	return mine.Count == 0 || theirs.Count <= listBelow || theirs.Count <= 4*maxKeys && gap*listBelow >= theirs.Count
}

func (m *merge) pull(now peer.Time, kind call.Kind, e extent, take func(peer.Time, extent, excerpt) bool) {
	request(m.n, now, m.from, kind, e, promptly, func(now peer.Time, x excerpt, reply call.Reply) {
		// Another process may have another disk, and lack names that the report stood for.
		if !reply.OK || x.life != m.report.life || !take(now, e, x) {
			m.end(now, false)
			return
		}
		cost, pause := len(reply.Body)+envelopes, time.Duration(0)
		if m.spent += cost; m.spent > unpacedNameBytes {
			pause = time.Duration(cost) * time.Second / pacedNameRate
		}
		m.n.alarms.Set(now+pause, m.step)
	})
}

func (m *merge) takeDigests(_ peer.Time, e extent, x excerpt) bool {
	parts := names.Split(e.arc())
	if len(x.digests) != len(parts) {
		return false
	}
	for i, arc := range parts {
		if x.digests[i].Count > 0 {
			m.todo = append(m.todo, difference{extentOf(arc), x.digests[i]})
		}
	}
	return true
}

func (m *merge) takeKeys(now peer.Time, e extent, x excerpt) bool {
	if !within(x.keys, e.first, e.last) || !m.n.learnNames(now, x.keys...) {
		return false
	}
	if len(x.keys) == maxKeys {
		if next := names.After(x.keys[maxKeys-1]); next.Compare(e.first) > 0 && next.Position() <= e.last {
			m.todo = append(m.todo, difference{extent: extent{next, e.last}})
		}
	}
	return true
}

func within(keys []blob.Key, first blob.Key, last ring.ID) bool {
	return !slices.ContainsFunc(keys, func(key blob.Key) bool { return key.Compare(first) < 0 || key.Position() > last })
}

func (m *merge) end(now peer.Time, merged bool) {
	m.n.merges = slices.DeleteFunc(m.n.merges, func(other *merge) bool { return other == m })
	m.done(now, merged)
	m.n.startMerges(now)
}
