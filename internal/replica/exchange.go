package replica

import (
	"maps"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
)

// envelopes is what a request and its reply cost beyond their bodies.
const envelopes = 180

// composeReport reads this node's standing on a span. The caller sends it durably.
func (n *Node) composeReport(span placement.Span, known ledger.Known) report {
	runs := n.standings.In(span)
	runs = runs[:min(len(runs), maxRuns)]
	for len(runs) > 1 && len(encode(report{runs: runs, known: known})) > call.MaxBody/2 {
		runs = runs[:len(runs)/2]
	}
	span.Last = runs[len(runs)-1].Last
	return report{
		tag: n.tag, life: n.life, span: span, runs: runs, known: known, fence: n.fenceAgainst(runs),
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

// patch puts patches in place of the seats that the report would give in full.
func (m *report) patch() {
	known := ledger.Known{}
	maps.Copy(known, m.known)
	m.known = known
	var bases, unknown []ledger.Roster
	for _, run := range m.runs {
		for _, r := range run.Value.Ledger.Rosters {
			if m.known[r.RosterID] {
				bases = append(bases, r)
			} else if !slices.ContainsFunc(unknown, func(u ledger.Roster) bool { return u.RosterID == r.RosterID }) {
				unknown = append(unknown, r)
			}
		}
	}
	for _, r := range unknown {
		if p, saves := ledger.PatchFor(r, bases); saves && len(m.patches) < maxRuns {
			m.patches, m.known[r.RosterID] = append(m.patches, p), true
		}
		bases = append(bases, r)
	}
}

// exchange has another node merge a report, and calls done with that node's own, which the caller is to
// merge in turn, or with nil. The bytes of both come out of budget.
func (n *Node) exchange(now peer.Time, to peer.Contact, mine report, budget *peer.Allowance, done func(peer.Time, *report)) {
	n.durably(now, func(now peer.Time, synced bool) {
		if !synced {
			done(now, nil)
			return
		}
		before := n.calls.Bytes(kindReport)
		request(n, now, to, kindReport, mine, promptly, func(now peer.Time, theirs report, reply call.Reply) {
			budget.Spend(now, len(reply.Body)+envelopes/2)
			if reply.OK && (theirs.behind || theirs.span.First == mine.span.First && theirs.span.Last <= mine.span.Last) {
				done(now, &theirs)
			} else {
				done(now, nil)
			}
		})
		budget.Spend(now, int(n.calls.Bytes(kindReport)-before))
	})
}

// serveReport replies once it has merged. If that has to wait it says so, and a clerk is told when it is over.
func (n *Node) serveReport(now peer.Time, from peer.Identity, theirs report, reply replier) {
	if theirs.behind {
		return
	}
	if !theirs.asClerk {
		n.noteStray(now, from.Contact, theirs)
	}
	m := &merge{from: from.Contact, report: theirs}
	m.onHold = func(now peer.Time) { reply(now, report{tag: n.tag, life: n.life, behind: true}) }
	if n.isBehindOn(theirs.span, from.ID) || theirs.forHelp && n.debt(now, 0) > 0 {
		m.onHold(now)
		return
	}
	n.merge(now, m, func(now peer.Time, merged bool) {
		if !merged {
			return
		}
		if theirs.asClerk {
			n.heardFromClerk(now, theirs.span)
		} else {
			n.heardFromOutside(from.Contact, theirs)
		}
		switch mine := n.composeReport(theirs.span, theirs.rosters()); {
		case !m.held:
			n.durably(now, func(now peer.Time, synced bool) {
				if synced {
					reply(now, mine)
				}
			})
		case theirs.asClerk:
			n.tell(now, from.Contact, mine, &n.reporter.budget)
		}
	})
}

// believableGeneration is beyond any honest ledger's, and is allowed even by a clock that has been reset.
const believableGeneration = 1 << 30

// premature reports whether there would be more generations than there have been seconds since 1970.
// A fixed limit could be claimed, leaving no number for the roster that overrules the claim.
func (n *Node) premature(now peer.Time, generation uint32) bool {
	return generation > believableGeneration && int64(generation) > n.Wall(now).Unix()
}

// adopt merges the ledgers of a node whose names this one has.
func (n *Node) adopt(theirs report) {
	var rosters []ledger.Roster
	for _, run := range append(n.standings.In(theirs.span), theirs.runs...) {
		rosters = append(rosters, run.Value.Ledger.Rosters...)
	}
	for _, p := range theirs.patches {
		rosters = append(rosters, p.Apply(rosters))
	}
	for _, run := range theirs.runs {
		filled := run.Value.Ledger.Filled(rosters)
		n.amend(run.Span, func(mine ledger.Standing) ledger.Standing {
			return ledger.Standing{Ledger: mine.Ledger.Merge(filled), Warm: mine.Warm || run.Value.Warm}
		})
	}
}
