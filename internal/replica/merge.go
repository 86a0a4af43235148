package replica

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/names"
)

// A merge is a report that waits for its names. A ledger is merged only after all the names of the node
// that sent it have been taken over: the safety of not-found rests on that. Where digests differ the
// merge splits the arc, so its cost follows the difference and not the store. pace.go says when each may go on.
type merge struct {
	from   peer.Contact
	report report
	onHold func(peer.Time) // if set, is called the first time that it has to wait for an allowance

	n     *Node
	began peer.Time
	done  func(now peer.Time, merged bool)
	todo  []difference

	newcomer      bool // this node had no copy at all when the report came
	pulling, held bool
	notBefore     peer.Time     // as the other node has asked
	helpAt        peer.Time     // when it may next turn to another
	spent         int           // bytes
	took          time.Duration // in calls
}

type difference struct {
	extent
	theirs names.Digest // zero if unknown
	whole  bool         // fingerprints have misled, so all of it is to be listed
}

const (
	maxMerges, maxMergesPerPeer = 128, 4
	// listBelow is the count of fingerprints that cost as much as one more split.
	listBelow = 96
	// scattered is the count of differences for which a split would end in as many calls as fingerprints save.
	scattered = 3
	// turn is how long one peer may keep others from a span. What it has sent by then is not lost.
	turn = 20 * time.Second
)

// merge takes over a node's names and then its ledger. It may call done before it returns.
func (n *Node) merge(now peer.Time, m *merge, done func(now peer.Time, merged bool)) {
	theirs := m.report
	if n.premature(now, theirs.generation()) {
		done(now, false)
		return
	}
	if theirs.digest.Count == 0 || theirs.digest == n.names.Digest(theirs.span.Arc()) {
		n.adopt(theirs)
		done(now, true)
		return
	}
	queued := 0
	for _, other := range n.merges {
		if other.from.ID == m.from.ID {
			queued++
		}
	}
	if queued >= maxMergesPerPeer || len(n.merges) >= maxMerges {
		done(now, false)
		return
	}
	m.n, m.done, m.todo = n, done, []difference{{extent: extentOf(theirs.span.Arc()), theirs: theirs.digest}}
	m.began, m.newcomer = now, n.held.Len() == 0
	n.merges = append(n.merges, m)
	n.alarms.Set(now, n.advanceMerges)
}

// complete drops the differences that are gone by now, and reports whether none is left.
func (m *merge) complete() bool {
	for len(m.todo) > 0 {
		d := m.todo[len(m.todo)-1]
		if d.theirs.Count == 0 || d.theirs != m.n.names.Digest(d.arc()) {
			return false
		}
		m.todo = m.todo[:len(m.todo)-1]
	}
	return true
}

// step makes one call about the next difference.
func (m *merge) step(now peer.Time) {
	d := m.todo[len(m.todo)-1]
	m.todo = m.todo[:len(m.todo)-1]
	if arc := d.arc(); !d.whole && arc.First != arc.Last && !cheaperToList(m.n.names.Digest(arc), d.theirs) {
		m.pull(now, kindSplit, d.extent, func(_ peer.Time, x excerpt) bool { return m.takeDigests(d.extent, x) })
		return
	}
	l, have := listing{extent: d.extent}, []blob.Key(nil)
	if !d.whole {
		have = m.n.names.Page(d.first, d.last, maxFingerprints)
	}
	for _, key := range have {
		l.have = append(l.have, fingerprint(key))
	}
	m.pull(now, kindList, l, func(now peer.Time, x excerpt) bool { return m.takeKeys(now, d, have, x) })
}

func cheaperToList(mine, theirs names.Digest) bool {
	gap := max(mine.Count, theirs.Count) - min(mine.Count, theirs.Count)
	return mine.Count <= listBelow || mine.Count <= maxFingerprints && gap >= scattered
}

func (m *merge) pull(began peer.Time, kind call.Kind, question message, take func(peer.Time, excerpt) bool) {
	m.pulling = true
	m.spent += len(encode(question)) + envelopes
	request(m.n, began, m.from, kind, question, promptly, func(now peer.Time, x excerpt, reply call.Reply) {
		m.pulling, m.notBefore, m.spent, m.took = false, now+x.pause, m.spent+len(reply.Body), m.took+now-began
		// Another process may have another disk, and lack names that the report stood for.
		if !reply.OK || x.life != m.report.life || !take(now, x) || m.took > turn && m.hasRival(func(*merge) bool { return true }) {
			m.end(now, false)
		}
		m.n.advanceMerges(now)
	})
}

// hasRival reports whether another merge of some of the same slices passes a test.
func (m *merge) hasRival(test func(*merge) bool) bool {
	return slices.ContainsFunc(m.n.merges, func(other *merge) bool {
		return other != m && other.report.span.Overlaps(m.report.span) && test(other)
	})
}

func (m *merge) takeDigests(e extent, x excerpt) bool {
	parts := names.Split(e.arc())
	if len(x.digests) != len(parts) {
		return false
	}
	for i, arc := range parts {
		if x.digests[i].Count > 0 {
			m.todo = append(m.todo, difference{extent: extentOf(arc), theirs: x.digests[i]})
		}
	}
	return true
}

func (m *merge) takeKeys(now peer.Time, d difference, have []blob.Key, x excerpt) bool {
	if !d.holds(x.keys) || !m.n.learnNames(now, x.keys...) {
		return false
	}
	switch {
	case !x.withheldOnly(have):
		m.todo = append(m.todo, difference{extent: d.extent, whole: true})
		return !d.whole // else it withheld what nobody claimed to have
	case len(x.keys) == namesPerPage:
		if next := names.After(x.keys[namesPerPage-1]); next.Compare(d.first) > 0 && next.Position() <= d.last {
			m.todo = append(m.todo, difference{extent: extent{next, d.last}, whole: d.whole})
		}
	}
	return true
}

func (m *merge) end(now peer.Time, merged bool) {
	m.n.merges = slices.DeleteFunc(m.n.merges, func(other *merge) bool { return other == m })
	if merged {
		m.n.adopt(m.report)
	}
	m.done(now, merged)
}
